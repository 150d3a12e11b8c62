package io.wharf.executor.distributed;

import com.google.common.collect.Maps;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.Cancellation;
import io.wharf.common.FormatFeature;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.WriteSplitter;
import io.wharf.executor.bucket.BucketLoader;
import io.wharf.executor.bucket.BucketStore;
import io.wharf.executor.bulk.KeyJoinExecutor;
import io.wharf.executor.merge.KeyedWrite;
import io.wharf.executor.planner.PhysicalPlanner;
import io.wharf.executor.proto.WriteRequest;
import io.wharf.executor.proto.WriteResponse;
import io.wharf.optimizer.pruning.ConstantFolder;
import io.wharf.optimizer.rewrite.OrderedJoins;
import io.wharf.sql.command.Write;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.table.TableStorage;
import io.wharf.table.write.Workspace;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Decides whether, and how, a write is divided among the nodes of this node's group. See docs/operations/scaling.md. */
public final class DistributedWriter implements WriteSplitter {
    /** A leaf with this many times the rows of all others is divided, even if key ranges are possible too. */
    private static final int DOMINANT_LEAF_RATIO = 32;

    /** A key join whose source would fill fewer parts runs on this node. */
    private static final int MIN_SPARSE_PART_COUNT = 2;

    /** The volatile functions that use no state of the session. */
    private static final Set<String> STATELESS_FUNCTIONS =
            Set.of("random", "gen_random_uuid", "uuidv4", "uuidv7", "clock_timestamp");

    private record Division(
            String description, boolean searchesKeys, Function<RangeJoin.Sorter, List<Part>> partFactory) {}

    private final WriteWorker localWorker;
    private final Supplier<List<ScanPeer>> peerSupplier;
    private final RpcTransport transport;
    private final ScanSettings settings;
    private final BiPredicate<Plan, ExecutionContext> isQuickQuery;

    /**
     * @param peerSupplier returns, without I/O, the other running nodes of the group
     * @param isQuickQuery tells whether indexes answer a query, however large its tables are
     */
    public DistributedWriter(
            WriteWorker localWorker,
            Supplier<List<ScanPeer>> peerSupplier,
            RpcTransport transport,
            ScanSettings settings,
            BiPredicate<Plan, ExecutionContext> isQuickQuery) {
        this.localWorker = localWorker;
        this.peerSupplier = peerSupplier;
        this.transport = transport;
        this.settings = settings;
        this.isQuickQuery = isQuickQuery;
    }

    @Override
    public Optional<SplitWrite> splitWrite(Write write, ExecutionContext context) {
        List<ScanPeer> peers = peerSupplier.get();
        if (peers.isEmpty()
                || !write.returning().isEmpty()
                || !write.arbiterNames().isEmpty()
                || !isSelfContained(write.changes())
                || OrderedJoins.dependsOnSort(write.changes())) {
            return Optional.empty();
        }
        Plan plan = new ConstantFolder(context).foldPlan(write.changes());
        PartPlanner planner = new PartPlanner(
                context.snapshot(),
                context.session().getTimeZone(),
                peers.size() + 1,
                settings.slotCount(),
                settings.minRowCount());
        if (planner.countRows(plan) < settings.minRowCount() || !PlanEncoding.canEncode(plan)) {
            return Optional.empty();
        }
        KeyedWrite keyJoin = PhysicalPlanner.requiresGeneralExecutor(context)
                ? null
                : KeyJoinExecutor.findKeyJoin(plan, context.snapshot());
        long sourceRowCount = keyJoin == null ? Long.MAX_VALUE : planner.countBoundedRows(keyJoin.source());
        // The test of a query runs it, so the size of a key join's source decides where it is known to be small.
        if (sourceRowCount < MIN_SPARSE_PART_COUNT * planner.getMinFileRowCount()
                || ((keyJoin == null
                                || sourceRowCount >= settings.minRowCount()
                                || keyJoin.lookup().filtersTarget())
                        && isQuickQuery.test(write.changes(), context))) {
            return Optional.empty();
        }
        TableStorage storage = localWorker.getStorage();
        KeyedTarget target = keyJoin != null && storage.getClusterFormat().allowsFeature(FormatFeature.SPARSE_PARTS)
                ? new KeyedTarget(keyJoin, storage)
                : null;
        Optional<Division> bySource = Optional.ofNullable(target)
                .flatMap(_ -> RangeJoin.findRangeJoin(plan, planner, target))
                .filter(RangeJoin::searchesTarget)
                .map(DistributedWriter::divideJoin);
        return bySource.or(() -> divideLeaf(write, plan, planner, DOMINANT_LEAF_RATIO))
                .or(() -> RangeJoin.findRangeJoin(plan, planner, null).map(DistributedWriter::divideJoin))
                .or(() -> divideLeaf(write, plan, planner, 2))
                .map(division -> new SplitWrite() {
                    @Override
                    public String getDescription() {
                        return "Distributed on %d nodes %s; as one node would run it:"
                                .formatted(planner.nodeCount(), division.description);
                    }

                    @Override
                    public Result runParts(Workspace workspace, LongConsumer progress) {
                        WriteCoordinator coordinator = new WriteCoordinator(
                                write,
                                workspace,
                                planner,
                                new TaskScheduler(peers, settings, context.cancellation()),
                                createClient(peers, context),
                                RemoteSession.createRequest(context, settings.groupName()));
                        return coordinator.writeParts(
                                division.partFactory.apply(coordinator), division.searchesKeys, progress);
                    }
                });
    }

    /** Lets this node coordinate and run the tasks of COPY from {@code store}. {@code executor} evaluates their defaults and checks. */
    public BucketLoader createLoader(BucketStore store, QueryExecutor executor) {
        LoadWorker worker = new LoadWorker(store, executor, localWorker.getStorage());
        localWorker.setLoadWorker(worker);
        return new DistributedLoader(
                worker,
                peerSupplier,
                this::createClient,
                // A task parses on one thread, unlike a query.
                settings.withSlotCount(store.getReaderCount()));
    }

    private static Division divideJoin(RangeJoin join) {
        return new Division(join.getDescription(), join.searchesTarget(), join::createParts);
    }

    /** A statement that skips repeated rows or keys needs all changes of one row or key in one part. */
    private static Optional<Division> divideLeaf(Write write, Plan plan, PartPlanner planner, int minRatio) {
        Predicate<Plan> isAllowed = leaf -> PlanFragments.isRepeatableTree(plan)
                && switch (write.repeatPolicy()) {
                    case FAIL -> true;
                    case SKIP_REPEATED_ADDRESS -> leaf instanceof Plan.TableScan scan && scan.rowAddress() != null;
                    case SKIP_REPEATED_KEY, FAIL_AS_CARDINALITY_VIOLATION -> false;
                };
        return planner.divideLeaf(plan, minRatio, isAllowed)
                .map(parts -> new Division("by input rows", false, _ -> parts));
    }

    /** Returns whether {@code plan} reads only tables, and calls a volatile function at most once for each change. */
    private static boolean isSelfContained(Plan plan) {
        List<Plan> rowwiseNodes = PlanFragments.listRowwiseNodes(plan);
        for (Plan node : PlanFragments.listNodes(plan)) {
            if (node instanceof Plan.InputRelation || node instanceof Plan.With) {
                return false;
            }
            for (Expression expression : Plans.getExpressions(node)) {
                if (Expressions.anyMatch(
                        expression,
                        part -> part instanceof Expression.Call call
                                && call.function().volatility() == Volatility.VOLATILE
                                && !(node instanceof Plan.Project
                                        && rowwiseNodes.contains(node)
                                        && STATELESS_FUNCTIONS.contains(
                                                call.function().name())))) {
                    return false;
                }
            }
        }
        return true;
    }

    private WriteCoordinator.NodeClient createClient(List<ScanPeer> peers, ExecutionContext context) {
        Map<String, ScanPeer> peersById = Maps.uniqueIndex(peers, ScanPeer::nodeId);
        return (nodeId, request, cancellation) -> {
            ScanPeer peer = peersById.get(nodeId);
            try {
                return peer == null
                        ? localWorker.runTask(request, context.session(), cancellation)
                        : runRemoteTask(peer, request, cancellation);
            } catch (InvalidProtocolBufferException exception) {
                throw new UncheckedIOException(exception);
            }
        };
    }

    private WriteResponse runRemoteTask(ScanPeer peer, WriteRequest request, Cancellation cancellation) {
        try (PeerConnection connection = new PeerConnection(peer, transport, settings.pingTimeout())) {
            WriteResponse response = connection.callMethod(
                    WriteWorker.RUN_TASK_METHOD_ID,
                    request.toBuilder()
                            .setQuery(RemoteSession.addTimes(request.getQuery(), cancellation))
                            .build(),
                    WriteResponse.parser(),
                    cancellation);
            if (response.hasError()) {
                throw ErrorEncoding.decodeError(response.getError());
            }
            return response;
        }
    }
}
