package io.wharf.executor.worker;

import io.wharf.common.WharfException;

/** The worker process of a query has ended. Another query may have caused that, so a rerun may succeed. */
public final class WorkerLostException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final WharfException error;

    WorkerLostException(WharfException error) {
        super(error);
        this.error = error;
    }

    /** Returns the error for the client of a query that does not run again. */
    public WharfException getError() {
        return error;
    }
}
