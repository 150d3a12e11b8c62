package io.wharf.table.state;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.SqlState;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TestDatabase;
import io.wharf.table.encoding.LazyRows;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.partial.ColumnSet;
import io.wharf.table.partial.PartialRow;
import io.wharf.table.proto.DataFileDescriptor;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryChunkLimitTest {
    @Test
    void rowsWithOtherColumnsStartANewChunkBeforeTheCheckpointBecomesLarge(@TempDir Path directory) {
        List<ColumnDefinition> columns = IntStream.range(0, 1500)
                .mapToObj(id -> new ColumnDefinition(id, "c" + id, SqlType.DOUBLE, false))
                .toList();
        try (TestDatabase database = new TestDatabase(directory)) {
            StoredFile base = StoredFile.createBase(
                    database.storage,
                    DataFileDescriptor.newBuilder().setRowCount(1).build());
            TableState table = TableState.createEmpty(
                            new TableDefinition(TABLE_ID, "public", "t", columns, List.of(), columns.size()))
                    .appendPartialRows(RowIdSpace.PARTIAL, Collections.nCopies(10_000, createRow(base, 1)))
                    .appendPartialRows(RowIdSpace.PARTIAL, List.of(createRow(base, columns.size())));

            assertThat(table.getRowCount()).isEqualTo(10_001);
            for (TableSegment segment : table.getTree().listSegments()) {
                assertThat(SegmentEncoding.encodeSegment(table.getDefinition(), segment)
                                .getSerializedSize())
                        .isLessThan(1 << 20);
            }
        }
    }

    private static PartialRow createRow(StoredFile base, int columnCount) {
        BitSet ids = new BitSet();
        ids.set(0, columnCount);
        return new PartialRow(
                base,
                0,
                new ColumnSet.Interner().internSet(ids),
                Collections.nCopies(columnCount, 1.5).toArray(),
                PartialRow.NO_ROW_ID);
    }

    @Test
    void keyIndexesOfSpilledRowsAreRefusedBeyondTheirShare(@TempDir Path directory) {
        List<ColumnDefinition> columns = List.of(new ColumnDefinition(0, "path", SqlType.TEXT, true));
        RowBatch rows = RowBatch.of(
                List.of(SqlType.TEXT),
                IntStream.range(0, 1000)
                        .mapToObj(index -> List.of("x".repeat(16_000) + index))
                        .toList());
        SegmentRows chunk = MemoryChunk.createChunk(null, 0, columns, List.of(), LazyRows.wrapRows(rows))
                .spillChunk(directory, new TableDefinition(TABLE_ID, "public", "t", columns, List.of(), 1))
                .withKeyColumns(columns);
        List<KeyIndex> indexes = new ArrayList<>();
        try {
            TestDatabase.assertFails(SqlState.INSUFFICIENT_RESOURCES, () -> {
                while (indexes.size() * rows.getSizeBytes() < MemoryUse.RELOADED_ROWS.getLimitBytes() * 5 / 4) {
                    indexes.add(chunk.loadKeyIndex());
                }
            });
            assertThat(indexes).isNotEmpty();
        } finally {
            indexes.clear();
            System.gc();
        }
    }
}
