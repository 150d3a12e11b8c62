package io.wharf.cluster.inprocess;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.catalog.NodeAddress;
import io.wharf.commit.CommitService;
import io.wharf.commit.Database;
import io.wharf.commit.node.ClusterClock;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.CommitOptions;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.table.TableStorage;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;

/** The production commit service of one compute node, with its own cache, sockets, clock and view of the store. */
final class InProcessNode {
    final String nodeId;
    final FaultyStore store;
    final TableStorage tableStorage;
    final CommitService service;

    private final RpcTransport transport = new RpcTransport("test-rpc", 1, "test secret");
    private final AtomicLong clockOffsetNanos = new AtomicLong();
    private volatile Duration wallClockOffset = Duration.ZERO;
    private boolean stopped;

    /** {@code nodeId} has the form {@code <group>-<index>}. */
    InProcessNode(String nodeId, InProcessCluster cluster, CommitOptions options) {
        this.nodeId = nodeId;
        this.store = new FaultyStore(cluster.store);
        this.tableStorage = cluster.createTableStorage(store);
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return System.nanoTime() + clockOffsetNanos.get();
            }
        };
        this.service = CommitService.start(
                new NodeAddress(nodeId, nodeId.substring(0, nodeId.indexOf('-')), "127.0.0.1", 0, 0),
                new CommitEnvironment(
                        store,
                        tableStorage,
                        transport,
                        options,
                        ticker,
                        new ClusterClock(() -> Instant.now().plus(wallClockOffset), ticker),
                        cluster.network.createInterceptor(nodeId)));
    }

    void advanceClock(Duration duration) {
        clockOffsetNanos.addAndGet(duration.toNanos());
    }

    void setWallClockOffset(Duration offset) {
        wallClockOffset = offset;
    }

    /** Creates a database that holds an empty counter table. */
    @CanIgnoreReturnValue
    CounterTable createCounters(String databaseName) {
        service.createDatabase(databaseName);
        CounterTable counters = openCounters(databaseName);
        counters.createTable();
        return counters;
    }

    CounterTable openCounters(String databaseName) {
        Database database = service.openDatabase(databaseName);
        database.acquireSnapshot(0, true).close();
        return new CounterTable(database, tableStorage);
    }

    boolean ownsDatabase(CounterTable counters) {
        return service.getOwnedVersions().containsKey(counters.database.getId());
    }

    /** Closes the sockets and stops the node before it can write or answer anything more. */
    void killNode() {
        store.injectEverywhere(FaultyStore.LOSE_REQUEST);
        transport.close();
        stopNode();
    }

    void stopNode() {
        if (!stopped) {
            stopped = true;
            service.close();
            transport.close();
        }
    }
}
