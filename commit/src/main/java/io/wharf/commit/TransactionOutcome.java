package io.wharf.commit;

/** What the log says about a transaction id. */
public enum TransactionOutcome {
    COMMITTED,
    /** The transaction was not applied and never will be. */
    NOT_COMMITTED,
    /** No owner can decide it yet, or the log entries that would show it have been trimmed. */
    UNKNOWN
}
