package io.wharf.executor.distributed;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.wharf.common.Cancellation;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.fragment.Exchange;
import io.wharf.executor.proto.OutputSlice;
import io.wharf.executor.proto.PartRequest;
import io.wharf.executor.proto.PartResponse;
import io.wharf.executor.proto.QueryTaskRequest;
import io.wharf.executor.proto.TaskInput;
import io.wharf.sql.plan.Plan;
import io.wharf.table.state.TableSubsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Runs the tasks of one query on chosen nodes. Closing it releases their outputs. Thread-safe. */
final class QueryTaskClient implements AutoCloseable {
    private final QueryTaskWorker localWorker;
    private final ExecutionContext context;
    private final ScanSettings settings;
    private final PartRequest queryTemplate;
    private final RpcTransport transport;
    private final Map<String, ScanPeer> peersById;
    private final Map<ScanPeer, PeerConnection> connectionsByPeer = new ConcurrentHashMap<>();
    private final Set<String> localOutputIds = ConcurrentHashMap.newKeySet();

    QueryTaskClient(
            QueryTaskWorker localWorker,
            List<ScanPeer> peers,
            RpcTransport transport,
            ScanSettings settings,
            ExecutionContext context) {
        this.localWorker = localWorker;
        this.context = context;
        this.settings = settings;
        this.queryTemplate = RemoteSession.createRequest(context, settings.groupName());
        this.transport = transport;
        this.peersById = Maps.uniqueIndex(peers, ScanPeer::nodeId);
    }

    StageTask.Result runTask(
            Exchange exchange,
            int partitionCount,
            StageTask task,
            List<TaskInput> inputs,
            String nodeId,
            Cancellation cancellation) {
        String outputId = UUID.randomUUID().toString();
        QueryTaskRequest.Builder request = QueryTaskRequest.newBuilder()
                .setOutputId(outputId)
                .addAllKeyIndexes(exchange.keyIndexes())
                .setPartitionCount(exchange.isHashed() ? partitionCount : 1)
                .addAllInputs(inputs);
        Plan plan = exchange.producer().plan();
        ScanPeer peer = peersById.get(nodeId);
        PeerConnection connection = peer == null
                ? null
                : connectionsByPeer.computeIfAbsent(
                        peer, _ -> new PeerConnection(peer, transport, settings.pingTimeout()));
        try {
            if (connection == null) {
                localOutputIds.add(outputId);
                return new StageTask.Result(
                        nodeId,
                        outputId,
                        localWorker.runTask(request.build(), plan, task.restrictContext(context, cancellation)));
            }
            PartRequest.Builder query =
                    RemoteSession.addTimes(queryTemplate, cancellation).setPlan(PlanEncoding.encodePlan(plan));
            task.tables().forEach(input -> query.addTables(TableSubsets.encodeSubset(input.table(), input.segments())));
            return new StageTask.Result(
                    nodeId,
                    outputId,
                    checkResponse(connection.callMethod(
                            QueryTaskWorker.RUN_TASK_METHOD_ID,
                            request.setQuery(query).build(),
                            PartResponse.parser(),
                            cancellation)));
        } catch (RuntimeException failure) {
            if (connection == null) {
                localWorker.getExchanges().releaseOutput(outputId);
            } else {
                connection.sendRequest(QueryTaskWorker.RELEASE_TASK_METHOD_ID, ByteString.copyFromUtf8(outputId));
            }
            throw failure;
        }
    }

    /** Returns {@code input} with a copy on this node in place of each slice of another node. */
    TaskInput copyRemoteSlices(TaskInput input) {
        ExchangeService exchanges = localWorker.getExchanges();
        String outputId = UUID.randomUUID().toString();
        localOutputIds.add(outputId);
        TaskOutput copy = exchanges.createOutput(outputId, 1);
        TaskInput.Builder local = TaskInput.newBuilder().setName(input.getName());
        for (OutputSlice slice : input.getSlicesList()) {
            if (slice.getNodeId().equals(settings.nodeId())) {
                local.addSlices(slice);
                continue;
            }
            for (int pageIndex = 0; pageIndex < TaskOutput.countPages(slice); pageIndex++) {
                exchanges.readPage(slice, pageIndex, context.cancellation()).forEach(rows -> copy.addBlock(0, rows));
            }
        }
        return local.addSlices(new StageTask.Result(settings.nodeId(), outputId, copy.describePartitions())
                        .sliceAllPartitions())
                .build();
    }

    /** Releases all outputs but those of the local {@code retainedInputs}. */
    void releaseOutputs(List<TaskInput> retainedInputs) {
        connectionsByPeer.values().forEach(PeerConnection::close);
        Set<String> retainedIds = retainedInputs.stream()
                .flatMap(input -> input.getSlicesList().stream())
                .map(OutputSlice::getOutputId)
                .collect(Collectors.toSet());
        Sets.difference(localOutputIds, retainedIds).forEach(localWorker.getExchanges()::releaseOutput);
    }

    @Override
    public void close() {
        releaseOutputs(List.of());
    }

    private static PartResponse checkResponse(PartResponse response) {
        if (response.hasLostNodeId()) {
            throw new OutputLostException(response.getLostNodeId(), null);
        } else if (response.hasError()) {
            throw ErrorEncoding.decodeError(response.getError());
        }
        return response;
    }
}
