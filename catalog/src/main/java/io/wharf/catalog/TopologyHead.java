package io.wharf.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.wharf.common.ClusterFormat;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link Topology}: its differences from a base, which is an earlier topology in an immutable object. A
 * topology that was stored whole is a head without a base, in which the later components are absent.
 *
 * @param nodes the nodes that are not in the base or differ from it
 * @param databases the databases that are not in the base or differ from it
 * @param baseKey the key of the base, or null if the base is empty
 * @param clusterFormatVersion absent at {@link ClusterFormat#INITIAL_VERSION}, whose releases refuse unknown fields
 */
record TopologyHead(
        long revision,
        SortedMap<String, NodeRecord> nodes,
        SortedMap<String, DatabaseRecord> databases,
        long maxRemovedIncarnation,
        @Nullable String baseKey,
        @Nullable List<String> removedNodeIds,
        @Nullable List<String> removedDatabaseIds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer clusterFormatVersion)
        implements JsonObjects.Versioned {

    static TopologyHead computeDifference(Topology topology, @Nullable String baseKey, Topology base) {
        return new TopologyHead(
                topology.revision(),
                findChangedRecords(base.nodes(), topology.nodes()),
                findChangedRecords(base.databases(), topology.databases()),
                topology.maxRemovedIncarnation(),
                baseKey,
                List.copyOf(
                        Sets.difference(base.nodes().keySet(), topology.nodes().keySet())),
                List.copyOf(Sets.difference(
                        base.databases().keySet(), topology.databases().keySet())),
                topology.formatVersion() == ClusterFormat.INITIAL_VERSION ? null : topology.formatVersion());
    }

    @Override
    public int getFormatVersion() {
        return Objects.requireNonNullElse(clusterFormatVersion, ClusterFormat.INITIAL_VERSION);
    }

    Topology applyToBase(Topology base) {
        return new Topology(
                revision,
                mergeRecords(base.nodes(), nodes, removedNodeIds),
                mergeRecords(base.databases(), databases, removedDatabaseIds),
                maxRemovedIncarnation,
                getFormatVersion());
    }

    int countDifferences() {
        return nodes.size()
                + databases.size()
                + (removedNodeIds == null ? 0 : removedNodeIds.size())
                + (removedDatabaseIds == null ? 0 : removedDatabaseIds.size());
    }

    private static <T> SortedMap<String, T> findChangedRecords(
            SortedMap<String, T> base, SortedMap<String, T> records) {
        return new TreeMap<>(
                Maps.filterEntries(records, entry -> !entry.getValue().equals(base.get(entry.getKey()))));
    }

    private static <T> SortedMap<String, T> mergeRecords(
            SortedMap<String, T> base, SortedMap<String, T> changed, @Nullable List<String> removedIds) {
        SortedMap<String, T> records = new TreeMap<>(base);
        records.putAll(changed);
        if (removedIds != null) {
            removedIds.forEach(records.keySet()::remove);
        }
        return records;
    }
}
