package io.wharf.cluster.scale;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.wharf.commit.Database;
import io.wharf.table.ColumnLists;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.index.IndexLayout;
import io.wharf.table.index.IndexRun;
import io.wharf.table.index.StoredIndex;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.state.ProjectionWrites;
import io.wharf.table.proto.IndexEdit;
import io.wharf.table.proto.IndexPart;
import io.wharf.table.proto.IndexRecord;
import io.wharf.table.proto.IndexRunRecord;
import io.wharf.table.proto.PartPages;
import io.wharf.table.proto.ProjectionDelta;
import io.wharf.table.proto.ProjectionMergeStep;
import io.wharf.table.proto.ProjectionPart;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.SegmentSetEncoding;
import io.wharf.table.state.TableState;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/**
 * The parts that {@link SyntheticFiles} have in a B-tree and two projections, as one merged run each. They do not exist either. Their keys
 * and times precede those of all real rows.
 */
final class SyntheticRuns {
    private static final String MEASURES = "measures = 'count(*), sum(price), max(weight)'";

    static final List<String> CREATE_INDEXES_SQL = List.of(
            "CREATE INDEX by_code ON shipments (code)",
            "CREATE INDEX by_customer ON shipments USING projection (customer_id, created_at) WITH (groups = 'status', "
                    + MEASURES + ")",
            "CREATE INDEX by_time ON shipments USING projection (created_at) WITH (groups = 'carrier_id', " + MEASURES
                    + ")");

    private static final long RUN_ID = 1;

    /** The run that each write adds to a projection, and that the next step consumes. */
    private static final long DELTA_RUN_ID = 2;

    /** A part of a B-tree has 16 MiB, at 13 bytes an entry, so each file adds about one. A merge of projections writes parts of 2 to 16 files. */
    private static final int FILES_PER_PROJECTION_PART = 8;

    private static final int PROJECTION_PART_ENTRY_COUNT =
            (int) SyntheticFiles.ROWS_PER_FILE * FILES_PER_PROJECTION_PART;

    private static final int SECTION_COUNT = 32;
    private static final int KEY_BOUNDS_BYTES = 40;

    private SyntheticRuns() {}

    /** Declares that the runs have the files of {@code write}, whose ids end at {@code endRowId}. */
    static void describeWrite(TableState table, TableWrite.Builder write, String keyPrefix, long endRowId) {
        IndexLayout index = getIndex(table).layout();
        IndexRecord.Builder content = write.addSourceIndexesBuilder()
                .setLayoutId(index.getId())
                .setEvaluatorVersion(index.getEvaluatorVersion())
                .addAllCoveredIdBounds(List.of(table.getCounters().nextBulkId(), endRowId));
        if (findRun(table).isEmpty()) {
            content.addRunsBuilder().setId(RUN_ID).addParts(describeIndexPart(keyPrefix, -1));
        }
        List<ProjectionLayout> layouts = table.getProjections().listLayouts();
        ProjectionDelta.Builder delta = write.getProjectionDeltaBuilder()
                .addAllColumnIds(
                        ColumnLists.listColumnIds(ProjectionWrites.listInputColumns(table.getDefinition(), layouts)))
                .setUploadedAddedRowCount(write.getFilesList().stream()
                        .mapToLong(file -> file.getFile().getRowCount()
                                - SegmentSetEncoding.countPositions(
                                        file.getDeletedPositions(), file.getMaskLayersList()))
                        .sum());
        layouts.forEach(layout -> delta.addUploadsBuilder()
                .setLayoutId(layout.getId())
                .addRunsBuilder()
                .setId(DELTA_RUN_ID)
                .addParts(describeProjectionPart(keyPrefix, 0)));
    }

    /** Appends the parts of the files from {@code firstIndex} to {@code endIndex - 1}, as merge steps. */
    static void commitParts(Database database, TableState table, String keyPrefix, long firstIndex, long endIndex) {
        TransactionChanges.Builder changes =
                TransactionChanges.newBuilder().setFormatVersion(FormatVersions.LATEST_TRANSACTION_CHANGES);
        long tableId = table.getDefinition().id();
        IndexRunRecord.Builder run = changes.addIndexEditsBuilder()
                .setTableId(tableId)
                .addMergeInputs(IndexEdit.MergeInput.newBuilder().setRunId(RUN_ID))
                .getAdditionsBuilder()
                .setLayoutId(getIndex(table).layout().getId())
                .addRunsBuilder()
                .setId(RUN_ID)
                .setFirstPartNumber(
                        findRun(table).map(IndexRun::getEndPartNumber).orElse(1));
        LongStream.range(firstIndex, endIndex).forEach(index -> run.addParts(describeIndexPart(keyPrefix, index)));
        for (ProjectionLayout layout : table.getProjections().listLayouts()) {
            ProjectionMergeStep.Builder step = changes.addProjectionEditsBuilder()
                    .setTableId(tableId)
                    .setLayoutId(layout.getId())
                    .getMergeStepBuilder()
                    .setOutputId(RUN_ID)
                    .addInputs(ProjectionMergeStep.Input.newBuilder()
                            .setId(DELTA_RUN_ID)
                            .setEntryCount(PROJECTION_PART_ENTRY_COUNT)
                            .setMovedEntryCount(PROJECTION_PART_ENTRY_COUNT));
            for (long index = firstIndex; index < endIndex; index += FILES_PER_PROJECTION_PART) {
                step.addOutputParts(describeProjectionPart(keyPrefix, index));
            }
        }
        database.commitMaintenance(changes.build());
    }

    private static StoredIndex getIndex(TableState table) {
        return table.getIndexes().indexes().getLast();
    }

    private static Optional<IndexRun> findRun(TableState table) {
        return getIndex(table).runs().stream()
                .filter(run -> run.getId() == RUN_ID)
                .findFirst();
    }

    private static IndexPart describeIndexPart(String keyPrefix, long fileIndex) {
        Random random = ThreadLocalRandom.current();
        long firstNumber = (fileIndex + 1) * SyntheticFiles.ROWS_PER_FILE;
        long sectionSpan = SyntheticFiles.ROWS_PER_FILE / SECTION_COUNT;
        ByteWriter root = new ByteWriter(512);
        for (int section = 0; section < SECTION_COUNT; section++) {
            root.writeSizedBytes(formatKey(firstNumber + section * sectionSpan + random.nextInt(1000)));
            root.writeVarint(2000 + random.nextInt(100));
        }
        return IndexPart.newBuilder()
                .setObject(SyntheticFiles.describeObject(keyPrefix + UUID.randomUUID() + ".index"))
                .setEntryCount(SyntheticFiles.ROWS_PER_FILE * 9 / 10 - random.nextInt(1000))
                .setFirstKey(formatKey(firstNumber))
                .setLastKey(formatKey(firstNumber + SyntheticFiles.ROWS_PER_FILE - 1))
                .setLastRowId(random.nextLong(1L << 41))
                .setDirectoryBytes(1)
                .setPages(
                        PartPages.newBuilder().setChecksumSeed(random.nextInt()).setRoot(root.finishBytes()))
                .build();
    }

    private static ByteString formatKey(long number) {
        return ByteString.copyFromUtf8("\0" + Strings.padStart(Long.toString(number), 14, '0'));
    }

    private static ProjectionPart describeProjectionPart(String keyPrefix, long fileIndex) {
        Random random = ThreadLocalRandom.current();
        return ProjectionPart.newBuilder()
                .setObject(SyntheticFiles.describeObject(keyPrefix + UUID.randomUUID() + ".projection"))
                .setEntryCount(PROJECTION_PART_ENTRY_COUNT)
                .setFormatVersion(1)
                .setChecksumSeed(random.nextInt())
                .setRootOffset(random.nextInt(1 << 27))
                .setRootLength(random.nextInt(1 << 12))
                .setKeyBounds(ByteString.copyFrom(new byte[KEY_BOUNDS_BYTES]))
                .setMinTime(SyntheticFiles.computeMicros(fileIndex * SyntheticFiles.ROWS_PER_FILE))
                .setMaxTime(SyntheticFiles.computeMicros(
                        (fileIndex + FILES_PER_PROJECTION_PART) * SyntheticFiles.ROWS_PER_FILE))
                .build();
    }
}
