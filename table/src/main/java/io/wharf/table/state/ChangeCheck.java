package io.wharf.table.state;

/** Whether a commit may be applied to a state. */
public sealed interface ChangeCheck {
    record Valid() implements ChangeCheck {}

    /** The commit conflicts with one that the state contains. */
    record Conflict(String reason) implements ChangeCheck {}

    /** Deciding would need I/O, so the writer must rebase on a state that is at least this new. */
    record Revalidate() implements ChangeCheck {}
}
