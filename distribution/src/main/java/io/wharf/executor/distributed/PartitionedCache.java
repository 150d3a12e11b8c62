package io.wharf.executor.distributed;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.common.rpc.RpcClient;
import io.wharf.common.rpc.RpcServer;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.executor.proto.BlockRequest;
import io.wharf.table.cache.BlockCache;
import io.wharf.table.cache.PeerBlocks;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.proto.ObjectReference;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Partitions the block cache among the nodes of a group, so that more nodes add cache. An object's home is the node that
 * distributed scans prefer for it. Nodes need not agree on that, since objects are immutable and a home never forwards a request.
 * Thread-safe.
 */
public final class PartitionedCache implements PeerBlocks {
    static final int METHOD_ID = 110;

    /** A larger read goes to the store, so that it does not delay the lookups on the same connection. */
    private static final int MAX_REQUEST_BYTES = 2 << 20;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final BlockCache cache;
    private final RpcTransport transport;
    private final ScanSettings settings;
    private final Duration responseTimeout;
    private final Supplier<Map<String, Peer>> peersById;
    private final MemoryAccount responseMemory = MemoryPool.HEAP.openAccount(MemoryUse.PEER_READS);

    // Guarded by this.
    private final Map<ScanPeer, Peer> peersByAddress = new HashMap<>();

    /** After {@code responseTimeout}, a read goes to the store, and so do later ones until the home node has answered. */
    public PartitionedCache(
            BlockCache cache,
            Supplier<List<ScanPeer>> peerSupplier,
            RpcTransport transport,
            ScanSettings settings,
            Duration responseTimeout) {
        this.cache = cache;
        this.transport = transport;
        this.settings = settings;
        this.responseTimeout = responseTimeout;
        peersById = Suppliers.memoizeWithExpiration(() -> updatePeers(peerSupplier.get()), Duration.ofMillis(500));
    }

    public void registerHandler(RpcServer server) {
        server.registerHandler(METHOD_ID, (_, request) -> serveRequest(BlockRequest.parseFrom(request)));
    }

    @Override
    public @Nullable HomeNode findHomeNode(String objectKey) {
        Map<String, Peer> peers = peersById.get();
        return peers.isEmpty()
                ? null
                : peers.get(FileAssignment.findPreferredNode(
                        objectKey,
                        Stream.concat(Stream.of(settings.nodeId()), peers.keySet().stream())
                                .toList()));
    }

    private synchronized Map<String, Peer> updatePeers(List<ScanPeer> addresses) {
        for (ScanPeer address :
                Sets.difference(peersByAddress.keySet(), Set.copyOf(addresses)).immutableCopy()) {
            Objects.requireNonNull(peersByAddress.remove(address)).client.close();
        }
        return addresses.stream()
                .collect(Collectors.toMap(
                        ScanPeer::nodeId, address -> peersByAddress.computeIfAbsent(address, Peer::new)));
    }

    private CompletableFuture<ByteString> serveRequest(BlockRequest request) throws IOException {
        if (!request.getGroupName().equals(settings.groupName())) {
            throw new IOException("node %s is not in group %s".formatted(settings.nodeId(), request.getGroupName()));
        }
        if (request.getRangesCount() == 0) {
            return CompletableFuture.completedFuture(ByteString.EMPTY);
        }
        ObjectReference object = ObjectReference.parseFrom(request.getObject());
        List<ByteRange> ranges = request.getRangesList().stream()
                .map(range -> new ByteRange(range.getOffset(), range.getLength()))
                .toList();
        long sizeBytes = sumLengths(ranges);
        responseMemory.acquireBytes(sizeBytes);
        return CompletableFuture.supplyAsync(
                        () -> ByteString.copyFrom(cache.readRangesForPeer(object, ranges).stream()
                                .map(UnsafeByteOperations::unsafeWrap)
                                .toList()),
                        Thread::startVirtualThread)
                .whenComplete((_, _) -> responseMemory.addBytes(-sizeBytes));
    }

    private static long sumLengths(List<ByteRange> ranges) {
        return ranges.stream().mapToLong(ByteRange::length).sum();
    }

    private final class Peer implements HomeNode {
        private final RpcClient client;

        /** The last call that failed or was late, or a probe after it. The peer is used once it has succeeded. Guarded by this. */
        private CompletableFuture<ByteString> blockingCall = CompletableFuture.completedFuture(ByteString.EMPTY);

        private long nextProbeNanos;

        Peer(ScanPeer address) {
            client = transport.createBulkClient(InetSocketAddress.createUnresolved(address.host(), address.port()));
        }

        @Override
        public Optional<List<ByteBuffer>> tryReadRanges(ObjectReference object, List<ByteRange> ranges) {
            long sizeBytes = sumLengths(ranges);
            if (sizeBytes > MAX_REQUEST_BYTES || !checkAvailability()) {
                return Optional.empty();
            }
            BlockRequest.Builder request = BlockRequest.newBuilder().setObject(object.toByteString());
            ranges.forEach(range ->
                    request.addRangesBuilder().setOffset(range.offset()).setLength(range.length()));
            CompletableFuture<ByteString> call = sendRequest(request);
            try {
                ByteString response =
                        Objects.requireNonNull(Uninterruptibles.getUninterruptibly(call, responseTimeout));
                return response.size() == sizeBytes ? Optional.of(splitResponse(response, ranges)) : Optional.empty();
            } catch (ExecutionException | TimeoutException _) {
                setBlockingCall(call);
                return Optional.empty();
            }
        }

        private synchronized boolean checkAvailability() {
            if (blockingCall.isCompletedExceptionally() && System.nanoTime() - nextProbeNanos >= 0) {
                setBlockingCall(sendRequest(BlockRequest.newBuilder()));
            }
            return blockingCall.state() == Future.State.SUCCESS;
        }

        private synchronized void setBlockingCall(CompletableFuture<ByteString> call) {
            blockingCall = call;
            nextProbeNanos = System.nanoTime() + PROBE_INTERVAL_NANOS;
        }

        private CompletableFuture<ByteString> sendRequest(BlockRequest.Builder request) {
            return client.callMethod(
                    METHOD_ID,
                    request.setGroupName(settings.groupName()).build().toByteString(),
                    CALL_TIMEOUT);
        }

        private static List<ByteBuffer> splitResponse(ByteString response, List<ByteRange> ranges) {
            List<ByteBuffer> contents = new ArrayList<>();
            int offset = 0;
            for (ByteRange range : ranges) {
                contents.add(response.substring(offset, offset + range.length())
                        .asReadOnlyByteBuffer()
                        .slice());
                offset += range.length();
            }
            return contents;
        }
    }
}
