package io.wharf.commit;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import java.util.List;

/** Commits that each add {@link #ROW_BYTES} of unflushed rows to a table without a key. */
public final class LargeCommits {
    public static final int ROW_BYTES = 1 << 20;

    private static final TableDefinition TABLE = new TableDefinition(
            1, "public", "notes", List.of(new ColumnDefinition(0, "body", SqlType.TEXT, false)), List.of(), 1);

    private LargeCommits() {}

    public static TransactionChanges createTable(DatabaseState state) {
        return Workspace.begin(state)
                .applySchemaChanges(List.of(new SchemaChange.CreateRelation(TABLE)))
                .toChanges();
    }

    /** The result may be applied any number of times. */
    public static TransactionChanges createInsert(DatabaseState state) {
        try (TableWriter writer =
                Workspace.begin(state).openWriter(TABLE.id(), TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            writer.appendRows(RowBatch.of(TABLE.getColumnTypes(), List.of(List.of("x".repeat(ROW_BYTES)))));
            return writer.finish().toChanges();
        }
    }
}
