package io.wharf.executor.local.cache;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Maps;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.executor.local.column.ColumnFunction;
import io.wharf.table.DataFile;
import io.wharf.table.RowIdSpace;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** What this node's queries have recently done with one table. It alone decides what is warmed. Thread-safe. */
public final class TableUsage {
    static final long IDLE_SECONDS = 600;
    static final long INTERACTIVE_SECONDS = 60;

    /** Lookups are expected in files that start at most this many row ids after the newest row that one has read. */
    private static final long LOOKUP_DISTANCE_ROWS = 2_000_000;

    /** Unlike a {@link ColumnUse}, it is cheap to hash and survives the renaming of a column. */
    private record UseKey(
            int columnId, ColumnUse.Kind kind, @Nullable ColumnFunction function) {}

    private final LongAdder scatteredRowCount = new LongAdder();
    private final Map<UseKey, Long> useBits = new ConcurrentHashMap<>();
    private final Map<UseKey, Long> lastScanSeconds = new ConcurrentHashMap<>();
    private final Map<UseKey, Long> lastLookupSeconds = new ConcurrentHashMap<>();
    private final Map<RowIdSpace, AtomicLong> maxLookupAddresses =
            Maps.toMap(EnumSet.allOf(RowIdSpace.class), _ -> new AtomicLong(Long.MIN_VALUE));

    private volatile long lastQuerySeconds;
    private volatile long lastQuickQuerySeconds;

    /** Records a query on either executor. A {@code quick} one would notice a cold file. */
    public void recordQuery(boolean quick) {
        lastQuerySeconds = ColumnCache.getClockSeconds();
        if (quick) {
            lastQuickQuerySeconds = lastQuerySeconds;
        }
    }

    /** Returns whether queries are likely to read the table's new files. */
    public boolean isInUse() {
        return ColumnCache.getClockSeconds() - lastQuerySeconds < IDLE_SECONDS;
    }

    /** Returns whether a writer should wait until its new files are warm on this node. */
    public boolean isInteractive() {
        return ColumnCache.getClockSeconds() - lastQuickQuerySeconds < INTERACTIVE_SECONDS;
    }

    public void recordUse(ColumnUse use) {
        recordScan(List.of(use), ColumnCache.getClockSeconds());
    }

    void recordScan(List<ColumnUse> uses, long clockSeconds) {
        recordUses(lastScanSeconds, uses, clockSeconds);
    }

    void recordLookup(List<ColumnUse> uses, long clockSeconds) {
        recordUses(lastLookupSeconds, uses, clockSeconds);
    }

    void recordScatteredRows(int rowCount) {
        scatteredRowCount.add(rowCount);
    }

    /** Returns how many rows lookups have read as {@link ScatteredRows}. */
    @VisibleForTesting
    public long getScatteredRowCount() {
        return scatteredRowCount.sum();
    }

    void recordLookupAddress(long rowAddress) {
        AtomicLong maxAddress = getMaxLookupAddress(RowIdSpace.findSpace(rowAddress));
        if (rowAddress > maxAddress.get()) {
            maxAddress.accumulateAndGet(rowAddress, Math::max);
        }
    }

    ColumnDemand createDemand(List<ColumnUse> uses, boolean isScan) {
        long mask = 0;
        boolean hasAllBits = true;
        for (ColumnUse use : uses) {
            UseKey key = new UseKey(use.column().id(), use.kind(), use.function());
            Long bit = useBits.get(key);
            long useBit = bit != null ? bit : assignBit(key);
            mask |= useBit;
            hasAllBits &= useBit != 0;
        }
        return new ColumnDemand(uses, isScan, hasAllBits ? mask : 0, ColumnCache.getClockSeconds());
    }

    /** Returns 0 if no bit is left. */
    private synchronized long assignBit(UseKey key) {
        int bitIndex = useBits.size();
        return bitIndex == Long.SIZE ? 0 : useBits.computeIfAbsent(key, _ -> 1L << bitIndex);
    }

    /** Returns whether lookups are likely to read the announced {@code file}. */
    boolean expectsLookups(DataFile file) {
        RowIdSpace space = RowIdSpace.findSpace(file.getFirstRowId());
        // A bulk write has no row ids yet, and may replace any rows that lookups read.
        return space == RowIdSpace.STAGED
                || file.getFirstRowId() - LOOKUP_DISTANCE_ROWS
                        <= getMaxLookupAddress(space).get();
    }

    List<ColumnUse> listScanUses(TableDefinition table) {
        return listRecentUses(lastScanSeconds, table);
    }

    List<ColumnUse> listLookupUses(TableDefinition table) {
        return listRecentUses(lastLookupSeconds, table);
    }

    private AtomicLong getMaxLookupAddress(RowIdSpace space) {
        return Objects.requireNonNull(maxLookupAddresses.get(space));
    }

    private static void recordUses(Map<UseKey, Long> lastUseSeconds, List<ColumnUse> uses, long clockSeconds) {
        for (ColumnUse use : uses) {
            UseKey key = new UseKey(use.column().id(), use.kind(), use.function());
            if (lastUseSeconds.getOrDefault(key, 0L) != clockSeconds) {
                lastUseSeconds.put(key, clockSeconds);
            }
        }
    }

    private static List<ColumnUse> listRecentUses(Map<UseKey, Long> lastUseSeconds, TableDefinition table) {
        long idleBefore = ColumnCache.getClockSeconds() - IDLE_SECONDS;
        lastUseSeconds.values().removeIf(seconds -> seconds <= idleBefore);
        List<ColumnUse> uses = new ArrayList<>();
        for (ColumnDefinition column : table.columns()) {

            for (UseKey key : lastUseSeconds.keySet()) {
                if (key.columnId() == column.id()) {
                    uses.add(new ColumnUse(column, key.kind(), key.function()));
                }
            }
        }
        return uses;
    }
}
