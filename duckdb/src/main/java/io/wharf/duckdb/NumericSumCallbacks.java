package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_SIZE;
import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_VECTOR;
import static io.wharf.duckdb.NativeFunction.STRUCT_VECTOR_GET_CHILD;
import static io.wharf.duckdb.NativeFunction.VECTOR_GET_DATA;
import static io.wharf.duckdb.NativeFunction.VECTOR_GET_VALIDITY;
import static io.wharf.duckdb.NativeLibrary.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import io.wharf.data.LargeNumerics;
import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.VectorBuilder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;

/**
 * The exact sum of unconstrained numerics, computed on their {@link NumericFields}. A state holds a fixed-point number. Only addends that
 * exceed its integer or fractional digits are summed in the Java heap.
 */
final class NumericSumCallbacks extends AggregateCallbacks {
    static final String FUNCTION_NAME = "wharf_numeric_sum";

    // The indexes of the words of a state. The first three are the 192-bit sum of the field value.
    private static final int LOW_WORD = 0;
    private static final int HIGH_WORD = 1;
    private static final int OVERFLOW_WORD = 2;

    /** The greatest display scale plus 1, or 0 if there is no addend. */
    private static final int SCALE_WORD = 3;

    /** A handle of {@link #heapSums}, or 0. */
    private static final int HANDLE_WORD = 4;

    /** The sum of the field excess is in decimal limbs, the most significant first. */
    private static final int FIRST_LIMB_WORD = 5;

    private static final int LIMB_COUNT = 3;
    private static final int LIMB_DIGITS = SqlType.MAX_SHORT_NUMERIC_PRECISION;
    private static final long LIMB_RADIX = Numerics.getPowerOfTen(LIMB_DIGITS);
    private static final int VALUE_SCALE = DuckDbTypes.UNCONSTRAINED_NUMERIC_VALUE.scale();

    /** A number whose high word has a smaller magnitude fits the field value. */
    private static final long HIGH_WORD_LIMIT = 1L << 62;

    private final HandleTable<BigDecimal> heapSums = new HandleTable<>();

    NumericSumCallbacks() {
        super(List.of(SqlType.NUMERIC), SqlType.NUMERIC, FIRST_LIMB_WORD + LIMB_COUNT);
    }

    @Override
    void addRows(long chunk, long states) {
        int rowCount = (int) DATA_CHUNK_GET_SIZE.call(chunk);
        long vector = DATA_CHUNK_GET_VECTOR.call(chunk, 0);
        long validity = VECTOR_GET_VALIDITY.call(vector);
        long values = getFieldData(vector, 0);
        long excesses = getFieldData(vector, 1);
        long scales = getFieldData(vector, 2);
        ColumnVector excessTexts = null;
        for (int row = 0; row < rowCount; row++) {
            if (!VectorReader.isValid(validity, row)) {
                continue;
            }
            long state = readLong(states, row);
            raiseScale(state, MEMORY.get(JAVA_SHORT_UNALIGNED, scales + (long) Short.BYTES * row) + 1L);
            if (MEMORY.get(JAVA_INT_UNALIGNED, excesses + VectorLayout.WIDE_VALUE_BYTES * row) > 0) {
                if (excessTexts == null) {
                    excessTexts =
                            VectorReader.readVector(STRUCT_VECTOR_GET_CHILD.call(vector, 1), SqlType.TEXT, rowCount);
                }
                String excess = (String) Objects.requireNonNull(excessTexts.getValue(row));
                if (LargeNumerics.isCode(excess)) {
                    addToHeapSum(state, LargeNumerics.decodeNumeric(excess));
                    continue;
                }
                addExcess(state, excess);
            }
            long high = readLong(values, 2L * row + 1);
            addValue(state, readLong(values, 2L * row), high, high >> (Long.SIZE - 1));
        }
    }

    @Override
    void mergeState(long source, long target) {
        addValue(target, readLong(source, LOW_WORD), readLong(source, HIGH_WORD), readLong(source, OVERFLOW_WORD));
        raiseScale(target, readLong(source, SCALE_WORD));
        if (hasRemainder(source)) {
            for (int limbIndex = 0; limbIndex < LIMB_COUNT; limbIndex++) {
                addToLimb(target, limbIndex, readLong(source, FIRST_LIMB_WORD + limbIndex));
            }
            if (readLong(source, HANDLE_WORD) != 0) {
                addToHeapSum(target, getHeapSum(source));
            }
        }
    }

    @Override
    void writeResults(long states, long vector, int count, int offset) {
        long values = getFieldData(vector, 0);
        long excesses = getFieldData(vector, 1);
        long scales = getFieldData(vector, 2);
        for (int row = offset; row < offset + count; row++) {
            long state = readLong(states, row - offset);
            long high = readLong(state, HIGH_WORD);
            int scale = (int) readLong(state, SCALE_WORD) - 1;
            if (hasRemainder(state)
                    || high <= -HIGH_WORD_LIMIT
                    || high >= HIGH_WORD_LIMIT
                    || readLong(state, OVERFLOW_WORD) != high >> (Long.SIZE - 1)) {
                VectorBuilder sum = new VectorBuilder(SqlType.NUMERIC, 1);
                sum.appendValue(computeSum(state).setScale(scale, RoundingMode.UNNECESSARY));
                VectorWriter.writeRange(vector, row, SqlType.NUMERIC, sum.build(), 0, 1);
                continue;
            }
            VectorWriter.writeWideValue(values, row, readLong(state, LOW_WORD), high);
            VectorWriter.writeWideValue(excesses, row, 0, 0);
            MEMORY.set(JAVA_SHORT_UNALIGNED, scales + (long) Short.BYTES * row, (short) scale);
            if (scale < 0) {
                writeNull(vector, row);
                for (int fieldIndex = 0; fieldIndex < NumericFields.TYPES.size(); fieldIndex++) {
                    writeNull(STRUCT_VECTOR_GET_CHILD.call(vector, fieldIndex), row);
                }
            }
        }
    }

    @Override
    LongConsumer findDestructor() {
        return this::removeHeapSum;
    }

    private static long getFieldData(long vector, int fieldIndex) {
        return VECTOR_GET_DATA.call(STRUCT_VECTOR_GET_CHILD.call(vector, fieldIndex));
    }

    /** Returns whether the sum has a part in the limbs or in the heap. */
    private static boolean hasRemainder(long state) {
        long bits = readLong(state, HANDLE_WORD);
        for (int limbIndex = 0; limbIndex < LIMB_COUNT; limbIndex++) {
            bits |= readLong(state, FIRST_LIMB_WORD + limbIndex);
        }
        return bits != 0;
    }

    private static void raiseScale(long state, long scaleWord) {
        writeLong(state, SCALE_WORD, Math.max(readLong(state, SCALE_WORD), scaleWord));
    }

    private static void addValue(long state, long low, long high, long overflow) {
        long carry = addToWord(state, HIGH_WORD, high, addToWord(state, LOW_WORD, low, 0));
        writeLong(state, OVERFLOW_WORD, readLong(state, OVERFLOW_WORD) + overflow + carry);
    }

    /** Returns the carry of the unsigned addition. */
    private static long addToWord(long state, int wordIndex, long addend, long carry) {
        long word = readLong(state, wordIndex);
        long sum = word + addend + carry;
        writeLong(state, wordIndex, sum);
        return ((word & addend) | ((word | addend) & ~sum)) >>> (Long.SIZE - 1);
    }

    private void addExcess(long state, String digits) {
        if (digits.length() > LIMB_COUNT * LIMB_DIGITS) {
            addToHeapSum(state, new BigDecimal(new BigInteger(digits), VALUE_SCALE + digits.length()));
            return;
        }
        for (int start = 0; start < digits.length(); start += LIMB_DIGITS) {
            int end = Math.min(digits.length(), start + LIMB_DIGITS);
            addToLimb(
                    state,
                    start / LIMB_DIGITS,
                    Long.parseLong(digits, start, end, 10) * Numerics.getPowerOfTen(start + LIMB_DIGITS - end));
        }
    }

    private static void addToLimb(long state, int limbIndex, long addend) {
        long carry = addend;
        for (int wordIndex = FIRST_LIMB_WORD + limbIndex; wordIndex >= FIRST_LIMB_WORD; wordIndex--) {
            long sum = readLong(state, wordIndex) + carry;
            writeLong(state, wordIndex, sum % LIMB_RADIX);
            carry = sum / LIMB_RADIX;
        }
        addValue(state, carry, 0, 0);
    }

    private BigDecimal getHeapSum(long state) {
        long handle = readLong(state, HANDLE_WORD);
        return handle == 0 ? BigDecimal.ZERO : heapSums.getEntry(handle);
    }

    private void addToHeapSum(long state, BigDecimal addend) {
        BigDecimal sum = getHeapSum(state).add(addend);
        removeHeapSum(state);
        writeLong(state, HANDLE_WORD, heapSums.addEntry(sum));
    }

    private void removeHeapSum(long state) {
        long handle = readLong(state, HANDLE_WORD);
        if (handle != 0) {
            heapSums.removeEntry(handle);
        }
    }

    private BigDecimal computeSum(long state) {
        ByteBuffer words = ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(readLong(state, OVERFLOW_WORD))
                .putLong(readLong(state, HIGH_WORD))
                .putLong(readLong(state, LOW_WORD));
        BigDecimal sum = new BigDecimal(new BigInteger(words.array()), VALUE_SCALE).add(getHeapSum(state));
        for (int limbIndex = 0; limbIndex < LIMB_COUNT; limbIndex++) {
            long limb = readLong(state, FIRST_LIMB_WORD + limbIndex);
            if (limb != 0) {
                sum = sum.add(BigDecimal.valueOf(limb, VALUE_SCALE + (limbIndex + 1) * LIMB_DIGITS));
            }
        }
        return sum;
    }
}
