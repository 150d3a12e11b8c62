package io.wharf.engine.write;

import io.wharf.table.write.Workspace;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A transaction of point writes that is ready to commit.
 *
 * @param changes the result of an earlier run, if there was one. It saves a run unless it conflicts or is combined
 * @param runner adds the changes of a new run of {@code statements} to a workspace
 */
public record PointTransaction(
        List<WriteStatement> statements, @Nullable Workspace changes, UnaryOperator<Workspace> runner) {}
