package io.wharf.executor.distributed;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.Cancellation;
import io.wharf.common.WharfException;
import io.wharf.common.rpc.RpcServer;
import io.wharf.data.SessionContext;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ChangeWriter;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.proto.WriteRequest;
import io.wharf.executor.proto.WriteResponse;
import io.wharf.sql.command.Write;
import io.wharf.table.TableStorage;
import io.wharf.table.write.PartTargets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of distributed writes. A task only uploads new files, so running it twice does no harm. */
public final class WriteWorker {
    static final int RUN_TASK_METHOD_ID = 102;

    private final ScanWorker scanWorker;
    private final QueryExecutor executor;
    private final TableStorage storage;
    private volatile @Nullable LoadWorker loadWorker;

    /** {@code executor} runs the queries of parts on this node alone. */
    public WriteWorker(ScanWorker scanWorker, QueryExecutor executor, TableStorage storage) {
        this.scanWorker = scanWorker;
        this.executor = executor;
        this.storage = storage;
    }

    void setLoadWorker(LoadWorker worker) {
        loadWorker = worker;
    }

    TableStorage getStorage() {
        return storage;
    }

    public void registerHandler(RpcServer server) {
        scanWorker.registerPartHandler(server, RUN_TASK_METHOD_ID, this::serveRequest);
    }

    WriteResponse runTask(WriteRequest request, SessionContext session, Cancellation cancellation)
            throws InvalidProtocolBufferException {
        Write.RepeatPolicy repeatPolicy = Write.RepeatPolicy.valueOf(request.getRepeatPolicy());
        if (request.hasKeyCheck()) {
            PartTargets.checkKeys(storage, request.getKeyCheck(), ChangeWriter.getKeyPolicy(repeatPolicy));
            return WriteResponse.getDefaultInstance();
        }
        if (!request.getMergeTask().isEmpty()) {
            return WriteResponse.newBuilder()
                    .setMergeResult(cancellation.runWithCancellableWaits(
                            PartTargets.decodeMergeTask(storage, request.getTarget(), request.getMergeTask())))
                    .build();
        }
        ExecutionContext context = scanWorker.createContext(request.getQuery(), session, cancellation);
        if (!request.getLoadTask().isEmpty()) {
            return Objects.requireNonNull(loadWorker, "this node loads no files")
                    .runRemoteTask(request, context);
        }
        PartTargets.Target target = PartTargets.decodeTarget(storage, request.getTarget());
        return cancellation.runWithCancellableWaits(() -> writePart(request, repeatPolicy, target, context));
    }

    private WriteResponse writePart(
            WriteRequest request,
            Write.RepeatPolicy repeatPolicy,
            PartTargets.Target target,
            ExecutionContext context) {
        try (ChangeWriter writer = new ChangeWriter(
                Write.Kind.valueOf(request.getKind()),
                repeatPolicy,
                target.table(),
                request.getInheritedColumnIndexesList(),
                target.workspace())) {
            try (RowStream changes = executor.prepareQuery(
                            PlanEncoding.decodePlan(request.getQuery().getPlan()))
                    .execute(context)) {
                applyChanges(changes, writer, request.getFileRowCount(), context.cancellation());
            }
            return WriteResponse.newBuilder()
                    .setPart(writer.getTableWriter().finishPart())
                    .setRowCount(writer.getRowCount())
                    .build();
        }
    }

    private ByteString serveRequest(ByteString bytes, Cancellation cancellation) throws InvalidProtocolBufferException {
        WriteRequest request = WriteRequest.parseFrom(bytes);
        scanWorker.acceptTask(request.getQuery(), cancellation);
        try {
            return runTask(request, new RemoteSession(request.getQuery().getSession()), cancellation)
                    .toByteString();
        } catch (WharfException error) {
            return WriteResponse.newBuilder()
                    .setError(ErrorEncoding.encodeError(error))
                    .build()
                    .toByteString();
        }
    }

    private static void applyChanges(
            RowStream changes, ChangeWriter writer, int fileRowCount, Cancellation cancellation) {
        int unendedRowCount = 0;
        for (RowBatch batch = changes.readBatch(); batch != null; batch = changes.readBatch()) {
            cancellation.throwIfCancelled();
            if (fileRowCount == 0) {
                var _ = writer.applyBatch(batch);
                continue;
            }
            for (int start = 0; start < batch.rowCount(); ) {
                int count = Math.min(batch.rowCount() - start, fileRowCount - unendedRowCount);
                var _ = writer.applyBatch(
                        count == batch.rowCount()
                                ? batch
                                : batch.gather(Indexes.createRange(start, start + count), count));
                start += count;
                unendedRowCount = (unendedRowCount + count) % fileRowCount;
                if (unendedRowCount == 0) {
                    writer.getTableWriter().endFile();
                }
            }
        }
    }
}
