package io.wharf.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.maintenance.compaction.CompactionPolicy.FileSize;
import io.wharf.maintenance.compaction.CompactionPolicy.Range;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.DataFile;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.Rewrite;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompactionPolicyTest {
    private static final long TABLE_ID = 1;
    private static final int TARGET_ROW_COUNT = 1 << 20;

    private final CompactionPolicy policy = new CompactionPolicy(TARGET_ROW_COUNT);

    @ParameterizedTest
    @CsvSource({"60000, 60000, 2.1", "60000, 250000, 2.1", "1, 2000, 5", "1, 500000, 2.1"})
    void boundsFileCountAndWriteAmplification(int minRowCount, int maxRowCount, double maxRewritesPerRow) {
        Random random = new Random(1);
        List<FileSize> files = new ArrayList<>();
        long insertedRowCount = 0;
        long rewrittenRowCount = 0;
        for (int flush = 0; flush < 2000; flush++) {
            files.add(createFile(random.nextInt(minRowCount, maxRowCount + 1)));
            insertedRowCount += files.getLast().rowCount();
            for (Optional<Range> merge = findMerge(files); merge.isPresent(); merge = findMerge(files)) {
                Range range = merge.get();
                assertThat(range.end() - range.start()).isGreaterThan(1);
                assertThat(range.liveRowCount()).isLessThanOrEqualTo(TARGET_ROW_COUNT);
                files.subList(range.start(), range.end()).clear();
                files.add(range.start(), createFile((int) range.liveRowCount()));
                rewrittenRowCount += range.liveRowCount();
            }
            assertThat((long) files.size()).isLessThan(2 * insertedRowCount / TARGET_ROW_COUNT + 25);
        }
        assertThat((double) rewrittenRowCount / insertedRowCount).isLessThan(maxRewritesPerRow);
    }

    @Test
    void rewritesNothingAfterDeletesThatAreSpreadThinly() {
        List<FileSize> files = Collections.nCopies(100, new FileSize(1_000_000, 950_000, false));
        assertThat(findMerge(files)).isEmpty();
        assertThat(CompactionPolicy.findPurge(files)).isEmpty();
    }

    @Test
    void purgesTheFileWithTheMostDeletedRowsFirst() {
        List<FileSize> files =
                List.of(new FileSize(1000, 600, false), new FileSize(1000, 100, true), new FileSize(100, 1, false));
        assertThat(CompactionPolicy.findPurge(files)).contains(new Range(1, 2, 100));
    }

    @Test
    void doesNotMergeAcrossAFullFile() {
        assertThat(findMerge(List.of(
                        createFile(10), createFile(10), new FileSize(10, 10, true), createFile(10), createFile(10))))
                .isEmpty();
    }

    private Optional<Range> findMerge(List<FileSize> files) {
        return policy.findMerge(files, 0, files.size());
    }

    private static FileSize createFile(int rowCount) {
        return new FileSize(rowCount, rowCount, false);
    }

    @Test
    void choosesTheSameFilesFromTheDifferencesAsFromTheWholeTable(@TempDir Path directory) {
        Random random = new Random(1);
        TableDefinition table = new TableDefinition(
                TABLE_ID, "public", "t", List.of(new ColumnDefinition(0, "v", SqlType.BIGINT, false)), List.of(), 1);
        try (TableStorage storage = new TableStorage(
                new InMemoryObjectStore(), null, TableStorage.Options.createDefault(directory, 1 << 20))) {
            DatabaseState state = DatabaseState.createEmpty(storage, "database/");
            state = state.applyChanges(Workspace.begin(state)
                    .applySchemaChanges(List.of(new SchemaChange.CreateRelation(table)))
                    .toChanges());
            CompactionPolicy.Inspection inspection = null;
            int compactionCount = 0;
            for (int step = 0; step < 2000; step++) {
                TableSnapshot snapshot = state.getTable(TABLE_ID);
                List<Segment> expected = policy.chooseCompaction(
                        new CompactionPolicy.Inspection(snapshot, List.copyOf(snapshot.getSegments())), _ -> false);
                inspection = policy.inspectTable(snapshot, inspection);
                assertThat(policy.chooseCompaction(inspection, _ -> false)).isEqualTo(expected);
                if (!expected.isEmpty()) {
                    List<Long> firstRowIds = expected.stream()
                            .map(file -> file.data().getFirstRowId())
                            .toList();
                    assertThat(policy.confirmCompaction(state.getTable(TABLE_ID), firstRowIds))
                            .isEqualTo(expected);
                    assertThat(policy.chooseCompaction(inspection, expected::contains))
                            .noneMatch(expected::contains);
                }

                TransactionChanges.Builder changes =
                        TransactionChanges.newBuilder().setFormatVersion(FormatVersions.TRANSACTION_CHANGES);
                List<Segment> segments = state.getTable(TABLE_ID).getSegments();
                if (!expected.isEmpty() && random.nextBoolean()) {
                    compactionCount++;
                    removeFiles(expected, changes);
                } else if (!segments.isEmpty() && random.nextInt(5) == 0) {
                    removeFiles(List.of(segments.get(random.nextInt(segments.size()))), changes);
                } else {
                    changes.addWritesBuilder()
                            .setTableId(TABLE_ID)
                            .addFilesBuilder()
                            .getFileBuilder()
                            .setRowCount(random.nextInt(4) == 0 ? TARGET_ROW_COUNT : 1 + random.nextInt(1000));
                }
                state = state.applyChanges(changes.build());
            }
            assertThat(compactionCount).isGreaterThan(50);
        }
    }

    private static void removeFiles(List<Segment> files, TransactionChanges.Builder changes) {
        files.forEach(file -> changes.addWritesBuilder()
                .setTableId(TABLE_ID)
                .setDeletedRowIds(RowIdSet.createRange(
                                file.data().getFirstRowId(), file.data().getRowCount())
                        .encodeSet()));
        Rewrite.Builder rewrite = changes.addRewritesBuilder().setTableId(TABLE_ID);
        files.forEach(file -> rewrite.addInputsBuilder()
                .setFirstRowId(file.data().getFirstRowId())
                .setRowCount(file.data().getRowCount())
                .setObjectKey(((DataFile) file.data()).getObjectKey()));
    }
}
