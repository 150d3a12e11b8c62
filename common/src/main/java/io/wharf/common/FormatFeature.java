package io.wharf.common;

/** A stored format or message that the releases below its {@link ClusterFormat} version cannot read. */
public enum FormatFeature {
    PROJECTIONS(7, "a projection"),
    STREAMS(7, "a stream"),
    INCREMENTAL_VIEWS(7, "a target lag of a materialized view"),

    DELETE_RUNS(7, "storing deleted row ids outside checkpoints"),

    ROW_RETENTION(7, "a retention period of a table"),

    ROW_SLOTS(7, "row slots and paged key indexes"),

    MERGE_SHARES(7, "dividing a merge among nodes"),
    BACKUP_OBJECT_LISTS(7, "listing the objects of a backup outside its manifest"),

    PACKED_DESCRIPTORS(7, "packed descriptors in checkpoints"),

    SLOW_STATE(7, "the node state slow"),

    GROUP_MERGES(7, "merging the runs of a write on the nodes of its group"),

    SPARSE_PARTS(7, "sending the runs of a primary key to the parts of a write"),

    PART_LAYERS(7, "mask layers that the parts of a write upload"),

    PAGE_READS(7, "reading pages of several objects in one request"),

    POINT_RESERVATIONS(7, "reserving a table for each batch of point writes"),
    MEMBERSHIP_TIMES(7, "the start times of role memberships"),

    ROLE_LIMITS(7, "a limit of a role"),

    SUBSCRIPTION_REPORTS(7, "stopped subscriptions in the report of a node"),

    // Storage nodes do not read the catalog, and their shard map keeps a lower version until the upgrade is finalized.
    AUTOMATIC_PLACEMENT(2, "zones, and replacing silent storage nodes"),
    SILENT_NODE_REMOVAL(5, "replacing a silent storage node that is being removed"),
    JOIN_STAMPS(5, "recognizing a storage disk from a copy of the cluster"),
    VOTE_BATCHES(2, "a batch of storage votes");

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
