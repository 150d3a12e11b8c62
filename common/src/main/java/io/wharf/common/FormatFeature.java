package io.wharf.common;

/** A stored format or message that the releases below its {@link ClusterFormat} version cannot read. */
public enum FormatFeature {
    PROJECTIONS(7, "a projection"),

    DELETE_RUNS(7, "storing deleted row ids outside checkpoints"),

    ROW_SLOTS(7, "row slots and paged key indexes"),

    PAGE_READS(7, "reading pages of several objects in one request"),

    STORED_INDEXES(2, "a stored index"),
    EVALUATOR_VERSIONS(6, "an index entry that an earlier release computes differently"),
    LOCKS(2, "a lock or an exported snapshot"),
    FOREIGN_KEYS(3, "a foreign key"),
    USER_OBJECTS(3, "an enum, domain, function, generated column, materialized view or partitioned table"),
    LOCK_FENCE(3, "an advisory lock or LOCK TABLE"),
    SEQUENCES(2, "a change of a sequence"),
    OBJECT_COMMENTS(2, "a comment on a schema, an index or a constraint"),
    SESSION_DEFAULTS(2, "a parameter default of a role or database"),
    NON_ASCII_INTERNAL_CHARS(2, "storing a non-ASCII \"char\""),
    NULL_IN_DOMAIN(6, "storing a NULL in a column of a NOT NULL domain"),
    ROW_SECURITY(3, "row security, a privilege on columns or a view option"),
    LARGE_NUMERICS(3, "a numeric with more than 18 integer digits and no declared precision"),
    ENCODED_TYPES(3, "a column of a network address or range type"),
    PARTIAL_ROWS(3, "a partial row"),
    BASE_FENCE(4, "fencing the bases of partial rows"),
    CONSOLE_PORTS(3, "the port of a console in a node report"),
    SUBSCRIPTIONS(3, "a subscription"),
    ICEBERG_TABLES(3, "publishing a table for Iceberg readers"),
    ICEBERG_REVISIONS(5, "counting the changes of a table's Iceberg setting"),

    AUTOMATIC_PLACEMENT(2, "zones, and replacing silent storage nodes"),
    SILENT_NODE_REMOVAL(5, "replacing a silent storage node that is being removed"),
    JOIN_STAMPS(5, "recognizing a storage disk from a copy of the cluster"),
    VOTE_BATCHES(2, "a batch of storage votes"),
    DRAINING_STATE(3, "the node state draining"),
    QUERY_REPLAY(4, "replaying a group's queries on a starting node"),

    COMPUTE_PLACEMENT(3, "the zone of a compute node, and placing databases by load"),

    DATA_BUCKET(2, "storing table data in a bucket beside storage nodes");

    private final int formatVersion;
    private final String description;

    FormatFeature(int formatVersion, String description) {
        this.formatVersion = formatVersion;
        this.description = description;
    }

    /** Returns the lowest cluster format version that allows the feature. */
    public int getFormatVersion() {
        return formatVersion;
    }

    String getDescription() {
        return description;
    }
}
