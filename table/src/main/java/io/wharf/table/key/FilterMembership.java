package io.wharf.table.key;

import org.jspecify.annotations.Nullable;

/** The {@link SharedKeyFilter} that has the keys of one segment, if any. Thread-safe. */
public final class FilterMembership {
    record Member(SharedKeyFilter filter, int memberIndex) {}

    /** Guarded by this. */
    private long missCount;

    private volatile @Nullable Member member;

    /** Counts searches for absent keys. Returns true once, when they have cost about as much as adding {@code keyCount} keys to a filter. */
    public synchronized boolean addMisses(int count, int keyCount) {
        long previousCount = missCount;
        missCount += count;
        return previousCount <= keyCount / 2 && previousCount + count > keyCount / 2;
    }

    public boolean isMember() {
        Member current = member;
        return current != null && current.filter.findBlocks() != null;
    }

    @Nullable
    Member findMember() {
        return member;
    }

    void setMember(Member newMember) {
        member = newMember;
    }

    synchronized void resetMisses() {
        missCount = 0;
    }
}
