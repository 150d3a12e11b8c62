package io.wharf.catalog;

/** The identity of a compute node and its endpoints. */
public record NodeAddress(String nodeId, String groupName, String host, int rpcPort, int sqlPort) {}
