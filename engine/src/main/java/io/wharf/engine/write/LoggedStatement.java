package io.wharf.engine.write;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.write.Workspace;

/** A statement that an open transaction has executed. */
public interface LoggedStatement {
    /**
     * Returns {@code before} with the changes of a run on it. It is error 40001 if a result that the client has seen would differ.
     *
     * @param catalogChanged whether other transactions have committed DDL, so that the statement may bind differently
     */
    Workspace catchUp(Workspace before, boolean catalogChanged);

    /** Drops the references to the snapshot of the last run, which keep its in-memory rows on the heap. */
    void releaseSnapshot();

    /** Treats the current result as sent. */
    void fixResult();

    /** Returns error 40001 for a statement whose sent result, which {@code description} names, does not repeat. */
    static WharfException createResultConflict(String description) {
        return new WharfException(SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
                .withHint(
                        ("Concurrent commits changed %s, which was already sent. Send the transaction as one statement or query string,"
                                        + " or fix its source first with a staging table or FOR VERSION AS OF.")
                                .formatted(description));
    }
}
