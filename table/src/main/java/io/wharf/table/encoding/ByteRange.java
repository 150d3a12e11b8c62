package io.wharf.table.encoding;

/** Consecutive bytes of an object. */
public record ByteRange(long offset, int length) {
    public static ByteRange createRange(long offset, long endOffset) {
        return new ByteRange(offset, Math.toIntExact(endOffset - offset));
    }

    public boolean overlapsRange(ByteRange other) {
        return offset < other.getEndOffset() && other.offset < getEndOffset();
    }

    public long getEndOffset() {
        return offset + length;
    }
}
