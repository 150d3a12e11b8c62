package io.wharf.executor.distributed;

import com.google.protobuf.ByteString;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.WriteSplitter;
import io.wharf.executor.bucket.BucketLoader;
import io.wharf.executor.bucket.BucketStore;
import io.wharf.executor.bucket.BucketStore.BucketFile;
import io.wharf.executor.bucket.BucketStore.FileRange;
import io.wharf.executor.proto.PartRequest;
import io.wharf.sql.command.BucketOptions;
import io.wharf.sql.command.Command;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.table.write.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Divides the files of a COPY into tasks for the nodes of this node's group. */
record DistributedLoader(
        LoadWorker localWorker,
        Supplier<List<ScanPeer>> peerSupplier,
        BiFunction<List<ScanPeer>, ExecutionContext, WriteCoordinator.NodeClient> clientFactory,
        ScanSettings settings)
        implements BucketLoader {
    /** A smaller task would write a small data file. */
    private static final long MIN_TASK_BYTES = 4 << 20;

    /** It bounds the work that a failure repeats, and the temporary file of a Parquet range. */
    private static final long MAX_TASK_BYTES = 128 << 20;

    private static final int MAX_TASK_FILE_COUNT = 64;
    private static final int TASKS_PER_SLOT = 3;

    @Override
    public BucketStore getStore() {
        return localWorker.store();
    }

    @Override
    public WriteSplitter.Result loadFiles(
            Command.CopyFrom copy,
            PreparedQuery changes,
            List<BucketFile> files,
            Workspace workspace,
            ExecutionContext context,
            Consumer<LoadReport> listener) {
        if (files.isEmpty()) {
            return new WriteSplitter.Result(workspace, 0);
        }
        Plan plan = copy.insert().changes();
        boolean isPortable = readsOnlyFiles(plan) && PlanEncoding.canEncode(plan);
        List<ScanPeer> peers = isPortable ? peerSupplier.get() : List.of();
        PartRequest template = RemoteSession.createRequest(context, settings.groupName()).toBuilder()
                .setPlan(isPortable ? PlanEncoding.encodePlan(plan) : ByteString.EMPTY)
                .build();
        // The session's sequences and system tables are not thread-safe.
        Semaphore queryPermits = new Semaphore(isPortable && !Plans.isVolatile(plan) ? Integer.MAX_VALUE : 1);
        WriteCoordinator.NodeClient client = clientFactory.apply(peers, context);
        WriteCoordinator coordinator = new WriteCoordinator(
                copy.insert(),
                workspace,
                new PartPlanner(
                        context.snapshot(),
                        context.session().getTimeZone(),
                        peers.size() + 1,
                        settings.slotCount(),
                        settings.minRowCount()),
                new TaskScheduler(peers, settings, context.cancellation()),
                (nodeId, request, cancellation) -> nodeId.equals(settings.nodeId())
                                && !request.getLoadTask().isEmpty()
                        ? localWorker.runTask(
                                request,
                                changes,
                                queryPermits,
                                new ExecutionContext(
                                        context.snapshot(),
                                        context.parameters(),
                                        context.inputs(),
                                        context.session(),
                                        cancellation))
                        : client.runTask(nodeId, request, cancellation),
                template);
        return coordinator.loadParts(
                createTasks(copy, files, (peers.size() + 1) * settings.slotCount() * TASKS_PER_SLOT), listener);
    }

    /** A policy may read tables, which only the coordinator has. */
    private static boolean readsOnlyFiles(Plan plan) {
        return PlanFragments.listNodes(plan).stream()
                .noneMatch(node -> node instanceof Plan.TableScan
                        || (node instanceof Plan.InputRelation input
                                && !input.name().equals(Command.CopyFrom.INPUT_NAME)));
    }

    private static List<BucketStore.LoadTask> createTasks(
            Command.CopyFrom copy, List<BucketFile> files, int preferredTaskCount) {
        BucketOptions bucket = Objects.requireNonNull(copy.bucket());
        long taskBytes = Math.clamp(
                files.stream().mapToLong(BucketFile::sizeBytes).sum() / preferredTaskCount,
                MIN_TASK_BYTES,
                MAX_TASK_BYTES);
        List<List<FileRange>> groups = new ArrayList<>();
        long groupBytes = 0;
        for (BucketFile file : files) {
            boolean isDivisible = bucket.format() == BucketOptions.Format.PARQUET
                    || file.url().endsWith(".parquet");
            long rangeBytes =
                    Math.ceilDiv(file.sizeBytes(), isDivisible ? Math.max(1, file.sizeBytes() / taskBytes) : 1);
            for (long offset = 0; offset < file.sizeBytes(); offset += rangeBytes) {
                if (groups.isEmpty()
                        || groupBytes + rangeBytes / 2 > taskBytes
                        || groups.getLast().size() == MAX_TASK_FILE_COUNT) {
                    groups.add(new ArrayList<>());
                    groupBytes = 0;
                }
                groups.getLast().add(new FileRange(file, offset, Math.min(file.sizeBytes(), offset + rangeBytes)));
                groupBytes += rangeBytes;
            }
        }
        TableDefinition table = copy.insert().table();
        Set<String> requiredNames = table.columns().stream()
                .filter(ColumnDefinition::notNull)
                .map(ColumnDefinition::name)
                .collect(Collectors.toSet());
        return groups.stream()
                .map(ranges -> new BucketStore.LoadTask(
                        bucket,
                        copy.options(),
                        table.name(),
                        copy.columns(),
                        requiredNames,
                        copy.defaultIndexes(),
                        ranges))
                .toList();
    }
}
