package io.wharf.table.parquet;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts between a vector of arrays and the vector of their elements. */
final class ArrayVectors {
    /** The length of a NULL array. */
    static final int NULL_LENGTH = -1;

    private ArrayVectors() {}

    static ColumnVector flattenArrays(ColumnVector arrays) {
        VectorBuilder elements =
                new VectorBuilder(Objects.requireNonNull(arrays.getType().elementType()), arrays.size());
        for (int index = 0; index < arrays.size(); index++) {
            if (arrays.getValue(index) instanceof List<?> array) {
                array.forEach(elements::appendValue);
            }
        }
        return elements.build();
    }

    static int[] getLengths(ColumnVector arrays) {
        int[] lengths = new int[arrays.size()];
        Arrays.setAll(lengths, index -> arrays.getValue(index) instanceof List<?> array ? array.size() : NULL_LENGTH);
        return lengths;
    }

    static ColumnVector groupElements(ColumnVector elements, int[] lengths) {
        VectorBuilder arrays = new VectorBuilder(SqlType.createArray(elements.getType()), lengths.length);
        int elementIndex = 0;
        for (int length : lengths) {
            if (length == NULL_LENGTH) {
                arrays.appendNull();
                continue;
            }
            List<@Nullable Object> array = new ArrayList<>(length);
            while (array.size() < length) {
                array.add(elements.getValue(elementIndex++));
            }
            arrays.appendValue(array);
        }
        return arrays.build();
    }
}
