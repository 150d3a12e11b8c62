package io.wharf.executor.distributed;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.Cancellation;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.rpc.RpcServer;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.executor.proto.OutputSlice;
import io.wharf.executor.proto.PageRequest;
import io.wharf.executor.proto.PageResponse;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Holds the outputs of this node's tasks, and moves their pages between the nodes of the group. Readers pull, one page at a time. Thread-safe. */
public final class ExchangeService {
    static final int READ_PAGE_METHOD_ID = 105;

    /** Bounds the responses that a node queues for another. */
    private static final int MAX_READS_PER_PEER = 8;

    private record PeerReader(PeerConnection connection, Semaphore permits) {}

    private final ScanSettings settings;
    private final Supplier<List<ScanPeer>> peerSupplier;
    private final RpcTransport transport;
    private final MemoryAccount account;
    private final Path spillDirectory;
    private final Map<String, TaskOutput> outputsById = new ConcurrentHashMap<>();
    private final Map<ScanPeer, PeerReader> readersByPeer = new ConcurrentHashMap<>();
    private final LongAdder receivedBytes = new LongAdder();

    /** {@code peerSupplier} returns, without I/O, the other running nodes of the group. */
    public ExchangeService(
            ScanSettings settings,
            Supplier<List<ScanPeer>> peerSupplier,
            RpcTransport transport,
            MemoryAccount account,
            Path spillDirectory) {
        this.settings = settings;
        this.peerSupplier = peerSupplier;
        this.transport = transport;
        this.account = account;
        this.spillDirectory = spillDirectory;
    }

    public int getOutputCount() {
        return outputsById.size();
    }

    public long getReceivedBytes() {
        return receivedBytes.sum();
    }

    void registerHandler(RpcServer server) {
        server.registerHandler(
                READ_PAGE_METHOD_ID,
                (_, bytes) -> CompletableFuture.supplyAsync(() -> servePage(bytes), Thread::startVirtualThread));
    }

    MemoryAccount getAccount() {
        return account;
    }

    TaskOutput createOutput(String outputId, int partitionCount) {
        TaskOutput output = new TaskOutput(partitionCount, account, spillDirectory);
        outputsById.put(outputId, output);
        return output;
    }

    void releaseOutput(String outputId) {
        Optional.ofNullable(outputsById.remove(outputId)).ifPresent(TaskOutput::close);
    }

    /** Returns the encoded batches of a page, or throws {@link OutputLostException}. */
    List<ByteString> readPage(OutputSlice slice, int pageIndex, Cancellation cancellation) {
        PageRequest request = PageRequest.newBuilder()
                .setGroupName(settings.groupName())
                .setSlice(slice)
                .setPageIndex(pageIndex)
                .build();
        try {
            return TaskOutput.verifyPage(
                    slice.getNodeId().equals(settings.nodeId())
                            ? readLocalPage(request)
                            : fetchPage(request, cancellation));
        } catch (RuntimeException failure) {
            cancellation.throwIfCancelled();
            throw new OutputLostException(slice.getNodeId(), failure);
        }
    }

    private PageResponse fetchPage(PageRequest request, Cancellation cancellation) {
        ScanPeer peer = peerSupplier.get().stream()
                .filter(candidate ->
                        candidate.nodeId().equals(request.getSlice().getNodeId()))
                .findFirst()
                .orElseThrow();
        PeerReader reader = readersByPeer.computeIfAbsent(
                peer,
                _ -> new PeerReader(
                        new PeerConnection(peer, transport, settings.pingTimeout()),
                        new Semaphore(MAX_READS_PER_PEER)));
        return cancellation.runWithCancellableWaits(() -> {
            Cancellation.acquireCancellably(reader.permits, 1);
            try {
                PageResponse page =
                        reader.connection.callMethod(READ_PAGE_METHOD_ID, request, PageResponse.parser(), cancellation);
                receivedBytes.add(page.getSerializedSize());
                return page;
            } finally {
                reader.permits.release();
            }
        });
    }

    private ByteString servePage(ByteString request) {
        try {
            return readLocalPage(PageRequest.parseFrom(request)).toByteString();
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private PageResponse readLocalPage(PageRequest request) {
        TaskOutput output = outputsById.get(request.getSlice().getOutputId());
        if (output == null || !request.getGroupName().equals(settings.groupName())) {
            throw new IllegalArgumentException("this node has no output_id %s for group_name %s"
                    .formatted(request.getSlice().getOutputId(), request.getGroupName()));
        }
        return output.readPage(request.getSlice(), request.getPageIndex());
    }
}
