package io.wharf.catalog;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.wharf.common.ClusterFormat;
import java.util.Map;
import java.util.Objects;

/**
 * The object that a node rewrites to renew all its leases at once.
 *
 * @param sequence rises with each write, so that the content always changes
 * @param writtenAtEpochMillis the node's wall clock, for status displays only
 * @param commitRequestBytes the size of all commit requests that the process has received as an owner
 * @param ownedVersions the last durable version of each database that the node accepts writes for, by database id
 * @param supportedFormatVersion the highest cluster format version that the node's release supports
 * @param responseDelayNanos how long the node's RPC threads have recently taken to start a task
 * @param ownedLoads the commit load of each owned database that has one, by database id
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record Heartbeat(
        long incarnation,
        long sequence,
        long writtenAtEpochMillis,
        long processId,
        long commitRequestBytes,
        Map<String, Long> ownedVersions,
        int supportedFormatVersion,
        long responseDelayNanos,
        Map<String, Long> ownedLoads,
        NodeCondition condition) {
    public Heartbeat {
        supportedFormatVersion = Math.max(supportedFormatVersion, ClusterFormat.INITIAL_VERSION);
        ownedLoads = Objects.requireNonNullElse(ownedLoads, Map.of());
        condition = Objects.requireNonNullElse(condition, NodeCondition.UNKNOWN);
    }
}
