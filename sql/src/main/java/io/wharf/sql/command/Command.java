package io.wharf.sql.command;

import io.wharf.data.LockMode;
import io.wharf.data.RowSecurity;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.sql.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that is bound to a schema. It is immutable, and sessions may share it. */
public sealed interface Command
        permits AccessEdit,
                Command.Query,
                Command.LockingQuery,
                Command.CompoundWrite,
                Write,
                Command.ChangeSchema,
                Command.CreateTableAs,
                Command.CloneTable,
                Command.RewriteTable,
                Command.CopyFrom,
                Command.CopyTo,
                Command.Explain,
                Command.Execute,
                Command.DeclareCursor,
                Command.Utility {
    /** {@code columns} describes the outputs of {@code plan}, in order. */
    record Query(Plan plan, List<ResultColumn> columns) implements Command {}

    /**
     * SELECT FOR UPDATE. The outputs of {@code plan} are {@code columns}, and then a row address for each of {@code tables},
     * which is NULL where an outer join has no row. A self-join repeats its table.
     */
    record LockingQuery(Plan plan, List<ResultColumn> columns, List<TableDefinition> tables) implements Command {}

    /** DDL. It holds new relation ids, so it is bound anew for each execution. {@code notices} go to the client. */
    record ChangeSchema(String commandTag, List<SchemaChange> changes, List<String> notices) implements Command {}

    /** Applies {@code create}, then runs {@code insert} if it is present. */
    record CreateTableAs(ChangeSchema create, @Nullable Write insert) implements Command {}

    /**
     * CLONE or RESTORE. Unless {@code change} is empty, it leaves {@code targetId} without rows, and the target then gets those of
     * {@code sourceId}, which is a table's id or the scan id of a {@link PastTable}.
     *
     * @param rowSecurity that of the target, if {@code change} creates it or replaces its access list
     */
    record CloneTable(ChangeSchema change, long sourceId, long targetId, RowSecurity rowSecurity) implements Command {
        public static final String RESTORE_TAG = "RESTORE TABLE";
    }

    /** ALTER COLUMN TYPE. {@code change} empties and alters the table; {@code insert} reads the snapshot from before it. */
    record RewriteTable(ChangeSchema change, Write insert) implements Command {
        public static final String REFRESH_TAG = "REFRESH MATERIALIZED VIEW";
    }

    /**
     * COPY FROM STDIN, or from {@code bucket}. {@code insert} reads the input relation {@link #INPUT_NAME}, which has the decoded {@code columns},
     * and then a Boolean for each of {@code defaultIndexes} that is true where the file lacks that column.
     *
     * @param namedTable the table that the statement names. For a partition, {@code insert} has the partitioned table
     */
    record CopyFrom(
            TableDefinition namedTable,
            List<ResultColumn> columns,
            CopyOptions options,
            Write insert,
            @Nullable BucketOptions bucket,
            List<Integer> defaultIndexes)
            implements Command {
        public static final String INPUT_NAME = "copy_input";
    }

    record CopyTo(
            Query query, CopyOptions options, @Nullable BucketOptions bucket) implements Command {}

    /**
     * A statement with writes in WITH. Its steps are writes and queries that all read one snapshot, and the last yields its result.
     * Later steps read the rows of a step as the input relation with its name.
     */
    record CompoundWrite(List<Step> steps) implements Command {
        public record Step(String name, Command command) {
            public Plan getPlan() {
                return command instanceof Write write ? write.changes() : ((Query) command).plan();
            }
        }

        public Command getMainCommand() {
            return steps.getLast().command();
        }
    }

    record Explain(Command command, boolean analyze, boolean asJson) implements Command {}

    /**
     * EXECUTE. {@code arguments} yields one row, in which quoted literals are text; the caller casts each value to its
     * parameter's type.
     */
    record Execute(String name, Query arguments) implements Command {}

    record DeclareCursor(String name, Query query, boolean withHold) implements Command {}

    /** A statement that needs no schema. The parser produces it directly. */
    non-sealed interface Utility extends Command {}

    enum IsolationLevel {
        READ_UNCOMMITTED,
        READ_COMMITTED,
        REPEATABLE_READ,
        SERIALIZABLE
    }

    /** A null field leaves that characteristic as it is. */
    record TransactionMode(
            @Nullable IsolationLevel isolationLevel,
            @Nullable Boolean readOnly) {}

    record Begin(String commandTag, TransactionMode mode) implements Utility {}

    record Commit() implements Utility {}

    record Rollback() implements Utility {}

    /** If {@code sessionDefault}, this is SET SESSION CHARACTERISTICS. */
    record SetTransaction(TransactionMode mode, boolean sessionDefault) implements Utility {}

    record Savepoint(String name) implements Utility {}

    record ReleaseSavepoint(String name) implements Utility {}

    record RollbackToSavepoint(String name) implements Utility {}

    /** SET, or with empty {@code values} a return to the default. {@code name} is in lower case. */
    record SetSetting(String name, List<String> values, boolean transactionLocal) implements Utility {}

    /** RESET ALL if {@code name} is null. */
    record ResetSetting(@Nullable String name) implements Utility {}

    /** SHOW ALL if {@code name} is null. */
    record ShowSetting(@Nullable String name) implements Utility {}

    record DiscardAll() implements Utility {}

    /** ALTER TABLE ... ENABLE ICEBERG or DISABLE ICEBERG. */
    record SetIcebergPublication(List<String> tableName, boolean enabled) implements Utility {}

    /** A statement about objects that no session can have, such as UNLISTEN. */
    record NoOperation(String commandTag) implements Utility {}

    /** {@code names} is empty for ALL. Each is the list of its dot-separated parts. */
    record SetConstraints(List<List<String>> names, boolean deferred) implements Utility {}

    /** SET TRANSACTION SNAPSHOT. */
    record ImportSnapshot(String snapshotId) implements Utility {}

    /** A relation's name is the list of its dot-separated parts. */
    record LockTables(List<List<String>> relationNames, LockMode mode, boolean waits) implements Utility {}

    /** PREPARE. {@code sql} is the text of one query or write. */
    record Prepare(String name, List<SqlType> parameterTypes, String sql) implements Utility {}

    /** FETCH, or MOVE if {@code move}, always forward. {@code rowCount} is {@link Long#MAX_VALUE} for ALL. */
    record Fetch(String cursorName, long rowCount, boolean move) implements Utility {}

    /** CLOSE ALL if {@code name} is null. */
    record CloseCursor(@Nullable String name) implements Utility {}

    /** DEALLOCATE ALL if {@code name} is null. */
    record Deallocate(@Nullable String name) implements Utility {}

    /** {@code ownerName} may be {@link AccessEdit#CURRENT_USER}. */
    record CreateDatabase(String name, String ownerName) implements Utility {}

    record DropDatabase(String name, boolean ifExists) implements Utility {}

    record SetOwnerGroup(String databaseName, String groupName) implements Utility {}

    /** {@code intervalText} is null for the default. */
    record SetHistoryRetention(
            String databaseName, @Nullable String intervalText) implements Utility {}

    /** VACUUM or ANALYZE. Background maintenance makes them unnecessary, unless {@code full} asks to erase deleted values. */
    record Housekeeping(String commandTag, boolean full, List<String> targetQueries) implements Utility {}

    /** {@code nameParts} is empty for the current database. */
    record Reindex(Target target, List<String> nameParts) implements Utility {
        public enum Target {
            INDEX,
            TABLE,
            SCHEMA,
            DATABASE
        }
    }
}
