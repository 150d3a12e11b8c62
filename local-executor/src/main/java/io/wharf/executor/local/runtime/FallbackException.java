package io.wharf.executor.local.runtime;

/** The local executor cannot run the query, or not cheaply. The general executor runs it instead. */
public final class FallbackException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean costLimit;

    public FallbackException(String reason) {
        this(reason, false);
    }

    private FallbackException(String reason, boolean costLimit) {
        super(reason, null, false, false);
        this.costLimit = costLimit;
    }

    /** Returns the exception for work that is too large, and would be again. */
    public static FallbackException createCostLimit(String reason) {
        return new FallbackException(reason, true);
    }

    public boolean isCostLimit() {
        return costLimit;
    }
}
