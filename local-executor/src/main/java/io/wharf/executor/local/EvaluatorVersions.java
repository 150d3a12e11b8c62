package io.wharf.executor.local;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.binder.BoundIndex;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Finds the indexes whose entries an earlier release computed differently, or failed to compute. A change of the result of an
 * immutable function, operator or cast must be listed here, with the next cluster format version.
 */
final class EvaluatorVersions {
    /** The cluster format version of the release that changed these results. */
    private static final int CHANGED_RESULTS_VERSION = 6;

    private EvaluatorVersions() {}

    /** Returns {@link io.wharf.table.index.IndexLayout#getEvaluatorVersion}. */
    static int findVersion(BoundIndex index) {
        return Stream.concat(index.keys().stream(), Stream.of(index.predicate()))
                        .anyMatch(expression -> Expressions.anyMatch(expression, EvaluatorVersions::hasChangedResult))
                ? CHANGED_RESULTS_VERSION
                : 0;
    }

    private static boolean hasChangedResult(Expression node) {
        return switch (node) {
            case Expression.Call call ->
                switch (call.function().name()) {
                    case "@?",
                            "@@",
                            "jsonb_path_exists",
                            "jsonb_path_match",
                            "jsonb_path_query_array",
                            "jsonb_path_query_first" -> true;
                    // The result had a fixed precision and scale.
                    case "round", "trunc", "ceil", "ceiling", "floor" ->
                        call.type().equals(SqlType.NUMERIC);
                    default -> false;
                };
            // An abbreviated network was an error.
            case Expression.Cast cast ->
                Objects.requireNonNullElse(cast.type().elementType(), cast.type())
                                .kind()
                        == TypeKind.CIDR;
            default -> false;
        };
    }
}
