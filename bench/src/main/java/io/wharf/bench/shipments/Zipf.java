package io.wharf.bench.shipments;

/** A continuous approximation of Zipf's distribution with exponent 0.8, whose inverse needs only multiplications. */
public final class Zipf {
    private final long count;
    private final double range;

    public Zipf(long count) {
        this.count = count;
        this.range = StrictMath.pow(count + 1.0, 0.2) - 1;
    }

    /** Maps uniform {@code randomBits} to a rank from 0, the most frequent, to {@code count - 1}. */
    public int getRank(long randomBits) {
        return (int) getLongRank(randomBits);
    }

    /** Like {@link #getRank}, for any {@code count}. */
    public long getLongRank(long randomBits) {
        double root = 1 + range * ((randomBits >>> 11) * 0x1p-53);
        double square = root * root;
        return Math.min(count, (long) (square * square * root)) - 1;
    }
}
