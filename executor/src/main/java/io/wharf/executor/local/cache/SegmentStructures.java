package io.wharf.executor.local.cache;

import io.wharf.data.ColumnDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The {@link ColumnStructures} of one file or tail buffer, by column id. Thread-safe. */
abstract class SegmentStructures<C extends ColumnStructures> {
    private static final AtomicLong NEXT_CONTENT_ID = new AtomicLong();

    private final long contentId = NEXT_CONTENT_ID.incrementAndGet();

    /** Copied on write. */
    private volatile List<@Nullable C> columns = new ArrayList<>();

    static SegmentStructures<BufferColumn> createForBuffer() {
        return new SegmentStructures<>() {
            @Override
            BufferColumn createColumn(ColumnDefinition column) {
                return new BufferColumn(column);
            }
        };
    }

    abstract C createColumn(ColumnDefinition column);

    final long getContentId() {
        return contentId;
    }

    final C getColumn(ColumnDefinition column) {
        List<@Nullable C> current = columns;
        C structures = column.id() < current.size() ? current.get(column.id()) : null;
        return structures == null ? addColumn(column) : structures;
    }

    private synchronized C addColumn(ColumnDefinition column) {
        List<@Nullable C> extended = new ArrayList<>(columns);
        extended.addAll(Collections.nCopies(Math.max(0, column.id() + 1 - extended.size()), null));
        C structures = Objects.requireNonNullElseGet(extended.get(column.id()), () -> createColumn(column));
        extended.set(column.id(), structures);
        columns = extended;
        return structures;
    }
}
