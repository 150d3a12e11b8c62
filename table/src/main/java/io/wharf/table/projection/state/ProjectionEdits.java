package io.wharf.table.projection.state;

import io.wharf.table.projection.run.RunRecords;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.ProjectionBuild;
import io.wharf.table.proto.ProjectionEdit;
import io.wharf.table.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Checks and applies a {@link ProjectionEdit}, without I/O. Its commit has the table's definition version as a precondition. */
public final class ProjectionEdits {
    private ProjectionEdits() {}

    /** Returns false if another edit has changed what {@code edit} was computed from, or has done its work. */
    public static boolean isApplicable(TableState table, ProjectionEdit edit) {
        StoredProjection projection = table.getProjections().findProjection(edit.getLayoutId());
        return projection != null
                && switch (edit.getKindCase()) {
                    case REFRESH ->
                        edit.getRefresh().getFirstNumber()
                                == projection.pending().getFirstNumber();
                    case BUILD_START -> edit.getBuildStart().getEditCount() == projection.editCount();
                    case BUILD_STEP -> projection.build() != null && isAtEnd(edit.getBuildStep(), projection.build());
                    case MERGE_STEP ->
                        RunRecords.applyStep(projection.runs().getRecords(), edit.getMergeStep())
                                .isPresent();
                    case KIND_NOT_SET -> false;
                };
    }

    public static TableState applyEdit(TableState table, ProjectionEdit edit) {
        return table.withProjections(table.getProjections()
                .mapProjections(projection -> projection.layout().getId() == edit.getLayoutId()
                        ? applyEdit(projection, edit).countEdit()
                        : projection));
    }

    public static List<ObjectReference> listObjects(ProjectionEdit edit) {
        return Stream.concat(
                        StoredRuns.listObjects(edit.getRunsList()).stream(),
                        RunRecords.listObjects(edit.getMergeStep()).stream())
                .toList();
    }

    private static boolean isAtEnd(ProjectionBuild step, ProjectionBuild build) {
        return step.getBaseVersion() == build.getBaseVersion()
                && step.getFirstRowId() >= build.getFirstRowId()
                && step.getEndRowId() <= build.getEndRowId()
                && (step.getFirstRowId() == build.getFirstRowId() || step.getEndRowId() == build.getEndRowId());
    }

    private static StoredProjection applyEdit(StoredProjection projection, ProjectionEdit edit) {
        StoredRuns runs = projection.runs();
        PendingList pending = projection.pending();
        return switch (edit.getKindCase()) {
            case REFRESH -> {
                projection.pendingRuns().releaseBefore(pending.getFirstNumber());
                yield projection.withContent(
                        runs.addRuns(edit.getRunsList()),
                        pending.removePrefix(edit.getRefresh().getEndNumber()));
            }
            case BUILD_START -> {
                ProjectionEdit.BuildStart start = edit.getBuildStart();
                yield projection
                        .withContent(
                                runs.removeRuns(start.getRunIdsList()),
                                pending.removePrefix(start.getEndPendingNumber()))
                        .withBuild(start.getBuild());
            }
            case BUILD_STEP ->
                projection
                        .withContent(runs.addRuns(edit.getRunsList()), pending)
                        .withBuild(removeRange(Objects.requireNonNull(projection.build()), edit.getBuildStep()));
            case MERGE_STEP -> projection.withContent(runs.applyStep(edit.getMergeStep()), pending);
            case KIND_NOT_SET -> throw new IllegalArgumentException("a projection edit has no kind");
        };
    }

    private static ProjectionBuild removeRange(ProjectionBuild build, ProjectionBuild step) {
        ProjectionBuild.Builder remaining =
                build.toBuilder().setReadRowCount(build.getReadRowCount() + step.getReadRowCount());
        return (step.getFirstRowId() == build.getFirstRowId()
                        ? remaining.setFirstRowId(step.getEndRowId())
                        : remaining.setEndRowId(step.getFirstRowId()))
                .build();
    }
}
