package io.wharf.bench.shipments;

/** The hash function behind the generated data and the fingerprints of answers. */
public final class Hashing {
    private Hashing() {}

    /** Returns a well-mixed hash of the two values. */
    public static long combineHash(long hash, long value) {
        long mixed = (hash + value + 1) * 0x9E3779B97F4A7C15L + Long.rotateLeft(hash, 23);
        mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
        mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
        return mixed ^ (mixed >>> 32);
    }
}
