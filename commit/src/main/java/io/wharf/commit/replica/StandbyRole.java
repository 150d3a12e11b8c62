package io.wharf.commit.replica;

/** What a node would inherit from the owner of a database that it follows. */
public enum StandbyRole {
    NONE,
    /** Only the lease. An owner reads no key index. */
    OWNER,
    /** Also the owner's clients, because both are in one group. */
    OWNER_AND_WRITER
}
