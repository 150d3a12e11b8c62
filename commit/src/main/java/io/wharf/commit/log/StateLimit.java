package io.wharf.commit.log;

/** Bounds the heap that the state of one {@link LogFollower} takes. Thread-safe. */
public interface StateLimit {
    StateLimit NONE = new StateLimit() {
        @Override
        public long getMaxBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public void checkGrowth(long oldBytes, long newBytes) {}
    };

    /** Returns the current limit. A refusal under a lower one is obsolete. */
    long getMaxBytes();

    /** Returns whether a state of {@code sizeBytes} moves its unflushed rows to the local disk, because it must not be refused. */
    default boolean spillsRows(long sizeBytes) {
        return false;
    }

    /** Throws 53000 if the state may not grow from {@code oldBytes} to {@code newBytes}. */
    void checkGrowth(long oldBytes, long newBytes);
}
