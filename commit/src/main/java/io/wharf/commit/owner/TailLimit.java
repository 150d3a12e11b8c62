package io.wharf.commit.owner;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/**
 * Caps a database's unflushed bytes. Above the limit it refuses the groups that wrote most of them, and above twice the
 * limit every group. Confined to the commit loop.
 */
final class TailLimit {
    private static final int MIN_PRUNED_TABLE_COUNT = 64;

    private final long maxTailBytes;
    private final Map<Long, GroupShares> debtsByTableId = new HashMap<>();
    private int prunedTableCount = MIN_PRUNED_TABLE_COUNT;

    TailLimit(long maxTailBytes) {
        this.maxTailBytes = maxTailBytes;
    }

    /**
     * Returns the test for the groups whose small writes a batch refuses. It also forgets the debts that are paid.
     *
     * @param tableTailBytes the unflushed bytes of a table id, which add up to {@code tailBytes}
     */
    Predicate<String> findRefusedGroups(long tailBytes, LongUnaryOperator tableTailBytes) {
        if (tailBytes > maxTailBytes || debtsByTableId.size() > 2 * prunedTableCount) {
            debtsByTableId.forEach((tableId, debt) -> debt.setTotalSize(tableTailBytes.applyAsLong(tableId)));
            debtsByTableId.values().removeIf(debt -> debt.getTotalSize() == 0);
            prunedTableCount = Math.max(MIN_PRUNED_TABLE_COUNT, debtsByTableId.size());
        }
        if (tailBytes <= maxTailBytes || tailBytes > 2 * maxTailBytes) {
            return _ -> tailBytes > maxTailBytes;
        }
        GroupShares shares = GroupShares.sumShares(debtsByTableId.values());
        return groupName -> shares.isMajorCause(groupName, maxTailBytes);
    }

    /** Records a commit that took the unflushed bytes of a table from {@code oldTailBytes} to {@code newTailBytes}. */
    void recordWrite(String groupName, long tableId, long oldTailBytes, long newTailBytes) {
        GroupShares debt = debtsByTableId.computeIfAbsent(tableId, _ -> new GroupShares());
        debt.setTotalSize(oldTailBytes);
        debt.addShare(groupName, Math.max(0, newTailBytes - oldTailBytes));
    }
}
