package io.wharf.executor.distributed;

/** Another node of this node's group, with the address of its RPC server. */
public record ScanPeer(String nodeId, String host, int port) {}
