package io.wharf.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Strings;

/**
 * The identity of a compute node and its endpoints.
 *
 * @param zone the node's failure domain; empty if it has none, and then absent from the stored record
 */
public record NodeAddress(
        String nodeId,
        String groupName,
        String host,
        int rpcPort,
        int sqlPort,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) String zone) {
    public NodeAddress {
        zone = Strings.nullToEmpty(zone);
    }

    public NodeAddress(String nodeId, String groupName, String host, int rpcPort, int sqlPort) {
        this(nodeId, groupName, host, rpcPort, sqlPort, "");
    }

    public NodeAddress withRpcPort(int newRpcPort) {
        return new NodeAddress(nodeId, groupName, host, newRpcPort, sqlPort, zone);
    }

    public NodeAddress withZone(String newZone) {
        return new NodeAddress(nodeId, groupName, host, rpcPort, sqlPort, newZone);
    }

    /** Returns false if either node has no zone. */
    public boolean sharesZoneWith(NodeAddress other) {
        return !zone.isEmpty() && zone.equals(other.zone);
    }
}
