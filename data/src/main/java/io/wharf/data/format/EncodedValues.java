package io.wharf.data.format;

import io.wharf.data.SqlType;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The parameter values of a Bind message, as the client encoded them.
 *
 * @param offsets the start of each value in {@code bytes}
 * @param lengths the length of each value, or -1 for NULL
 * @param binaryIndexes accepts the index of each value that has the binary format
 * @param timeZone the zone of text values that name none
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record EncodedValues(byte[] bytes, int[] offsets, int[] lengths, IntPredicate binaryIndexes, ZoneId timeZone) {
    public @Nullable Object parseValue(int index, SqlType type) {
        if (lengths[index] == -1) {
            return null;
        }
        return binaryIndexes.test(index)
                ? BinaryFormat.parseValue(bytes, offsets[index], lengths[index], type)
                : TextFormat.parseValue(Utf8.decodeText(bytes, offsets[index], lengths[index]), type, timeZone);
    }

    public void appendValue(int index, ValueConverter converter) {
        if (lengths[index] == -1) {
            converter.appendNull();
        } else if (binaryIndexes.test(index)) {
            converter.appendBinary(bytes, offsets[index], lengths[index]);
        } else {
            converter.appendText(bytes, offsets[index], lengths[index], timeZone);
        }
    }

    /** Returns the values in an array of their own. There must be at least one. */
    public EncodedValues copyBytes() {
        int[] newOffsets = new int[offsets.length];
        Arrays.setAll(newOffsets, index -> offsets[index] - offsets[0]);
        int endOffset = offsets[offsets.length - 1] + Math.max(0, lengths[lengths.length - 1]);
        return new EncodedValues(
                Arrays.copyOfRange(bytes, offsets[0], endOffset), newOffsets, lengths, binaryIndexes, timeZone);
    }

    public long getSizeBytes() {
        return bytes.length + 2L * Integer.BYTES * offsets.length;
    }
}
