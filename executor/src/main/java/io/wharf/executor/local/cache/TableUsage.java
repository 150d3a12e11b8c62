package io.wharf.executor.local.cache;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What this node's queries have recently done with one table. It alone decides what is warmed. Thread-safe. */
public final class TableUsage {
    private static final long IDLE_SECONDS = 600;
    private static final long INTERACTIVE_SECONDS = 60;

    /** Unlike a {@link ColumnUse}, it is cheap to hash and survives the renaming of a column. */
    private record UseKey(int columnId, ColumnUse.Kind kind) {}

    private final Map<UseKey, Long> lastUseSeconds = new ConcurrentHashMap<>();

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
        recordUses(List.of(use), ColumnCache.getClockSeconds());
    }

    void recordUses(List<ColumnUse> uses, long clockSeconds) {
        for (ColumnUse use : uses) {
            UseKey key = new UseKey(use.column().id(), use.kind());
            if (lastUseSeconds.getOrDefault(key, 0L) != clockSeconds) {
                lastUseSeconds.put(key, clockSeconds);
            }
        }
    }

    /** Returns the structures that the local executor has recently needed. */
    List<ColumnUse> listRecentUses(TableDefinition table) {
        long idleBefore = ColumnCache.getClockSeconds() - IDLE_SECONDS;
        List<ColumnUse> uses = new ArrayList<>();
        for (ColumnDefinition column : table.columns()) {

            for (ColumnUse.Kind kind : ColumnUse.Kind.values()) {
                if (lastUseSeconds.getOrDefault(new UseKey(column.id(), kind), 0L) > idleBefore) {
                    uses.add(new ColumnUse(column, kind));
                }
            }
        }
        return uses;
    }
}
