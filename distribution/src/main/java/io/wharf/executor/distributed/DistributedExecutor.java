package io.wharf.executor.distributed;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.QueryProfile;
import io.wharf.executor.explain.PlanText;
import io.wharf.executor.fragment.FragmentSizes;
import io.wharf.executor.fragment.PlanFragmenter;
import io.wharf.executor.fragment.Stage;
import io.wharf.executor.proto.TaskInput;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DataFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a large query in stages on the nodes of this node's group, and its last stage here. Every other query goes unchanged to the
 * single-node executor. See docs/operations/scaling.md.
 */
public final class DistributedExecutor implements QueryExecutor {
    private static final Logger LOG = LoggerFactory.getLogger(DistributedExecutor.class);

    private final QueryTaskWorker localWorker;
    private final QueryExecutor singleNode;
    private final Supplier<List<ScanPeer>> peerSupplier;
    private final RpcTransport transport;
    private final ScanSettings settings;
    private final GroupAdmission admission;
    private final LongAdder fallbackCount = new LongAdder();
    private final LongAdder failedPeerCount = new LongAdder();

    /** {@code peerSupplier} returns, without I/O, the other running nodes of the group. */
    public DistributedExecutor(
            QueryTaskWorker localWorker,
            Supplier<List<ScanPeer>> peerSupplier,
            RpcTransport transport,
            ScanSettings settings) {
        this.localWorker = localWorker;
        this.singleNode = localWorker.getExecutor();
        this.peerSupplier = peerSupplier;
        this.transport = transport;
        this.settings = settings;
        this.admission = new GroupAdmission(settings.slotCount());
    }

    /** Returns the number of queries that ran on one node after a stage had failed. */
    public long getFallbackCount() {
        return fallbackCount.sum();
    }

    /** Returns how often other nodes have repeated the tasks of a peer. */
    long getFailedPeerCount() {
        return failedPeerCount.sum();
    }

    @Override
    public PreparedQuery prepareQuery(Plan plan) {
        PreparedQuery wholeQuery = singleNode.prepareQuery(plan);
        return new PreparedQuery() {
            @Override
            public RowStream execute(ExecutionContext context) {
                return tryDistribution(plan, context, peers -> runStages(plan, context, peers, (_, _) -> {}))
                        .orElseGet(() -> wholeQuery.execute(context));
            }

            @Override
            public QueryProfile profileRun(ExecutionContext context) {
                List<String> lines = new ArrayList<>();
                return tryDistribution(
                                plan,
                                context,
                                peers -> runStages(plan, context, peers, (coordinator, lastStage) -> {
                                    lines.addAll(PlanText.describePlan(
                                            "Distributed on " + (peers.size() + 1) + " nodes",
                                            lastStage.plan(),
                                            _ -> ""));
                                    lines.addAll(coordinator.describeStages());
                                }))
                        .map(rows -> new QueryProfile(lines, QueryProfile.countRows(rows)))
                        .orElseGet(() -> wholeQuery.profileRun(context));
            }

            @Override
            public List<String> explainPlan(ExecutionContext context) {
                return Stream.concat(
                                tryDistribution(plan, context, peers -> describeStages(plan, context, peers)).stream(),
                                wholeQuery.explainPlan(context).stream())
                        .toList();
            }
        };
    }

    @Override
    public void warmFiles(TableDefinition table, List<DataFile> files) {
        singleNode.warmFiles(table, files);
    }

    /**
     * Returns empty if the query must run on one node. That run also decides whether an error is real, because a stage may
     * evaluate an expression on a row that a later one removes.
     */
    private <T> Optional<T> tryDistribution(
            Plan plan, ExecutionContext context, Function<List<ScanPeer>, Optional<T>> work) {
        List<ScanPeer> peers = peerSupplier.get();
        if (peers.isEmpty() || countLargestTableRows(plan, context) < settings.minRowCount()) {
            return Optional.empty();
        }
        try {
            return work.apply(peers);
        } catch (WharfException failure) {
            context.cancellation().throwIfCancelled();
            if (failure.getSqlState() == SqlState.INSUFFICIENT_RESOURCES) {
                throw failure;
            }
            LOG.debug("the query runs on one node: {}", failure.getMessage());
            fallbackCount.increment();
            return Optional.empty();
        }
    }

    /** Calls {@code observer} before the last stage starts. */
    private Optional<RowStream> runStages(
            Plan plan, ExecutionContext context, List<ScanPeer> peers, BiConsumer<QueryCoordinator, Stage> observer) {
        FragmentSizes sizes = new FragmentSizes(peers.size() + 1, settings.minRowCount());
        QueryTaskClient client = new QueryTaskClient(localWorker, peers, transport, settings, context);
        try (GroupAdmission.Query admitted = admission.createQuery(context.cancellation())) {
            TaskScheduler scheduler = new TaskScheduler(peers, settings, context.cancellation());
            QueryCoordinator coordinator =
                    new QueryCoordinator(client, scheduler, settings, sizes, countLargestTableRows(plan, context));
            return PlanFragmenter.fragmentPlan(plan, context, sizes, exchange -> {
                        admitted.awaitAdmission();
                        return coordinator.fillExchange(exchange);
                    })
                    .map(stage -> {
                        StageTask task = new StageTask(stage.tables(), 0, 1, settings.nodeId());
                        admitted.awaitAdmission();
                        List<TaskInput> inputs = coordinator.collectInputs(stage, task);
                        // The last stage may call a function that runs another distributed query.
                        admitted.close();
                        client.releaseOutputs(inputs);
                        failedPeerCount.add(
                                peers.size() + 1L - scheduler.getNodeIds().size());
                        observer.accept(coordinator, stage);
                        ExecutionContext lastContext = new TaskInputs(
                                        inputs, localWorker.getExchanges(), context.cancellation())
                                .addToContext(task.restrictContext(context, context.cancellation()));
                        return (RowStream) new FinalRows(
                                singleNode.prepareQuery(stage.plan()).execute(lastContext), client);
                    })
                    .or(() -> {
                        client.close();
                        return Optional.empty();
                    });
        } catch (RuntimeException | Error failure) {
            client.close();
            throw failure;
        }
    }

    /** The stages depend on the sizes of earlier results, so this only tells whether there are any. */
    private Optional<String> describeStages(Plan plan, ExecutionContext context, List<ScanPeer> peers) {
        FragmentSizes sizes = new FragmentSizes(peers.size() + 1, settings.minRowCount());
        return PlanFragmenter.fragmentPlan(plan, context, sizes, _ -> 0)
                .map(_ -> "Distributed on %d nodes; as one node would run it:".formatted(sizes.nodeCount()));
    }

    private static long countLargestTableRows(Plan plan, ExecutionContext context) {
        return PlanFragments.listScans(plan).stream()
                .mapToLong(
                        scan -> context.snapshot().getTable(scan.table().id()).getRowCount())
                .max()
                .orElse(0);
    }

    /** The result of the last stage, which holds that stage's inputs. */
    private record FinalRows(RowStream rows, QueryTaskClient client) implements RowStream {
        @Override
        public @Nullable RowBatch readBatch() {
            RowBatch batch = rows.readBatch();
            if (batch == null) {
                client.close();
            }
            return batch;
        }

        @Override
        public long getBufferedBytes() {
            return rows.getBufferedBytes();
        }

        @Override
        public void close() {
            try (QueryTaskClient _ = client) {
                rows.close();
            }
        }
    }
}
