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
import io.wharf.sql.plan.Plan;
import io.wharf.table.DataFile;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits the largest scan of a large query among the nodes of this node's group, and finishes the query here. Every other
 * query goes unchanged to the single-node executor. See docs/scaling.md.
 */
public final class DistributedExecutor implements QueryExecutor {
    private static final Logger LOG = LoggerFactory.getLogger(DistributedExecutor.class);

    /** Bounds the heap that partial results hold while they are collected. Further queries run on one node. */
    private static final int MAX_SPLIT_QUERY_COUNT = 8;

    private final QueryExecutor singleNode;
    private final Supplier<List<ScanPeer>> peerSupplier;
    private final RpcTransport transport;
    private final ScanSettings settings;
    private final Semaphore permits = new Semaphore(MAX_SPLIT_QUERY_COUNT);

    /** {@code peerSupplier} returns, without I/O, the other running nodes of the group. */
    public DistributedExecutor(
            QueryExecutor singleNode,
            Supplier<List<ScanPeer>> peerSupplier,
            RpcTransport transport,
            ScanSettings settings) {
        this.singleNode = singleNode;
        this.peerSupplier = peerSupplier;
        this.transport = transport;
        this.settings = settings;
    }

    @Override
    public PreparedQuery prepareQuery(Plan plan) {
        PreparedQuery wholeQuery = singleNode.prepareQuery(plan);
        return new PreparedQuery() {
            @Override
            public RowStream execute(ExecutionContext context) {
                List<ScanPeer> peers = peerSupplier.get();
                return splitQuery(plan, context, peers)
                        .flatMap(query -> runSplitQuery(query, context, peers))
                        .orElseGet(() -> wholeQuery.execute(context));
            }

            @Override
            public QueryProfile profileRun(ExecutionContext context) {
                return wholeQuery.profileRun(context);
            }

            @Override
            public List<String> explainPlan(ExecutionContext context) {
                List<ScanPeer> peers = peerSupplier.get();
                return Stream.concat(
                                splitQuery(plan, context, peers).stream()
                                        .map(query -> "Distributed %s of %s on %d nodes; as one node would run it:"
                                                .formatted(
                                                        query.plan().description(),
                                                        query.table().name(),
                                                        peers.size() + 1)),
                                wholeQuery.explainPlan(context).stream())
                        .toList();
            }
        };
    }

    @Override
    public void warmFiles(TableDefinition table, List<DataFile> files) {
        singleNode.warmFiles(table, files);
    }

    private Optional<SplitQuery> splitQuery(Plan plan, ExecutionContext context, List<ScanPeer> peers) {
        boolean scansLargeTable = !peers.isEmpty()
                && PlanFragments.listScans(plan).stream()
                        .map(scan -> context.snapshot().getTable(scan.table().id()))
                        .anyMatch(table -> table.getRowCount() >= settings.minRowCount());
        return scansLargeTable ? SplitQuery.splitQuery(plan, context, settings.minRowCount()) : Optional.empty();
    }

    /**
     * Returns empty if the query must run on one node. That run also decides whether an error is real, because a partial
     * plan may evaluate an expression that the optimizer removes from the whole plan.
     */
    private Optional<RowStream> runSplitQuery(SplitQuery query, ExecutionContext context, List<ScanPeer> peers) {
        if (!permits.tryAcquire()) {
            return Optional.empty();
        }
        try {
            // The n-th oldest query has at most 1/n of the limit, so all together have under 3 times the limit.
            long maxResultBytes = settings.maxResultBytes() / (MAX_SPLIT_QUERY_COUNT - permits.availablePermits());
            PartResult result = new ScanCoordinator(query, context, singleNode, transport, settings, peers)
                    .runParts(maxResultBytes);
            return result.tooLarge() ? Optional.empty() : Optional.of(runFinalPlan(query, context, result.batches()));
        } catch (WharfException failure) {
            if (context.cancellation().isCancelled() || failure.getSqlState() == SqlState.INSUFFICIENT_RESOURCES) {
                throw failure;
            }
            LOG.debug("the query runs on one node: {}", failure.getMessage());
            return Optional.empty();
        } finally {
            permits.release();
        }
    }

    private RowStream runFinalPlan(SplitQuery query, ExecutionContext context, List<RowBatch> partialRows) {
        return singleNode
                .prepareQuery(query.plan().finalPlan())
                .execute(new ExecutionContext(
                        context.snapshot(),
                        context.parameters(),
                        name -> name.equals(SplitPlan.INPUT_NAME)
                                ? partialRows
                                : context.inputs().apply(name),
                        context.session(),
                        context.cancellation()));
    }
}
