package io.wharf.data;

import java.util.List;
import java.util.Optional;

/** What distinguishes a table from an ordinary one. */
public sealed interface TableVariant permits Materialization, TableVariant.PartitionKey, TableVariant.Partition {
    /** Marks a partitioned table, which stores the rows of all its partitions. */
    record PartitionKey(int columnId, boolean isRange) implements TableVariant {}

    /**
     * Marks a partition, which is a name for some rows of the table {@code parentId}, and stores none.
     *
     * @param values in text format: those of a list, or the limits of a range, in which an absent one is infinite. The default partition has none
     */
    record Partition(long parentId, List<Optional<String>> values) implements TableVariant {}
}
