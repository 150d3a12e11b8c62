package io.wharf.executor.distributed;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.Cancellation;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.executor.ChangeWriter;
import io.wharf.executor.WriteSplitter;
import io.wharf.executor.bucket.BucketLoader;
import io.wharf.executor.bucket.BucketStore;
import io.wharf.executor.proto.PartRequest;
import io.wharf.executor.proto.WriteRequest;
import io.wharf.executor.proto.WriteResponse;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.table.Segment;
import io.wharf.table.proto.RunMergeResult;
import io.wharf.table.proto.RunMergeTask;
import io.wharf.table.write.MergeTaskRunner;
import io.wharf.table.write.PartAssembler;
import io.wharf.table.write.Workspace;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the stages of one distributed write: any sorts, the parts, and the check of the new keys. */
final class WriteCoordinator implements RangeJoin.Sorter {
    private static final Logger LOG = LoggerFactory.getLogger(WriteCoordinator.class);

    /** A sorted run has this many files for each key range, so that a range reads little beyond its own rows. */
    private static final int FILES_PER_RANGE = 2;

    /** Runs a request on one node. It throws that node's error. */
    interface NodeClient {
        WriteResponse runTask(String nodeId, WriteRequest request, Cancellation cancellation);
    }

    private final NodeClient client;
    private final Write write;
    private final PartAssembler assembler;
    private final TaskScheduler scheduler;
    private final PartRequest queryTemplate;
    private PartPlanner planner;
    private long nextTemporaryTableId = Long.MAX_VALUE;

    WriteCoordinator(
            Write write,
            Workspace workspace,
            PartPlanner planner,
            TaskScheduler scheduler,
            NodeClient client,
            PartRequest queryTemplate) {
        this.client = client;
        this.write = write;
        this.assembler = new PartAssembler(workspace, write.table().id());
        this.planner = planner;
        this.scheduler = scheduler;
        this.queryTemplate = queryTemplate;
    }

    @Override
    public PartPlanner getPlanner() {
        return planner;
    }

    @Override
    public Plan storeSortedRows(List<Part> parts, Symbol key, int rangeCount) {
        List<Symbol> symbols = parts.getFirst().plan().outputs();
        List<ColumnDefinition> columns = IntStream.range(0, symbols.size())
                .mapToObj(index -> new ColumnDefinition(
                        index + 1, "c" + index, symbols.get(index).type(), false))
                .toList();
        TableDefinition table =
                new TableDefinition(nextTemporaryTableId--, "", "sorted rows", columns, List.of(), columns.size() + 1);
        List<TaskScheduler.Task<WriteResponse>> tasks = new ArrayList<>();
        for (Part part : parts) {
            long fileRowCount = Math.max(
                    planner.getMinFileRowCount(), part.countTableRows() / ((long) FILES_PER_RANGE * rangeCount));
            tasks.add(createTask(
                    part.withPlan(insertSortedRows(part.plan(), key)),
                    false,
                    () -> createRequest(Write.Kind.INSERT, Write.RepeatPolicy.FAIL)
                            .setTarget(assembler.encodeTarget(table, List.of()))
                            .setFileRowCount(Math.clamp(fileRowCount, 1, Integer.MAX_VALUE))));
        }
        List<ByteString> writtenParts = new ArrayList<>();
        runStage("sort", scheduler, tasks, (_, _, response) -> writtenParts.add(response.getPart()));
        planner = planner.withSnapshot(assembler.addTemporaryTable(planner.snapshot(), table, writtenParts));
        return new Plan.TableScan(table, symbols, null);
    }

    /** Runs {@code parts}, whose plans yield changes, and checks the primary key across all of them. With {@code searchesKeys}, they get its runs. */
    WriteSplitter.Result writeParts(List<Part> parts, boolean searchesKeys, LongConsumer progress) {
        List<TaskScheduler.Task<WriteResponse>> tasks = parts.stream()
                .map(part -> createTask(
                        part,
                        searchesKeys,
                        () -> createRequest(write)
                                .setTarget(assembler.encodeTarget(write.table(), listDeletableSegments(part)))))
                .toList();
        return runWriteTasks(tasks, (_, rowCount) -> progress.accept(rowCount));
    }

    /** As {@link #writeParts}, for the tasks of a COPY from a bucket. */
    WriteSplitter.Result loadParts(List<BucketStore.LoadTask> loadTasks, Consumer<BucketLoader.LoadReport> listener) {
        List<String> nodeIds = scheduler.getNodeIds();
        List<TaskScheduler.Task<WriteResponse>> tasks = new ArrayList<>();
        for (BucketStore.LoadTask task : loadTasks) {
            tasks.add(createRequestTask(
                    nodeIds.get(tasks.size() % nodeIds.size()),
                    () -> createRequest(write)
                            .setQuery(queryTemplate)
                            .setTarget(assembler.encodeTarget(write.table(), List.of()))
                            .setLoadTask(PlanEncoding.encodeValue(BucketStore.LoadTask.class, task))
                            .build()));
        }
        return runWriteTasks(
                tasks,
                (response, _) -> listener.accept(
                        PlanEncoding.decodeValue(BucketLoader.LoadReport.class, response.getLoadReport())));
    }

    /** {@code listener} receives each response that counts, and the row count so far. */
    private WriteSplitter.Result runWriteTasks(
            List<TaskScheduler.Task<WriteResponse>> tasks, ObjLongConsumer<WriteResponse> listener) {
        Map<String, List<Integer>> partIndexesByNodeId = new HashMap<>();
        AtomicLong rowCount = new AtomicLong();
        runStage("write", scheduler, tasks, (partIndex, nodeId, response) -> {
            if (!assembler.addPart(partIndex, response.getPart())) {
                throw ChangeWriter.createRepeatedRowError(write.kind());
            }
            partIndexesByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(partIndex);
            listener.accept(response, rowCount.addAndGet(response.getRowCount()));
        });
        assembler.stageFiles();
        // Each node checks the files that it wrote, whose key indexes it has cached.
        List<TaskScheduler.Task<WriteResponse>> checks = new ArrayList<>();
        partIndexesByNodeId.forEach((nodeId, partIndexes) -> assembler
                .prepareKeyCheck(partIndexes, write.replacesKeys())
                .ifPresent(check -> checks.add(createRequestTask(
                        nodeId,
                        () -> createRequest(write)
                                .setQuery(queryTemplate)
                                .setKeyCheck(check.get())
                                .build()))));
        runStage("key check", scheduler, checks, (_, _, _) -> {});
        return new WriteSplitter.Result(assembler.finishWrite(new GroupMerges()), rowCount.get());
    }

    /** Each call has a scheduler of its own, since the merges of several layouts run at the same time. */
    private final class GroupMerges implements MergeTaskRunner {
        /** A task of a merge uses one core, and a part of a write two. */
        private static final int TASKS_PER_SLOT = 2;

        @Override
        public int getSlotCount() {
            return scheduler.getNodeIds().size() * planner.slotCount() * TASKS_PER_SLOT;
        }

        @Override
        public List<RunMergeResult> runTasks(List<RunMergeTask> mergeTasks) {
            TaskScheduler mergeScheduler = scheduler.copyScheduler(TASKS_PER_SLOT);
            List<String> nodeIds = mergeScheduler.getNodeIds();
            ByteString target = assembler.encodeTarget(write.table(), List.of());
            List<TaskScheduler.Task<WriteResponse>> tasks = new ArrayList<>();
            for (RunMergeTask task : mergeTasks) {
                tasks.add(createRequestTask(
                        nodeIds.get(tasks.size() % nodeIds.size()),
                        () -> createRequest(write)
                                .setQuery(queryTemplate)
                                .setTarget(target)
                                .setMergeTask(task.toByteString())
                                .build()));
            }
            Map<Integer, RunMergeResult> results = new TreeMap<>();
            runStage(
                    "merge",
                    mergeScheduler,
                    tasks,
                    (index, _, response) -> results.put(index, parseMergeResult(response.getMergeResult())));
            return List.copyOf(results.values());
        }
    }

    private static RunMergeResult parseMergeResult(ByteString bytes) {
        try {
            return RunMergeResult.parseFrom(bytes);
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void runStage(
            String name,
            TaskScheduler stageScheduler,
            List<TaskScheduler.Task<WriteResponse>> tasks,
            TaskScheduler.ResultHandler<WriteResponse> handler) {
        long startNanos = System.nanoTime();
        stageScheduler.runTasks(tasks, handler);
        LOG.info(
                "the {} stage for table {} ran {} tasks on {} nodes in {} ms",
                name,
                write.table().name(),
                tasks.size(),
                stageScheduler.getNodeIds().size(),
                (System.nanoTime() - startNanos) / 1_000_000);
    }

    private TaskScheduler.Task<WriteResponse> createTask(
            Part part, boolean searchesKeys, Supplier<WriteRequest.Builder> requestFactory) {
        part.tables().forEach(assembler::storeMemoryRows);
        List<String> nodeIds = scheduler.getNodeIds();
        return createRequestTask(
                part.findAffinityKey()
                        .map(key -> FileAssignment.findPreferredNode(key, nodeIds))
                        .orElse(nodeIds.getFirst()),
                () -> {
                    PartRequest.Builder query = queryTemplate.toBuilder().setPlan(PlanEncoding.encodePlan(part.plan()));
                    part.tables()
                            .forEach((table, segments) -> query.addTables(
                                    searchesKeys
                                            ? assembler.encodeSearchedSubset(table, segments)
                                            : assembler.encodeSubset(table, segments)));
                    return requestFactory.get().setQuery(query).build();
                });
    }

    /** The request is built for each attempt, so that waiting tasks hold no encoded masks. */
    private TaskScheduler.Task<WriteResponse> createRequestTask(
            String preferredNodeId, Supplier<WriteRequest> request) {
        return new TaskScheduler.Task<>(
                preferredNodeId, false, (nodeId, cancellation) -> client.runTask(nodeId, request.get(), cancellation));
    }

    private static WriteRequest.Builder createRequest(Write write) {
        return createRequest(write.kind(), write.repeatPolicy())
                .addAllInheritedColumnIndexes(write.inheritedColumnIndexes());
    }

    private static WriteRequest.Builder createRequest(Write.Kind kind, Write.RepeatPolicy repeatPolicy) {
        return WriteRequest.newBuilder().setKind(kind.name()).setRepeatPolicy(repeatPolicy.name());
    }

    /** A part that reads addresses from sorted rows, not from the target, may delete any row of it. */
    private List<Segment> listDeletableSegments(Part part) {
        if (write.repeatPolicy() == Write.RepeatPolicy.SKIP_REPEATED_KEY || !scansTarget(write.changes())) {
            return List.of();
        }
        return scansTarget(part.plan())
                ? Objects.requireNonNull(part.tables().get(write.table()))
                : planner.snapshot().getTable(write.table().id()).getSegments();
    }

    private static boolean scansTarget(Plan plan) {
        return PlanFragments.listScans(plan).stream().anyMatch(scan -> scan.rowAddress() != null);
    }

    /** Returns the changes that insert {@code rows} in the order of {@code key}. */
    private static Plan insertSortedRows(Plan rows, Symbol key) {
        SymbolAllocator symbols = SymbolAllocator.startAfter(rows);
        List<Plan.Assignment> assignments = new ArrayList<>(List.of(
                new Plan.Assignment(
                        symbols.createSymbol(SqlType.BIGINT), new Expression.Constant(SqlType.BIGINT, null)),
                new Plan.Assignment(symbols.createSymbol(SqlType.BOOLEAN), Expressions.TRUE)));
        rows.outputs().forEach(symbol -> assignments.add(new Plan.Assignment(symbol, new Expression.Column(symbol))));
        return new Plan.Project(new Plan.Sort(rows, List.of(new SortKey(key, false, true))), assignments);
    }
}
