package io.wharf.sql.command;

import io.wharf.data.TableDefinition;
import io.wharf.sql.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * INSERT, UPDATE, DELETE or MERGE as a query that yields one row for each affected row. An update deletes the old row
 * version and inserts a new one.
 *
 * @param changes its outputs are, in order: the address of the row to delete (bigint, NULL for none); whether to insert
 *     a row (boolean); the new row, with exactly the table's column types; the {@code returning} columns
 * @param returning empty if there is no RETURNING clause
 * @param keys null if a change may move a row to another primary key
 * @param replacesKeys whether a change that inserts a key which the table has also deletes the row with that key
 * @param arbiterNames the unique indexes to whose keys {@code repeatPolicy} applies. Empty stands for the primary key
 * @param inheritedColumnIndexes in these columns of a new row that replaces a deleted one, NULL stands for the value of that row
 * @param keepsUniqueKeys whether it updates rows, and replaces each row that it deletes by one with the same keys in all unique indexes
 */
public record Write(
        Kind kind,
        TableDefinition table,
        Plan changes,
        RepeatPolicy repeatPolicy,
        List<ResultColumn> returning,
        @Nullable WriteKeys keys,
        boolean replacesKeys,
        List<String> arbiterNames,
        List<Integer> inheritedColumnIndexes,
        boolean keepsUniqueKeys)
        implements Command {
    public static final int DELETED_ADDRESS_INDEX = 0;
    public static final int INSERTS_ROW_INDEX = 1;
    public static final int FIRST_COLUMN_INDEX = 2;

    public Write withChanges(Plan newChanges) {
        return new Write(
                kind,
                table,
                newChanges,
                repeatPolicy,
                returning,
                keys,
                replacesKeys,
                arbiterNames,
                inheritedColumnIndexes,
                keepsUniqueKeys);
    }

    /** Returns this write without {@code replacesKeys}, so that the writer checks each new key. */
    public Write withKeyChecks() {
        return new Write(
                kind,
                table,
                changes,
                repeatPolicy,
                returning,
                keys,
                false,
                arbiterNames,
                inheritedColumnIndexes,
                false);
    }

    public enum Kind {
        INSERT,
        UPDATE,
        DELETE,
        MERGE
    }

    /** What happens when {@code changes} names one row address, or one new primary key, twice. */
    public enum RepeatPolicy {
        /** Plain INSERT, and MERGE: a repeated address is error 21000, and a repeated key is error 23505. */
        FAIL,
        /**
         * ON CONFLICT DO UPDATE: both are error 21000. A change that inserts no row has failed WHERE. It deletes nothing, but
         * is that error too if an earlier change has deleted its address.
         */
        FAIL_AS_CARDINALITY_VIOLATION,
        /** UPDATE FROM and DELETE USING: a change with a repeated address is skipped. */
        SKIP_REPEATED_ADDRESS,
        /** ON CONFLICT DO NOTHING: a change with a repeated key is skipped. */
        SKIP_REPEATED_KEY
    }
}
