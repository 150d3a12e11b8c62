package io.wharf.table.key;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The {@link SharedKeyFilter} that has the keys of one segment, if any. Thread-safe. */
public final class FilterMembership {
    record Member(SharedKeyFilter filter, int memberIndex) {}

    private final AtomicLong missCount = new AtomicLong();
    private volatile @Nullable Member member;

    /** Counts searches for absent keys. Returns true once, when they have cost about as much as adding {@code keyCount} keys to a filter. */
    public boolean addMisses(int count, int keyCount) {
        long previousCount = missCount.getAndAdd(count);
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

    void resetMisses() {
        missCount.set(0);
    }
}
