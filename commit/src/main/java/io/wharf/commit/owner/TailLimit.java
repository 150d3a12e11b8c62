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
    /** A group with less than this fraction of the limit is not a cause, even if the rest predates this owner. */
    private static final double MIN_DEBT_FRACTION = 1.0 / 16;

    private static final int MIN_PRUNED_TABLE_COUNT = 64;

    /** The unflushed bytes of one table, by the group that wrote them. */
    private static final class TableDebt {
        final Map<String, Double> bytesByGroup = new HashMap<>();
        long totalBytes;

        /** Credits what has been flushed to all groups in proportion. */
        void shrinkTo(long tailBytes) {
            if (tailBytes < totalBytes) {
                bytesByGroup.replaceAll((_, bytes) -> bytes * (double) tailBytes / (double) totalBytes);
            }
            totalBytes = tailBytes;
        }
    }

    private final long maxTailBytes;
    private final Map<Long, TableDebt> debtsByTableId = new HashMap<>();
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
            debtsByTableId.forEach((tableId, debt) -> debt.shrinkTo(tableTailBytes.applyAsLong(tableId)));
            debtsByTableId.values().removeIf(debt -> debt.totalBytes == 0);
            prunedTableCount = Math.max(MIN_PRUNED_TABLE_COUNT, debtsByTableId.size());
        }
        if (tailBytes <= maxTailBytes || tailBytes > 2 * maxTailBytes) {
            return _ -> tailBytes > maxTailBytes;
        }
        Map<String, Double> bytesByGroup = new HashMap<>();
        for (TableDebt debt : debtsByTableId.values()) {
            debt.bytesByGroup.forEach((groupName, bytes) -> bytesByGroup.merge(groupName, bytes, Double::sum));
        }
        double maxDebtBytes = bytesByGroup.values().stream().reduce(0.0, Math::max);
        double minRefusedBytes = Math.max(maxDebtBytes / 2, (double) maxTailBytes * MIN_DEBT_FRACTION);
        return groupName -> bytesByGroup.getOrDefault(groupName, 0.0) > minRefusedBytes;
    }

    /** Records a commit that took the unflushed bytes of a table from {@code oldTailBytes} to {@code newTailBytes}. */
    void recordWrite(String groupName, long tableId, long oldTailBytes, long newTailBytes) {
        TableDebt debt = debtsByTableId.computeIfAbsent(tableId, _ -> new TableDebt());
        debt.shrinkTo(oldTailBytes);
        debt.bytesByGroup.merge(groupName, (double) Math.max(0, newTailBytes - oldTailBytes), Double::sum);
        debt.totalBytes = Math.max(oldTailBytes, newTailBytes);
    }
}
