package io.wharf.table.projection.run;

import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.table.projection.ProjectionShape.Measure;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One state that a total holds beside its row count. A {@link Measure} is computed from up to three. */
record Aggregate(Kind kind, int columnIndex) {
    enum Kind {
        NULL_COUNT,
        SUM,
        MIN,
        MAX,
        /** The greatest display scale of a numeric, which is that of its sum. */
        MAX_SCALE
    }

    static List<Aggregate> listAggregates(List<Measure> measures, List<SqlType> columnTypes) {
        Set<Aggregate> aggregates = new LinkedHashSet<>();
        for (Measure measure : measures) {
            int index = measure.columnIndex();
            aggregates.add(new Aggregate(Kind.NULL_COUNT, index));
            switch (measure.kind()) {
                case COUNT -> {}
                case MIN -> aggregates.add(new Aggregate(Kind.MIN, index));
                case MAX -> aggregates.add(new Aggregate(Kind.MAX, index));
                case SUM -> {
                    aggregates.add(new Aggregate(Kind.SUM, index));
                    if (columnTypes.get(index).getVectorKind() == VectorKind.OBJECT) {
                        aggregates.add(new Aggregate(Kind.MAX_SCALE, index));
                    }
                }
            }
        }
        return List.copyOf(aggregates);
    }

    boolean isExtreme() {
        return kind != Kind.NULL_COUNT && kind != Kind.SUM;
    }

    /** Returns the types of the columns that hold the state. */
    List<SqlType> listStateTypes(SqlType columnType) {
        return switch (kind) {
            case NULL_COUNT -> List.of(SqlType.BIGINT);
            case SUM ->
                switch (columnType.getVectorKind()) {
                    case LONG -> List.of(SqlType.BIGINT, SqlType.BIGINT);
                    case DOUBLE -> Collections.nCopies(FloatSum.STATE_COUNT, SqlType.BIGINT);
                    default -> List.of(SqlType.NUMERIC);
                };
            case MIN, MAX -> List.of(columnType, SqlType.BIGINT);
            case MAX_SCALE -> List.of(SqlType.BIGINT, SqlType.BIGINT);
        };
    }

    Accumulator createAccumulator(SqlType columnType) {
        boolean isLong = columnType.getVectorKind() == VectorKind.LONG;
        return switch (kind) {
            case NULL_COUNT -> new Accumulator.NullCount();
            case SUM ->
                switch (columnType.getVectorKind()) {
                    case LONG -> new Accumulator.LongSum(columnType);
                    case DOUBLE -> new FloatSum();
                    default -> new Accumulator.DecimalSum();
                };
            case MIN, MAX ->
                isLong
                        ? new Extreme.OfLongs(columnType, kind == Kind.MAX)
                        : new Extreme.OfObjects(columnType, kind == Kind.MAX);
            case MAX_SCALE -> new Extreme.OfScales();
        };
    }
}
