package io.wharf.engine.transaction;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.sql.command.Command.IsolationLevel;

/** The forms of SET TRANSACTION that a transaction in this state accepts. */
record ModeRules(IsolationLevel isolationLevel, boolean readOnly, boolean hasSnapshot, boolean hasSavepoint) {
    void checkChange(IsolationLevel newLevel, boolean newReadOnly) {
        if (hasSnapshot && newLevel != isolationLevel) {
            throw new WharfException(
                    SqlState.ACTIVE_SQL_TRANSACTION, "SET TRANSACTION ISOLATION LEVEL must be called before any query");
        }
        if (hasSavepoint && (newLevel != isolationLevel || (readOnly && !newReadOnly))) {
            throw new WharfException(
                    SqlState.ACTIVE_SQL_TRANSACTION,
                    newLevel != isolationLevel
                            ? "SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction"
                            : "cannot set transaction read-write mode inside a read-only transaction");
        }
        if (hasSnapshot && readOnly && !newReadOnly) {
            throw new WharfException(
                    SqlState.ACTIVE_SQL_TRANSACTION, "transaction read-write mode must be set before any query");
        }
    }

    void checkSnapshotImport() {
        if (hasSnapshot || hasSavepoint) {
            throw new WharfException(
                    SqlState.ACTIVE_SQL_TRANSACTION, "SET TRANSACTION SNAPSHOT must be called before any query");
        } else if (isolationLevel.compareTo(IsolationLevel.READ_COMMITTED) <= 0) {
            throw new WharfException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ");
        } else if (!readOnly) {
            throw WharfException.createUnsupported("SET TRANSACTION SNAPSHOT in a transaction that is not READ ONLY");
        }
    }
}
