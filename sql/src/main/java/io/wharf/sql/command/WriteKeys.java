package io.wharf.sql.command;

import io.wharf.sql.plan.Expression;
import java.util.List;

/**
 * The equalities by which a {@link Write} relates its source rows to its target rows. UPDATE and DELETE have the primary
 * key on both sides. A plain INSERT has the new row as {@code sourceKeys}, and no {@code targetKeys}.
 *
 * @param keptByInserts whether {@code targetKeys} of each inserted row equal {@code sourceKeys} of its source row
 * @param skipsMatches whether a source row may change nothing because of its target row, and be inserted without that row
 */
public record WriteKeys(
        List<Expression> sourceKeys, List<Expression> targetKeys, boolean keptByInserts, boolean skipsMatches) {}
