package io.wharf.commit.owner;

import java.util.HashMap;
import java.util.Map;

/** The part of a backlog that each group has caused. Thread-safe. */
final class GroupShares {
    /** A group with less than this fraction of a limit is not a cause, even if the rest predates this owner. */
    private static final double MIN_SHARE_FRACTION = 1.0 / 16;

    private final Map<String, Double> sharesByGroup = new HashMap<>();
    private long totalSize;

    static GroupShares sumShares(Iterable<GroupShares> parts) {
        GroupShares sum = new GroupShares();
        for (GroupShares part : parts) {
            synchronized (part) {
                part.sharesByGroup.forEach(
                        (groupName, share) -> sum.sharesByGroup.merge(groupName, share, Double::sum));
                sum.totalSize += part.totalSize;
            }
        }
        return sum;
    }

    synchronized void addShare(String groupName, long size) {
        sharesByGroup.merge(groupName, (double) size, Double::sum);
        totalSize += size;
    }

    /** Credits a decrease of the backlog to all groups in proportion. An increase belongs to no group. */
    synchronized void setTotalSize(long size) {
        if (size < totalSize) {
            sharesByGroup.replaceAll((_, share) -> share * (double) size / (double) totalSize);
        }
        totalSize = size;
    }

    synchronized long getTotalSize() {
        return totalSize;
    }

    /** Returns whether the group has over half of the largest share, and a substantial part of {@code limit}. */
    synchronized boolean isMajorCause(String groupName, long limit) {
        double maxShare = sharesByGroup.values().stream().reduce(0.0, Math::max);
        return sharesByGroup.getOrDefault(groupName, 0.0) > Math.max(maxShare / 2, (double) limit * MIN_SHARE_FRACTION);
    }
}
