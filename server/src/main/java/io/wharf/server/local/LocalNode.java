package io.wharf.server.local;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One node of a local cluster. {@code sqlPort} is null for a storage node and the witness. */
public record LocalNode(
        String id,
        String role,
        String group,
        String host,
        @Nullable Integer sqlPort,
        int rpcPort,
        int httpPort) {
    static final String STORAGE_ROLE = "storage";
    static final String WITNESS_ROLE = "witness";
    static final String COMPUTE_ROLE = "compute";
    public static final String SUBSTITUTE_SUFFIX = "_substitute";
    static final String LOOPBACK_HOST = "127.0.0.1";

    @JsonIgnore
    public boolean isStorage() {
        return role.equals(STORAGE_ROLE);
    }

    @JsonIgnore
    public boolean isWitness() {
        return role.equals(WITNESS_ROLE);
    }

    @JsonIgnore
    public boolean isCompute() {
        return role.equals(COMPUTE_ROLE);
    }

    /** Returns the number after the last hyphen of the id. */
    int parseIndex() {
        return Integer.parseInt(id.substring(id.lastIndexOf('-') + 1).replace(SUBSTITUTE_SUFFIX, ""));
    }

    String formatRpcAddress() {
        return host + ":" + rpcPort;
    }

    List<Integer> listPorts() {
        return sqlPort == null ? List.of(rpcPort, httpPort) : List.of(sqlPort, rpcPort, httpPort);
    }
}
