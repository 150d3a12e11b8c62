package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static io.wharf.table.TestDatabase.assertFails;
import static io.wharf.table.TestDatabase.createRows;
import static io.wharf.table.TestDatabase.deleteKeys;
import static io.wharf.table.TestDatabase.insertRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SchemaChange.AlterRelation;
import io.wharf.data.SchemaChange.CreateRelation;
import io.wharf.data.SchemaChange.CreateSchema;
import io.wharf.data.SchemaChange.DropRelation;
import io.wharf.data.SchemaChange.DropSchema;
import io.wharf.data.SchemaChange.TruncateTable;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.ChangeCheck;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SchemaChangeTest {
    private static final TableDefinition TABLE = TestDatabase.defineTable(TABLE_ID, "t", List.of(SqlType.BIGINT));
    private static final ColumnDefinition KEY = TABLE.columns().get(0);
    private static final ColumnDefinition VALUE = TABLE.columns().get(1);
    private static final ColumnDefinition ADDED = new ColumnDefinition(2, "note", SqlType.TEXT, true, "'none'", "none");
    private static final ViewDefinition VIEW = new ViewDefinition(
            9,
            "public",
            "w",
            TABLE.columns(),
            "SELECT * FROM t",
            List.of(new ViewDefinition.Dependency("t", TABLE_ID, List.of())));

    private TestDatabase database;

    @BeforeEach
    void createTableWithFileAndTail(@TempDir Path directory) {
        database = new TestDatabase(directory);
        database.createTable(TABLE);
        database.commitRows(LongStream.range(0, 50));
        database.commitRows(LongStream.range(50, 55));
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    private static AlterRelation alterTable(List<Integer> primaryKey, ColumnDefinition... columns) {
        return new AlterRelation(new TableDefinition(TABLE_ID, "public", "t", List.of(columns), primaryKey, 3));
    }

    private void commitSchemaChange(SchemaChange... changes) {
        database.commitWorkspace(database.beginSchemaChange(changes));
    }

    private void assertConflicts(Workspace workspace) {
        assertThat(database.head.checkChanges(workspace.toChanges())).isInstanceOf(ChangeCheck.Conflict.class);
        assertFails(SqlState.SERIALIZATION_FAILURE, () -> workspace.rebase(database.head));
    }

    @Test
    void addedAndDroppedColumnsApplyToFilesTailAndStagedRows() {
        Workspace workspace = insertRows(database.beginTransaction(), createRows(LongStream.of(60)))
                .applySchemaChanges(List.of(alterTable(List.of(1), ADDED, KEY)));
        workspace =
                insertRows(workspace, RowBatch.of(List.of(SqlType.TEXT, SqlType.BIGINT), List.of(List.of("new", 61L))));
        database.commitRows(LongStream.of(62));
        database.commitWorkspace(workspace);
        Collection<List<Object>> rows = database.scanTable(database.head).values();
        assertThat(rows)
                .hasSize(58)
                .contains(
                        List.of("none", 0L),
                        List.of("none", 54L),
                        List.of("none", 60L),
                        List.of("new", 61L),
                        List.of("none", 62L));

        DatabaseState restored = Checkpoint.readState(
                database.storage,
                TestDatabase.PREFIX,
                Checkpoint.write(database.head, null).getRoot());
        assertThat(database.scanTable(restored)).isEqualTo(database.scanTable(database.head));
        database.commitChanges(database.prepareFlush());
        assertThat(database.scanTable(database.head).values()).containsExactlyElementsOf(rows);
    }

    @Test
    void addedPrimaryKeyCoversExistingFilesAndTail() {
        commitSchemaChange(alterTable(List.of(1), KEY, VALUE));
        for (long value : new long[] {10, 540}) {
            RowBatch row = RowBatch.of(TABLE.getColumnTypes(), List.of(List.of(999L, value)));
            assertThat(assertFails(SqlState.UNIQUE_VIOLATION, () -> insertRows(database.beginTransaction(), row))
                            .getDetail())
                    .isEqualTo("Key (v)=(" + value + ") already exists.");
        }
    }

    @Test
    void addedPrimaryKeyIsCheckedAgainstConcurrentRows() {
        commitSchemaChange(alterTable(List.of(), KEY, VALUE));
        Workspace addKey = database.beginSchemaChange(alterTable(List.of(0), KEY, VALUE));
        database.commitRows(LongStream.of(100));
        Workspace rebased = addKey.rebase(database.head);
        database.commitRows(LongStream.of(7));
        WharfException error = assertFails(SqlState.UNIQUE_VIOLATION, () -> database.commitWorkspace(rebased));
        assertThat(error).hasMessage("could not create unique index \"t_pkey\"");
        assertThat(error.getDetail()).isEqualTo("Key (k0)=(7) is duplicated.");
        assertFails(SqlState.UNIQUE_VIOLATION, () -> database.beginSchemaChange(alterTable(List.of(0), KEY, VALUE)));
    }

    @Test
    void addedNotNullIsCheckedAgainstLiveRowsOnly() {
        AlterRelation setNotNull = alterTable(List.of(0), KEY, new ColumnDefinition(1, "v", SqlType.BIGINT, true));
        Workspace concurrent = database.beginSchemaChange(setNotNull);
        database.commitWorkspace(insertRows(
                database.beginTransaction(), RowBatch.of(TABLE.getColumnTypes(), List.of(Arrays.asList(70L, null)))));
        database.commitChanges(database.prepareFlush());
        assertThat(assertFails(SqlState.NOT_NULL_VIOLATION, () -> database.commitWorkspace(concurrent)))
                .hasMessage("column \"v\" of relation \"t\" contains null values");
        database.commitWorkspace(
                deleteKeys(database.beginTransaction(), LongStream.of(70)).applySchemaChanges(List.of(setNotNull)));
        assertFails(
                SqlState.NOT_NULL_VIOLATION,
                () -> commitSchemaChange(
                        alterTable(List.of(0), KEY, new ColumnDefinition(2, "n", SqlType.TEXT, true))));
    }

    @Test
    void jsonbCannotBeAKey() {
        assertFails(
                SqlState.FEATURE_NOT_SUPPORTED,
                () -> database.createTable(TestDatabase.defineTable(2, "u", List.of(SqlType.JSONB))));
    }

    @Test
    void columnWithRowsCanOnlyWiden() {
        assertFails(
                SqlState.FEATURE_NOT_SUPPORTED,
                () -> commitSchemaChange(
                        alterTable(List.of(0), KEY, new ColumnDefinition(1, "v", SqlType.TEXT, false))));
    }

    static List<SchemaChange> listTableChanges() {
        return List.of(
                new DropRelation(TABLE_ID), new TruncateTable(TABLE_ID), alterTable(List.of(0), KEY, VALUE, ADDED));
    }

    @ParameterizedTest
    @MethodSource("listTableChanges")
    void tableChangeAbortsConcurrentWritesRewritesAndDdl(SchemaChange change) {
        TransactionChanges flush = database.prepareFlush();
        Workspace write = insertRows(database.beginTransaction(), createRows(LongStream.of(99)));
        Workspace sameChange = database.beginSchemaChange(change);
        Workspace createView = database.beginSchemaChange(new CreateRelation(VIEW));
        commitSchemaChange(change);
        assertConflicts(write);
        assertConflicts(sameChange);
        assertConflicts(createView);
        assertFails(SqlState.SERIALIZATION_FAILURE, () -> database.commitChanges(flush));
    }

    @Test
    void truncateRemovesConcurrentRowsAndKeepsItsOwnLaterRows() {
        Workspace workspace = insertRows(database.beginTransaction(), createRows(LongStream.of(80)))
                .applySchemaChanges(List.of(new TruncateTable(TABLE_ID)));
        workspace = insertRows(workspace, createRows(LongStream.of(1, 81)));
        database.commitRows(LongStream.of(81));
        database.commitWorkspace(workspace);
        assertThat(database.scanTable(database.head).values()).containsExactly(List.of(1L, 10L), List.of(81L, 810L));
    }

    @Test
    void secondCreateOfOneNameConflicts() {
        Workspace late = database.beginSchemaChange(new CreateRelation(TestDatabase.defineTable(2, "u", List.of())));
        database.createTable(TestDatabase.defineTable(3, "u", List.of()));
        assertConflicts(late);
        assertFails(SqlState.DUPLICATE_TABLE, () -> database.createTable(TestDatabase.defineTable(4, "u", List.of())));
    }

    @Test
    void createInSchemaAndDropOfSchemaConflictInBothOrders() {
        commitSchemaChange(new CreateSchema("s"));
        Workspace create = database.beginSchemaChange(
                new CreateRelation(new TableDefinition(2, "s", "u", TABLE.columns(), List.of(), 2)));
        Workspace drop = database.beginSchemaChange(new DropSchema("s"));
        DatabaseState before = database.head;
        database.commitWorkspace(create);
        assertConflicts(drop);
        database.head = before;
        database.commitWorkspace(drop);
        assertConflicts(create);
    }

    @Test
    void newViewAbortsConcurrentDropAndAlter() {
        Workspace drop = database.beginSchemaChange(new DropRelation(TABLE_ID));
        Workspace alter = database.beginSchemaChange(alterTable(List.of(0), KEY));
        commitSchemaChange(new CreateRelation(VIEW));
        assertConflicts(drop);
        assertConflicts(alter);
        assertFails(SqlState.DEPENDENT_OBJECTS_STILL_EXIST, () -> commitSchemaChange(new DropRelation(TABLE_ID)));
        commitSchemaChange(new DropRelation(TABLE_ID), new DropRelation(VIEW.id()));
        assertThat(database.head.getCatalog().getRelations()).isEmpty();
        assertThat(database.head.getTailBytes()).isZero();
    }

    @Test
    void renamesSwapTwoTablesAtomically() {
        database.createTable(TestDatabase.defineTable(2, "u", List.of(SqlType.BIGINT)));
        commitSchemaChange(renameTable(TABLE_ID, "old"), renameTable(2, "t"), renameTable(TABLE_ID, "u"));
        assertThat(database.head.getCatalog().findRelation("public", "u").map(RelationDefinition::id))
                .contains(TABLE_ID);
        assertThat(database.head.getCatalog().findRelation("public", "old")).isEmpty();
        assertThat(database.scanTable(database.head)).hasSize(55);
    }

    private static AlterRelation renameTable(long tableId, String name) {
        return new AlterRelation(TestDatabase.defineTable(tableId, name, List.of(SqlType.BIGINT)));
    }

    @Test
    void recordedReadConflictsWithWriteButNotWithRewrite() {
        Workspace reader = database.beginSchemaChange(new CreateSchema("s")).recordRead(TABLE_ID);
        database.commitChanges(database.prepareFlush());
        assertThat(database.head.checkChanges(reader.toChanges())).isInstanceOf(ChangeCheck.Valid.class);
        database.commitRows(LongStream.of(90));
        assertConflicts(reader);
    }
}
