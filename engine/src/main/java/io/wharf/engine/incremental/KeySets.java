package io.wharf.engine.incremental;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Operations on batches whose rows are keys. NULL equals NULL. */
public final class KeySets {
    private KeySets() {}

    public static RowBatch filterRows(RowBatch rows, IntPredicate isSelected) {
        int[] indexes = new int[rows.rowCount()];
        int count = 0;
        for (int row = 0; row < indexes.length; row++) {
            indexes[count] = row;
            count += isSelected.test(row) ? 1 : 0;
        }
        return count == rows.rowCount() ? rows : rows.gather(indexes, count);
    }

    public static RowBatch removeNulls(RowBatch keys) {
        RowBatch result = keys;
        for (int index = 0; index < keys.columns().size(); index++) {
            ColumnVector column = result.getColumn(index);
            result = column.getNulls() == null ? result : filterRows(result, row -> !column.isNull(row));
        }
        return result;
    }

    /** Returns the distinct keys of {@code batches}, as {@link #convertKeys} yields them. */
    public static RowBatch unionKeys(List<SqlType> types, List<RowBatch> batches) {
        RowBatch keys = RowBatch.concatenate(
                types,
                batches.stream()
                        .filter(batch -> batch.rowCount() > 0)
                        .map(batch -> convertKeys(batch, types))
                        .toList());
        return filterRows(keys, new RowIndex(keys)::isFirstOccurrence);
    }

    /** Returns {@code keys} with {@code types}, which are comparable to their own, without the keys that no value of {@code types} equals. */
    public static RowBatch convertKeys(RowBatch keys, List<SqlType> types) {
        BitSet inexactRows = new BitSet();
        List<ColumnVector> columns = IntStream.range(0, types.size())
                .mapToObj(index -> convertColumn(keys.getColumn(index), types.get(index), inexactRows))
                .toList();
        RowBatch converted = new RowBatch(columns, keys.rowCount());
        return inexactRows.isEmpty() ? converted : filterRows(converted, row -> !inexactRows.get(row));
    }

    private static ColumnVector convertColumn(ColumnVector column, SqlType type, BitSet inexactRows) {
        if (column.getType().hasSameRepresentation(type)) {
            return column;
        }
        VectorBuilder builder = new VectorBuilder(type, column.size());
        for (int row = 0; row < column.size(); row++) {
            Object value = column.getValue(row);
            Object converted = value == null ? null : convertValue(value, type);
            if (value != null && converted == null) {
                inexactRows.set(row);
            }
            builder.appendValue(converted);
        }
        return builder.build();
    }

    private static @Nullable Object convertValue(Object value, SqlType type) {
        return switch (value) {
            case Long number when type.kind() == TypeKind.SMALLINT -> number == number.shortValue() ? value : null;
            case Long number when type.kind() == TypeKind.INTEGER -> number == number.intValue() ? value : null;
            case BigDecimal decimal
            when type.precision() != SqlType.UNSPECIFIED -> {
                BigDecimal scaled = decimal.setScale(type.scale(), RoundingMode.DOWN);
                yield scaled.compareTo(decimal) == 0 && scaled.precision() <= type.precision() ? scaled : null;
            }
            default -> value;
        };
    }
}
