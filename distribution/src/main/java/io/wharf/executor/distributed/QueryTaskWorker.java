package io.wharf.executor.distributed;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.Cancellation;
import io.wharf.common.WharfException;
import io.wharf.common.rpc.RpcServer;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.proto.PartRequest;
import io.wharf.executor.proto.PartResponse;
import io.wharf.executor.proto.QueryTaskRequest;
import io.wharf.sql.plan.Plan;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Runs the tasks of distributed queries, and stores their rows for the tasks of later stages. */
public final class QueryTaskWorker {
    static final int RUN_TASK_METHOD_ID = 103;
    static final int RELEASE_TASK_METHOD_ID = 104;

    private final ScanWorker scanWorker;
    private final QueryExecutor executor;
    private final ExchangeService exchanges;
    private final Map<String, Cancellation> cancellationsByOutputId = new ConcurrentHashMap<>();

    /** {@code executor} is the general executor of this node. */
    public QueryTaskWorker(ScanWorker scanWorker, QueryExecutor executor, ExchangeService exchanges) {
        this.scanWorker = scanWorker;
        this.executor = executor;
        this.exchanges = exchanges;
    }

    public void registerHandlers(RpcServer server) {
        exchanges.registerHandler(server);
        scanWorker.registerPartHandler(
                server,
                RUN_TASK_METHOD_ID,
                (request, cancellation) -> serveRequest(QueryTaskRequest.parseFrom(request), cancellation)
                        .toByteString());
        server.registerHandler(RELEASE_TASK_METHOD_ID, (_, outputId) -> {
            Optional.ofNullable(cancellationsByOutputId.get(outputId.toStringUtf8()))
                    .ifPresent(ScanWorker::cancelPart);
            return CompletableFuture.completedFuture(ByteString.EMPTY);
        });
    }

    QueryExecutor getExecutor() {
        return executor;
    }

    ExchangeService getExchanges() {
        return exchanges;
    }

    /** Runs {@code plan} in place of the query of {@code request}. The caller releases the output, even after a failure. */
    PartResponse runTask(QueryTaskRequest request, Plan plan, ExecutionContext context) {
        TaskOutput output = exchanges.createOutput(request.getOutputId(), request.getPartitionCount());
        TaskInputs inputs = new TaskInputs(request.getInputsList(), exchanges, context.cancellation());
        try {
            new OutputPartitioner(output, plan.getOutputTypes(), request.getKeyIndexesList(), exchanges.getAccount())
                    .writeRows(executor.prepareBulkQuery(plan).execute(inputs.addToContext(context)));
        } catch (WharfException failure) {
            inputs.throwIfLost();
            throw failure;
        }
        return output.describePartitions();
    }

    /** {@code cancellation} outlasts the call, and then releases the output. */
    private PartResponse serveRequest(QueryTaskRequest request, Cancellation cancellation)
            throws InvalidProtocolBufferException {
        PartRequest query = request.getQuery();
        scanWorker.acceptTask(query, cancellation);
        String outputId = request.getOutputId();
        cancellationsByOutputId.put(outputId, cancellation);
        try {
            return runTask(
                    request,
                    PlanEncoding.decodePlan(query.getPlan()),
                    scanWorker.createContext(query, new RemoteSession(query.getSession()), cancellation));
        } catch (OutputLostException loss) {
            return PartResponse.newBuilder().setLostNodeId(loss.getNodeId()).build();
        } catch (WharfException error) {
            return PartResponse.newBuilder()
                    .setError(ErrorEncoding.encodeError(error))
                    .build();
        } finally {
            var _ = cancellation.addListener(() -> {
                cancellationsByOutputId.remove(outputId);
                exchanges.releaseOutput(outputId);
            });
        }
    }
}
