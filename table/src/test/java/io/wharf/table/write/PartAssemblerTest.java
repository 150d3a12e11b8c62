package io.wharf.table.write;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static io.wharf.table.TestDatabase.createRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.TestDatabase;
import io.wharf.table.proto.WrittenPart;
import io.wharf.table.state.TableSubsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartAssemblerTest {
    @Test
    void chunkWithLargeValuesBecomesSeveralFiles(@TempDir Path directory) throws InvalidProtocolBufferException {
        try (TestDatabase database = new TestDatabase(directory)) {
            TableDefinition narrow = TestDatabase.defineTable(TABLE_ID, "t", List.of(SqlType.BIGINT));
            database.createTable(narrow);
            for (int firstKey = 0; firstKey < 120; firstKey += 30) {
                database.commitRows(LongStream.range(firstKey, firstKey + 30));
            }
            database.commitWorkspace(TestDatabase.deleteKeys(database.beginTransaction(), LongStream.of(5, 100)));
            List<ColumnDefinition> columns = new ArrayList<>(narrow.columns());
            columns.add(new ColumnDefinition(2, "terms", SqlType.TEXT, false).withMissingValueText("x".repeat(50_000)));
            TableDefinition table = new TableDefinition(TABLE_ID, "public", "t", columns, List.of(0), 3);
            database.commitWorkspace(
                    database.beginTransaction().applySchemaChanges(List.of(new SchemaChange.AlterRelation(table))));

            PartAssembler assembler = new PartAssembler(database.beginTransaction(), TABLE_ID);
            List<Segment> segments = database.head.getTable(TABLE_ID).getSegments();
            assembler.storeMemoryRows(table, segments);
            DatabaseSnapshot copy =
                    TableSubsets.decodeSnapshot(database.storage, List.of(assembler.encodeSubset(table, segments)));

            assertThat(copy.getTable(TABLE_ID).getSegments()).hasSizeGreaterThan(segments.size());
            assertThat(database.scanTable(copy)).hasSize(118).isEqualTo(database.scanTable(database.head));
        }
    }

    @Test
    void takesTheLayerOfAPartUnlessAnotherHasDeletedRowsOfItsFile(@TempDir Path directory)
            throws InvalidProtocolBufferException {
        try (TestDatabase database = new TestDatabase(directory)) {
            TableDefinition table = TestDatabase.defineTable(TABLE_ID, "t", List.of(SqlType.BIGINT));
            database.createTable(table);
            database.commitRows(LongStream.range(0, 100));
            PartAssembler assembler = new PartAssembler(database.beginTransaction(), TABLE_ID);
            ByteString target = assembler.encodeTarget(
                    table, database.head.getTable(TABLE_ID).getSegments());
            ByteString firstPart = deletePositions(database, target, 0, 5);
            long pageCount = database.storage.getStoredSetCache().getReadPageCount();

            assertThat(assembler.addPart(0, firstPart)).isTrue();
            assertThat(WrittenPart.parseFrom(firstPart).getDeletedAddresses()).isEmpty();
            assertThat(database.storage.getStoredSetCache().getReadPageCount()).isEqualTo(pageCount);
            assertThat(assembler.addPart(1, deletePositions(database, target, 5, 9)))
                    .isTrue();
            assertThat(assembler.addPart(2, deletePositions(database, target, 4, 5)))
                    .isFalse();
            assertThat(assembler.addPart(3, deletePositions(database, target, 8, 12)))
                    .isFalse();
        }
    }

    private static ByteString deletePositions(TestDatabase database, ByteString target, int start, int end)
            throws InvalidProtocolBufferException {
        try (TableWriter writer = PartTargets.decodeTarget(database.storage, target)
                .workspace()
                .openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            LongStream.range(start, end).forEach(position -> writer.deleteRow(RowIdSpace.BULK.firstId + position));
            return writer.finishPart();
        }
    }

    @Test
    void partsUploadUnderCoordinatorsLease(@TempDir Path directory) throws InvalidProtocolBufferException {
        try (TestDatabase database = new TestDatabase(directory)) {
            TableDefinition table = TestDatabase.defineTable(TABLE_ID, "t", List.of(SqlType.BIGINT));
            database.createTable(table);
            database.commitRows(LongStream.range(0, 100));
            PartAssembler assembler = new PartAssembler(database.beginTransaction(), TABLE_ID);
            ByteString target = assembler.encodeTarget(
                    table, database.head.getTable(TABLE_ID).getSegments());
            for (int partIndex = 0; partIndex < 2; partIndex++) {
                try (TableWriter writer = PartTargets.decodeTarget(database.storage, target)
                        .workspace()
                        .openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
                    writer.deleteRows(new long[] {RowIdSpace.BULK.firstId + partIndex}, 1);
                    writer.appendRows(createRows(LongStream.of(200 + partIndex)));
                    assertThat(assembler.addPart(partIndex, writer.finishPart()))
                            .isTrue();
                }
            }
            assembler.stageFiles();
            String leasePrefix = TestDatabase.PREFIX + "data/%020d-".formatted(database.head.getVersion());

            assertThat(Changes.listObjects(database.commitWorkspace(
                            assembler.finishWrite(new MergeTasks(database.head.getUploadScope(), table)))))
                    .hasSize(2)
                    .allMatch(object -> object.getKey().startsWith(leasePrefix));
            assertThat(database.scanTable(database.head).values())
                    .extracting(List::getFirst)
                    .hasSize(100)
                    .contains(200L, 201L)
                    .doesNotContain(0L, 1L);
        }
    }
}
