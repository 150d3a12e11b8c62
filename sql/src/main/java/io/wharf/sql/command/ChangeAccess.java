package io.wharf.sql.command;

import io.wharf.data.TableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changes of tables that a statement reads, and the positions that it moves in its commit. */
public record ChangeAccess(List<Scan> scans, List<Move> moves) {
    public static final ChangeAccess NONE = new ChangeAccess(List.of(), List.of());

    /** The {@link Scan#holderId} of a CHANGES clause. */
    public static final long NO_HOLDER = 0;

    /**
     * The difference of two committed versions of a table. A plan reads it as two tables without keys, which the statement's snapshot has
     * under the ids of {@code removedRows} and {@code addedRows}.
     *
     * @param holderId the relation whose position is the earlier version
     * @param tableId the table that stores the rows
     * @param start the table or partition at the earlier version, or null if there was none
     * @param removedRows null if no plan reads them
     */
    public record Scan(
            long holderId,
            long tableId,
            @Nullable PastTable start,
            long endVersion,
            @Nullable TableDefinition removedRows,
            TableDefinition addedRows) {}

    /** Where a position moves. */
    public enum Target {
        /** The end of the changes that the transaction reads from the position. */
        END_OF_CHANGES,
        /** The snapshot of the statement. */
        SNAPSHOT,
        PAST_VERSION,
        EMPTY_TABLE
    }

    /** {@code version} is that of {@link Target#PAST_VERSION}. */
    public record Move(long holderId, long tableId, Target target, long version) {
        public Move(long holderId, long tableId, Target target) {
            this(holderId, tableId, target, 0);
        }
    }
}
