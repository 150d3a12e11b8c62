package io.wharf.table.state;

import io.wharf.data.ColumnDefinition;
import io.wharf.table.key.AppendableKeyIndex;
import io.wharf.table.key.KeyBatch;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The primary key index of a {@link ChunkBuffer}, which only the nodes that search it build. */
final class ChunkKeyIndex extends DeferredAppender<KeyBatch, AppendableKeyIndex.Snapshot> {
    private final List<ColumnDefinition> keyColumns;
    private final int capacity;
    private @Nullable AppendableKeyIndex index;

    ChunkKeyIndex(List<ColumnDefinition> keyColumns, int capacity, @Nullable ChunkKeyIndex predecessor) {
        super(predecessor);
        this.keyColumns = keyColumns;
        this.capacity = capacity;
    }

    /** Returns no column if the table has no primary key. */
    List<ColumnDefinition> getKeyColumns() {
        return keyColumns;
    }

    @Override
    void createBuilder(AppendableKeyIndex.@Nullable Snapshot view) {
        index = new AppendableKeyIndex(capacity);
        if (view != null) {
            var _ = index.appendKeys(view.getKeys());
        }
    }

    @Override
    AppendableKeyIndex.Snapshot buildBatch(KeyBatch batch) {
        return Objects.requireNonNull(index).appendKeys(batch);
    }
}
