package io.wharf.connectors.load;

import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import java.util.function.IntUnaryOperator;

/** Bounds the fields, array elements and JSON members of a batch, each of which may become several objects. */
interface ObjectMeter {
    ObjectMeter UNLIMITED = _ -> {};

    /** Ends the load, unlike a {@link WharfException} of one value, which only rejects its row. */
    final class LimitException extends RuntimeException {
        private final WharfException error;

        LimitException(WharfException error) {
            super(error);
            this.error = error;
        }

        WharfException getError() {
            return error;
        }
    }

    /** Reserves the heap for {@code objectCount} objects at once until the batch ends, or throws {@link LimitException}. */
    void reserveObjects(long objectCount);

    /** Precedes the parsing of {@code text} as a value of {@code type}. */
    default void reserveElements(String text, SqlType type) {
        if (type.elementType() != null) {
            reserveObjects(countElements(text::charAt, 0, text.length()));
        }
    }

    static boolean hasElements(SqlType type) {
        TypeFamily family = TypeFamily.classifyKind(type.kind());
        return family == TypeFamily.ARRAY || family == TypeFamily.JSON;
    }

    /** Counts the commas outside the strings of an array literal or a JSON text. */
    static long countElements(IntUnaryOperator characters, int startIndex, int endIndex) {
        long commaCount = 0;
        boolean isQuoted = false;
        for (int index = startIndex; index < endIndex; index++) {
            switch (characters.applyAsInt(index)) {
                case '\\' -> index++;
                case '"' -> isQuoted = !isQuoted;
                case ',' -> commaCount += isQuoted ? 0 : 1;
                default -> {}
            }
        }
        return commaCount;
    }
}
