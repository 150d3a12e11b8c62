package io.wharf.table.run;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The stored keys from {@code start} up to, and without, {@code end}. */
@SuppressWarnings("ArrayRecordComponent") // Spans are never compared for equality.
public record KeySpan(byte[] start, byte[] end) {
    private static final byte[] ABOVE_ALL_TAGS = {(byte) 0xFF};

    public static final KeySpan ALL = createForPrefix(new byte[0]);

    /** The rows for which an expression of the index fails. */
    public static final KeySpan FAILURES = createForPrefix(new byte[] {(byte) KeyFields.FAILURE_TAG});

    /** Returns a span with the stored form of each key that starts with {@code fields}. */
    public static KeySpan createForPrefix(byte[] fields) {
        return createForPrefixes(fields, fields);
    }

    /** Returns the span of the stored keys that start with {@code prefix}, which is not cut. */
    public static KeySpan createForStoredPrefix(byte[] prefix) {
        return new KeySpan(prefix, Bytes.concat(prefix, ABOVE_ALL_TAGS));
    }

    /** Like {@link #createForPrefix}, for all prefixes from {@code first} to {@code last}. */
    public static KeySpan createForPrefixes(byte[] first, byte[] last) {
        return new KeySpan(truncateKey(first), Bytes.concat(truncateKey(last), ABOVE_ALL_TAGS));
    }

    /** The same for the keys from {@code first} that start with {@code fields} and a further field that is not NULL. */
    public static KeySpan createUpToNull(byte[] first, byte[] fields) {
        return createForPrefixes(first, Bytes.concat(fields, new byte[] {(byte) (KeyFields.NULL_TAG - 1)}));
    }

    /** Returns the union of {@code spans} as disjoint spans in ascending order. */
    public static List<KeySpan> normalizeSpans(List<KeySpan> spans) {
        List<KeySpan> sorted = new ArrayList<>(spans);
        sorted.removeIf(span -> Arrays.compareUnsigned(span.start, span.end) >= 0);
        sorted.sort(Comparator.comparing(KeySpan::start, Arrays::compareUnsigned));
        List<KeySpan> disjoint = new ArrayList<>(sorted.size());
        for (KeySpan span : sorted) {
            if (disjoint.isEmpty() || Arrays.compareUnsigned(disjoint.getLast().end, span.start) < 0) {
                disjoint.add(span);
            } else if (Arrays.compareUnsigned(disjoint.getLast().end, span.end) < 0) {
                disjoint.add(new KeySpan(disjoint.removeLast().start, span.end));
            }
        }
        return disjoint;
    }

    private static byte[] truncateKey(byte[] key) {
        return key.length > KeyFields.PREFIX_BYTES ? Arrays.copyOf(key, KeyFields.PREFIX_BYTES) : key;
    }
}
