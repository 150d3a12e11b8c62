package io.wharf.store.protocol;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;

/** Recognises the keys of a log: a prefix, a slash and a zero-padded number of 20 digits. */
public final class LogKeys {
    public static final int DIGIT_COUNT = 20;

    private LogKeys() {}

    public static boolean isLogKey(ByteString key) {
        int numberOffset = key.size() - DIGIT_COUNT;
        if (numberOffset < 1 || key.byteAt(numberOffset - 1) != '/') {
            return false;
        }
        for (int i = numberOffset; i < key.size(); i++) {
            if (key.byteAt(i) < '0' || key.byteAt(i) > '9') {
                return false;
            }
        }
        return true;
    }

    /** Returns the key with the next number, or an empty string if {@code key} is not a log key or is the last one. */
    public static ByteString getNextKey(ByteString key) {
        if (isLogKey(key)) {
            byte[] bytes = key.toByteArray();
            for (int i = bytes.length - 1; i >= bytes.length - DIGIT_COUNT; i--) {
                if (bytes[i] != '9') {
                    bytes[i]++;
                    return ByteString.copyFrom(bytes);
                }
                bytes[i] = '0';
            }
        }
        return ByteString.EMPTY;
    }

    /**
     * Hashes a key into {@code bucketCount} buckets. The last {@code ignoredDigitCount} digits of a log key are
     * ignored, so that neighbouring entries share a bucket. Stored data depends on this function.
     */
    public static int hashKey(ByteString key, int ignoredDigitCount, int bucketCount) {
        int length = key.size() - (isLogKey(key) ? ignoredDigitCount : 0);
        return Math.floorMod(
                Hashing.murmur3_32_fixed()
                        .hashBytes(key.toByteArray(), 0, length)
                        .asInt(),
                bucketCount);
    }
}
