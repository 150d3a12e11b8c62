package io.wharf.engine;

import io.wharf.common.Cancellation;
import io.wharf.common.rpc.RpcServer;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.WriteSplitter;
import io.wharf.executor.distributed.DistributedWriter;
import io.wharf.executor.distributed.ScanPeer;
import io.wharf.executor.distributed.ScanSettings;
import io.wharf.executor.distributed.ScanWorker;
import io.wharf.executor.distributed.WriteWorker;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DataFile;
import io.wharf.table.TableStorage;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Three workers on loopback sockets, which share the coordinator's executor and storage. */
final class TestWriteGroup {
    static final int WORKER_COUNT = 3;
    private static final String GROUP_NAME = "etl";

    /** The number of queries that the workers have started. */
    final AtomicInteger remoteQueryCount = new AtomicInteger();

    /** The number of those queries that have returned all their rows. */
    final AtomicInteger finishedQueryCount = new AtomicInteger();

    /** Runs before each query of the first worker. */
    volatile Consumer<Cancellation> firstWorkerHook = _ -> {};

    /** Runs before each query of all workers and of the coordinator's own parts. */
    volatile Runnable beforePartQuery = () -> {};

    private final long minRowCount;

    TestWriteGroup() {
        this(16_000);
    }

    /** A write that reads {@code minRowCount} rows is distributed. */
    TestWriteGroup(long minRowCount) {
        this.minRowCount = minRowCount;
    }

    static TableStorage.Options createOptions(Path directory) {
        return new TableStorage.Options(directory, 512L << 20, 2, 64L << 20, 100, 50, 2048);
    }

    WriteSplitter startWorkers(QueryExecutor executor, TableStorage storage, RpcTransport transport) {
        QueryExecutor partExecutor = new QueryExecutor() {
            @Override
            public PreparedQuery prepareQuery(Plan plan) {
                beforePartQuery.run();
                return executor.prepareQuery(plan);
            }

            @Override
            public PreparedQuery prepareBulkQuery(Plan plan) {
                beforePartQuery.run();
                return executor.prepareBulkQuery(plan);
            }

            @Override
            public void warmFiles(TableDefinition table, List<DataFile> files) {
                executor.warmFiles(table, files);
            }
        };
        List<ScanPeer> peers = new ArrayList<>();
        for (int index = 0; index < WORKER_COUNT; index++) {
            ScanWorker worker = new ScanWorker(storage, GROUP_NAME);
            RpcServer server = transport.createServer();
            worker.registerHandlers(server);
            new WriteWorker(worker, observeQueries(partExecutor, index == 0), storage).registerHandler(server);
            InetSocketAddress address = server.bindAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            peers.add(new ScanPeer("worker-" + index, address.getAddress().getHostAddress(), address.getPort()));
        }
        return new DistributedWriter(
                new WriteWorker(new ScanWorker(storage, GROUP_NAME), partExecutor, storage),
                () -> peers,
                transport,
                new ScanSettings(
                        "coordinator", GROUP_NAME, minRowCount, Duration.ofSeconds(30), Duration.ofMillis(500), 1),
                (_, _) -> false);
    }

    private QueryExecutor observeQueries(QueryExecutor executor, boolean isFirstWorker) {
        return new QueryExecutor() {
            @Override
            public PreparedQuery prepareQuery(Plan plan) {
                PreparedQuery query = executor.prepareQuery(plan);
                return new PreparedQuery() {
                    @Override
                    public RowStream execute(ExecutionContext context) {
                        remoteQueryCount.incrementAndGet();
                        if (isFirstWorker) {
                            firstWorkerHook.accept(context.cancellation());
                        }
                        return observeRows(query.execute(context));
                    }

                    @Override
                    public List<String> explainPlan(ExecutionContext context) {
                        return query.explainPlan(context);
                    }
                };
            }

            @Override
            public void warmFiles(TableDefinition table, List<DataFile> files) {
                executor.warmFiles(table, files);
            }
        };
    }

    private RowStream observeRows(RowStream rows) {
        return new RowStream() {
            @Override
            public @Nullable RowBatch readBatch() {
                RowBatch batch = rows.readBatch();
                if (batch == null) {
                    finishedQueryCount.incrementAndGet();
                }
                return batch;
            }

            @Override
            public void close() {
                rows.close();
            }
        };
    }
}
