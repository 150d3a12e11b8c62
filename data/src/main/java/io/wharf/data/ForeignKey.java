package io.wharf.data;

import java.util.List;

/**
 * A FOREIGN KEY constraint of a table. The names of the enum constants are stored.
 *
 * @param parentColumnIds the columns of a unique key of the table {@code parentId}, one for each of {@code columnIds}
 * @param resetColumnIds the columns that ON DELETE SET NULL or SET DEFAULT names; empty for all of {@code columnIds}
 */
public record ForeignKey(
        String name,
        List<Integer> columnIds,
        long parentId,
        List<Integer> parentColumnIds,
        boolean matchesFull,
        Action onDelete,
        Action onUpdate,
        List<Integer> resetColumnIds,
        Deferral deferral,
        State state) {
    public enum Action {
        NO_ACTION,
        RESTRICT,
        CASCADE,
        SET_NULL,
        SET_DEFAULT;

        public String getSql() {
            return name().replace('_', ' ');
        }
    }

    public enum Deferral {
        NOT_DEFERRABLE,
        INITIALLY_IMMEDIATE,
        INITIALLY_DEFERRED
    }

    public enum State {
        VALID,
        NOT_VALID,
        NOT_ENFORCED
    }

    public boolean isEnforced() {
        return state != State.NOT_ENFORCED;
    }

    /** Returns whether both constraints accept the same rows of one table. */
    public boolean hasSameCondition(ForeignKey other) {
        return columnIds.equals(other.columnIds)
                && parentId == other.parentId
                && parentColumnIds.equals(other.parentColumnIds)
                && matchesFull == other.matchesFull;
    }

    public ForeignKey withName(String newName) {
        return new ForeignKey(
                newName,
                columnIds,
                parentId,
                parentColumnIds,
                matchesFull,
                onDelete,
                onUpdate,
                resetColumnIds,
                deferral,
                state);
    }

    public ForeignKey withParentId(long newParentId) {
        return new ForeignKey(
                name,
                columnIds,
                newParentId,
                parentColumnIds,
                matchesFull,
                onDelete,
                onUpdate,
                resetColumnIds,
                deferral,
                state);
    }

    public ForeignKey withAttributes(Deferral newDeferral, State newState) {
        return new ForeignKey(
                name,
                columnIds,
                parentId,
                parentColumnIds,
                matchesFull,
                onDelete,
                onUpdate,
                resetColumnIds,
                newDeferral,
                newState);
    }
}
