package io.wharf.sql.plan;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FunctionCatalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A function call with an OVER clause. The binder fills in the default frame. */
public record WindowCall(
        Symbol symbol,
        AggregateFunction function,
        List<Symbol> arguments,
        @Nullable Symbol filter,
        List<Symbol> partitionBy,
        List<SortKey> orderBy,
        Frame frame) {
    public enum FrameUnit {
        ROWS,
        RANGE,
        GROUPS
    }

    public enum BoundKind {
        UNBOUNDED_PRECEDING,
        PRECEDING,
        CURRENT_ROW,
        FOLLOWING,
        UNBOUNDED_FOLLOWING
    }

    public enum Exclusion {
        NO_OTHERS,
        CURRENT_ROW,
        GROUP,
        TIES
    }

    /** {@code offset} is present for PRECEDING and FOLLOWING. */
    public record Bound(BoundKind kind, @Nullable Expression offset) {}

    public record Frame(FrameUnit unit, Bound start, Bound end, Exclusion exclusion) {
        public static Frame createUnbounded(Exclusion exclusion) {
            return new Frame(
                    FrameUnit.ROWS,
                    new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
                    new Bound(BoundKind.UNBOUNDED_FOLLOWING, null),
                    exclusion);
        }
    }

    /** Returns {@code row_number() OVER (ORDER BY orderBy)} as the bigint {@code symbol}. */
    public static WindowCall createRowNumber(Symbol symbol, List<SortKey> orderBy) {
        return new WindowCall(
                symbol,
                FunctionCatalog.resolveAggregate("row_number", List.of()),
                List.of(),
                null,
                List.of(),
                orderBy,
                Frame.createUnbounded(Exclusion.NO_OTHERS));
    }
}
