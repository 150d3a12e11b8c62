package io.wharf.executor.local.cache;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.wharf.data.ColumnDefinition;
import io.wharf.table.partial.PartialFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link ColumnStructures} of one file or tail buffer. Thread-safe. */
abstract class SegmentStructures<C extends ColumnStructures> {
    /** A linked list of the columns that have one slot but not {@link ColumnDefinition#hasSameValues the same values}. */
    private record Entry<C>(
            ColumnDefinition column, C structures, @Nullable Entry<C> next) {}

    /** Each announced file comes with its own copy of the definitions, whose comparison would miss the CPU cache. */
    private static final Interner<ColumnDefinition> DEFINITIONS = Interners.newWeakInterner();

    /** Indexed by {@link #getSlot}, and copied on write. */
    private volatile List<@Nullable Entry<C>> columns = new ArrayList<>();

    static SegmentStructures<BufferColumn> createForBuffer() {
        return new SegmentStructures<>() {
            @Override
            BufferColumn createColumn(ColumnDefinition column) {
                return new BufferColumn(column);
            }
        };
    }

    abstract C createColumn(ColumnDefinition column);

    final C getColumn(ColumnDefinition column) {
        C structures = findColumn(column);
        return structures == null ? addColumn(column) : structures;
    }

    final List<C> listColumns() {
        List<C> listed = new ArrayList<>();
        for (Entry<C> first : columns) {
            for (Entry<C> entry = first; entry != null; entry = entry.next()) {
                listed.add(entry.structures());
            }
        }
        return listed;
    }

    final synchronized void removeColumn(C structures) {
        List<@Nullable Entry<C>> remaining = new ArrayList<>();
        columns.forEach(first -> remaining.add(removeEntry(first, structures)));
        columns = remaining;
    }

    private @Nullable Entry<C> removeEntry(@Nullable Entry<C> entry, C structures) {
        if (entry == null) {
            return null;
        }
        return entry.structures().equals(structures)
                ? entry.next()
                : new Entry<>(entry.column(), entry.structures(), removeEntry(entry.next(), structures));
    }

    final @Nullable C findColumn(ColumnDefinition column) {
        List<@Nullable Entry<C>> current = columns;
        Entry<C> entry = getSlot(column) < current.size() ? current.get(getSlot(column)) : null;
        while (entry != null && !entry.column().hasSameValues(column)) {
            entry = entry.next();
        }
        return entry == null ? null : entry.structures();
    }

    private synchronized C addColumn(ColumnDefinition column) {
        C structures = findColumn(column);
        if (structures == null) {
            structures = createColumn(column);
            List<@Nullable Entry<C>> extended = new ArrayList<>(columns);
            extended.addAll(Collections.nCopies(Math.max(0, getSlot(column) + 1 - extended.size()), null));
            extended.set(
                    getSlot(column),
                    new Entry<>(DEFINITIONS.intern(column), structures, extended.get(getSlot(column))));
            columns = extended;
        }
        return structures;
    }

    /** The internal columns of a partial file share the slots of small ids. */
    private static int getSlot(ColumnDefinition column) {
        return column.id() & (PartialFile.FIRST_INTERNAL_ID - 1);
    }
}
