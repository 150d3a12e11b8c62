package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_SIZE;
import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_VECTOR;
import static io.wharf.duckdb.NativeFunction.LIST_VECTOR_GET_CHILD;
import static io.wharf.duckdb.NativeFunction.VECTOR_GET_DATA;
import static io.wharf.duckdb.NativeFunction.VECTOR_GET_VALIDITY;
import static io.wharf.duckdb.NativeLibrary.MEMORY;
import static io.wharf.duckdb.VectorLayout.WIDE_VALUE_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.VectorBuilder;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The function {@code wharf_percentiles(values, fractions, is_descending)}. It interpolates as PostgreSQL does; DuckDB's
 * {@code quantile_cont} rounds differently. The values stay off the heap, because one list can hold a whole column.
 */
final class PercentileFunction {
    private static final SqlType LIST_TYPE = SqlType.createArray(SqlType.DOUBLE);

    private PercentileFunction() {}

    static void registerFunction(long connection) {
        ScalarFunctions.registerFunction(
                connection,
                "wharf_percentiles",
                new ScalarFunctions.Definition(
                        List.of(LIST_TYPE, LIST_TYPE, SqlType.BOOLEAN),
                        LIST_TYPE,
                        (chunk, _, _) -> evaluateChunk(chunk),
                        _ -> null),
                false);
    }

    private static ColumnVector evaluateChunk(long chunk) {
        int rowCount = (int) DATA_CHUNK_GET_SIZE.call(chunk);
        long lists = DATA_CHUNK_GET_VECTOR.call(chunk, 0);
        long entries = VECTOR_GET_DATA.call(lists);
        long listValidity = VECTOR_GET_VALIDITY.call(lists);
        long data = VECTOR_GET_DATA.call(LIST_VECTOR_GET_CHILD.call(lists));
        long validity = VECTOR_GET_VALIDITY.call(LIST_VECTOR_GET_CHILD.call(lists));
        ColumnVector fractionLists = VectorReader.readVector(DATA_CHUNK_GET_VECTOR.call(chunk, 1), LIST_TYPE, rowCount);
        ColumnVector descendingFlags =
                VectorReader.readVector(DATA_CHUNK_GET_VECTOR.call(chunk, 2), SqlType.BOOLEAN, rowCount);
        VectorBuilder results = new VectorBuilder(LIST_TYPE, rowCount);
        for (int row = 0; row < rowCount; row++) {
            if (!VectorReader.isValid(listValidity, row)
                    || !(fractionLists.getValue(row) instanceof List<?> fractions)) {
                results.appendValue(null);
                continue;
            }
            long start = MEMORY.get(JAVA_LONG_UNALIGNED, entries + WIDE_VALUE_BYTES * row);
            long length = MEMORY.get(JAVA_LONG_UNALIGNED, entries + WIDE_VALUE_BYTES * row + Long.BYTES);
            long directionMask = Boolean.TRUE.equals(descendingFlags.getValue(row)) ? -1 : 0;
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment keys = arena.allocate(JAVA_LONG, length);
                long keyCount = 0;
                for (long index = start; index < start + length; index++) {
                    if (VectorReader.isValid(validity, index)) {
                        double value = MEMORY.get(JAVA_DOUBLE_UNALIGNED, data + index * Double.BYTES);
                        keys.setAtIndex(
                                JAVA_LONG,
                                keyCount++,
                                invertNegativeBits(Double.doubleToLongBits(value)) ^ directionMask);
                    }
                }
                results.appendValue(keyCount == 0 ? null : interpolateKeys(keys, keyCount, directionMask, fractions));
            }
        }
        return results.build();
    }

    /** Maps the bits of a double to an integer with the same order, NaN last. It is its own inverse. */
    private static long invertNegativeBits(long bits) {
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }

    private static List<@Nullable Double> interpolateKeys(
            MemorySegment keys, long keyCount, long directionMask, List<?> fractions) {
        NavigableSet<Long> ranks = new TreeSet<>();
        for (Object element : fractions) {
            if (element instanceof Double fraction) {
                if (!(fraction >= 0 && fraction <= 1)) {
                    throw new WharfException(
                            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                            "percentile value " + fraction + " is not between 0 and 1");
                }
                ranks.add((long) (fraction * (keyCount - 1)));
                ranks.add((long) Math.ceil(fraction * (keyCount - 1)));
            }
        }
        selectRanks(keys, 0, keyCount - 1, ranks);
        List<@Nullable Double> results = new ArrayList<>(fractions.size());
        for (Object element : fractions) {
            results.add(
                    element instanceof Double fraction
                            ? interpolatePosition(keys, directionMask, fraction * (keyCount - 1))
                            : null);
        }
        return results;
    }

    private static double interpolatePosition(MemorySegment keys, long directionMask, double position) {
        long index = (long) position;
        double weight = position - (double) index;
        double lower = decodeKey(keys, index, directionMask);
        return weight == 0 ? lower : lower + weight * (decodeKey(keys, index + 1, directionMask) - lower);
    }

    private static double decodeKey(MemorySegment keys, long index, long directionMask) {
        return Double.longBitsToDouble(invertNegativeBits(keys.getAtIndex(JAVA_LONG, index) ^ directionMask));
    }

    /** Partitions the keys from index {@code first} through {@code last} until those at {@code ranks} are as if sorted. */
    private static void selectRanks(MemorySegment keys, long first, long last, NavigableSet<Long> ranks) {
        Long rank = ranks.ceiling(first);
        if (first >= last || rank == null || rank > last) {
            return;
        }
        long pivot = keys.getAtIndex(JAVA_LONG, ThreadLocalRandom.current().nextLong(first, last + 1));
        long left = first;
        long right = last;
        while (left <= right) {
            while (keys.getAtIndex(JAVA_LONG, left) < pivot) {
                left++;
            }
            while (keys.getAtIndex(JAVA_LONG, right) > pivot) {
                right--;
            }
            if (left <= right) {
                long key = keys.getAtIndex(JAVA_LONG, left);
                keys.setAtIndex(JAVA_LONG, left++, keys.getAtIndex(JAVA_LONG, right));
                keys.setAtIndex(JAVA_LONG, right--, key);
            }
        }
        selectRanks(keys, first, right, ranks);
        selectRanks(keys, left, last, ranks);
    }
}
