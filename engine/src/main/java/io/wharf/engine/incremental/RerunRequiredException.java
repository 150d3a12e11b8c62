package io.wharf.engine.incremental;

/** The effect of concurrent changes on a statement cannot be limited to some keys. The message completes "The statement ...". */
public final class RerunRequiredException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public RerunRequiredException(String reason) {
        super(reason, null, false, false);
    }
}
