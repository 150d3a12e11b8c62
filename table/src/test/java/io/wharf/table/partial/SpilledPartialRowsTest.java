package io.wharf.table.partial;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.AllocationBudget;
import io.wharf.common.CancellationPoints;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.TestDatabase;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.state.StoredFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpilledPartialRowsTest {
    private static final ColumnDefinition TEXT_COLUMN = new ColumnDefinition(0, "body", SqlType.TEXT, false);
    private static final ColumnDefinition NUMBER_COLUMN = new ColumnDefinition(1, "number", SqlType.BIGINT, false);
    private static final List<ColumnDefinition> COLUMNS = List.of(TEXT_COLUMN, NUMBER_COLUMN);
    private static final String LARGE_TEXT = "x".repeat(20_000);

    @TempDir
    Path directory;

    private TestDatabase database;

    @BeforeEach
    void openDatabase() {
        database = new TestDatabase(directory);
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void selectionRetainsNoStoredValues() {
        int rowCount = 10_000;
        PartialRowList rows = spillRows(createRows(rowCount, _ -> LARGE_TEXT));
        long initialBytes = measureLiveHeapBytes();
        StoredValues selection = rows.selectValues(Indexes.createRange(0, rowCount));

        assertThat(measureLiveHeapBytes() - initialBytes).isLessThan((long) rowCount * LARGE_TEXT.length() / 4);
        assertThat(selection.readValues(List.of(NUMBER_COLUMN)).getRow(rowCount - 1))
                .containsExactly(rowCount - 1L);
    }

    @Test
    void copiesOfSpilledRowsAreCharged() {
        int rowCount = 500;
        PartialRowList heapRows = createRows(rowCount, _ -> LARGE_TEXT);

        assertThat(measureChargedBytes(heapRows)).isZero();
        assertThat(measureChargedBytes(spillRows(heapRows))).isGreaterThan(9L * rowCount * LARGE_TEXT.length() / 10);
    }

    @Test
    void readsUnorderedPositionsFromPagesOfUnequalSizes() {
        int rowCount = 1000;
        PartialRowList heapRows =
                createRows(rowCount, index -> index % 170 < 3 ? "x".repeat(300_000 + 2000 * index) : "row " + index);
        int[] positions = new Random(1).ints(rowCount, 0, rowCount).toArray();
        StoredValues selection = spillRows(heapRows).selectValues(positions);
        // Drops the cached pages, so that each read decodes only its columns.
        System.gc();

        for (List<ColumnDefinition> columns :
                List.of(COLUMNS.reversed(), List.of(NUMBER_COLUMN), List.of(TEXT_COLUMN))) {
            RowBatch expected = heapRows.selectValues(positions).readValues(columns);
            RowBatch actual = selection.readValues(columns);
            for (int index = 0; index < positions.length; index++) {
                assertThat(actual.getRow(index)).isEqualTo(expected.getRow(index));
                assertThat(selection.getBasePosition(index)).isEqualTo(positions[index]);
            }
        }
    }

    @Test
    void readOfStoredValuesEndsAtItsCancellation() {
        int rowCount = 1000;
        StoredValues selection =
                spillRows(createRows(rowCount, _ -> LARGE_TEXT)).selectValues(Indexes.createRange(0, rowCount));
        // Drops the cached pages.
        System.gc();

        assertThatThrownBy(() -> CancellationPoints.runCancellable(
                        () -> {
                            throw new CancellationException();
                        },
                        () -> selection.readValues(List.of(NUMBER_COLUMN))))
                .isInstanceOf(CancellationException.class);
    }

    private static long measureChargedBytes(PartialRowList rows) {
        return AllocationBudget.NODE.runWithinBudget(() -> {
            assertThat(rows.selectRows(IntStream.range(0, rows.size())).size()).isEqualTo(rows.size());
            return AllocationBudget.getChargedBytes();
        });
    }

    private static long measureLiveHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private PartialRowList createRows(int rowCount, IntFunction<String> textGenerator) {
        StoredFile base = StoredFile.createBase(
                database.storage,
                DataFileDescriptor.newBuilder().setRowCount(rowCount).build());
        BitSet ids = new BitSet();
        ids.set(0, COLUMNS.size());
        ColumnSet columns = new ColumnSet.Interner().internSet(ids);
        List<PartialRow> rows = IntStream.range(0, rowCount)
                .mapToObj(index -> new PartialRow(
                        base,
                        index,
                        columns,
                        new Object[] {textGenerator.apply(index), (long) index},
                        PartialRow.NO_ROW_ID))
                .toList();
        return new PartialRowList().appendRows(rows, PartialRow.estimateSizeBytes(rows));
    }

    private PartialRowList spillRows(PartialRowList rows) {
        return rows.spillRows(
                directory, new TableDefinition(TABLE_ID, "public", "t", COLUMNS, List.of(), COLUMNS.size()));
    }
}
