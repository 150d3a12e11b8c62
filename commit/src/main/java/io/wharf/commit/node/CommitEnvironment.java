package io.wharf.commit.node;

import com.google.common.base.Ticker;
import io.wharf.common.ClusterFormat;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.store.ObjectStore;
import io.wharf.table.TableStorage;
import java.time.InstantSource;

/**
 * Everything outside itself that a node's commit service uses.
 *
 * @param ticker the monotonic clock that times silences, head confirmations and reservations
 */
public record CommitEnvironment(
        ObjectStore store,
        TableStorage tableStorage,
        RpcTransport transport,
        CommitOptions options,
        Ticker ticker,
        ClusterClock clock,
        PeerInterceptor interceptor) {
    public static CommitEnvironment createDefault(
            ObjectStore store, TableStorage tableStorage, RpcTransport transport) {
        return new CommitEnvironment(
                store,
                tableStorage,
                transport,
                CommitOptions.DEFAULT,
                Ticker.systemTicker(),
                new ClusterClock(InstantSource.system(), Ticker.systemTicker()),
                PeerInterceptor.NONE);
    }

    public ClusterFormat getClusterFormat() {
        return tableStorage.getClusterFormat();
    }
}
