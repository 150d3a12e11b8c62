package io.wharf.store.protocol;

import com.google.protobuf.ByteString;
import io.wharf.common.rpc.RpcClient;
import io.wharf.common.rpc.RpcException;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real clock and network. Bulk requests have their own connections and threads, on both ends. */
public final class RpcEnvironment implements Environment, AutoCloseable {
    public static final int REQUEST_METHOD_ID = 100;
    public static final int STATUS_METHOD_ID = 101;

    private static final Logger LOG = LoggerFactory.getLogger(RpcEnvironment.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);
    private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final RpcTransport voteTransport;
    private final RpcTransport bulkTransport;
    private final List<RpcClient> voteClients;
    private final List<RpcClient> bulkClients;
    private final AtomicLongArray reconnectTimesNanos;
    private final SecureRandom random = new SecureRandom();
    private final AtomicBoolean misconfigurationLogged = new AtomicBoolean();

    /** Uses only the credentials of {@code transport}. */
    public RpcEnvironment(List<InetSocketAddress> nodeAddresses, RpcTransport transport) {
        voteTransport = transport.createSibling("store-client", 1);
        bulkTransport = transport.createSibling("store-client-bulk", 2);
        voteClients = nodeAddresses.stream().map(voteTransport::createClient).toList();
        bulkClients =
                nodeAddresses.stream().map(bulkTransport::createBulkClient).toList();
        long[] times = new long[nodeAddresses.size()];
        Arrays.fill(times, System.nanoTime());
        reconnectTimesNanos = new AtomicLongArray(times);
    }

    public RpcClient getClient(int node) {
        return voteClients.get(node);
    }

    @Override
    public Exchange openExchange() {
        return new RpcExchange();
    }

    @Override
    public long getTimeNanos() {
        return System.nanoTime();
    }

    @Override
    public long drawRandomLong() {
        return random.nextLong();
    }

    @Override
    public void close() {
        voteTransport.close();
        bulkTransport.close();
    }

    private Reply decodeReply(int node, @Nullable ByteString payload, @Nullable Throwable failure) {
        if (payload == null) {
            if (failure instanceof RpcException e && e.getReason() == RpcException.Reason.CONNECTION_REFUSED) {
                reconnectTimesNanos.set(node, System.nanoTime() + RECONNECT_DELAY_NANOS);
            } else if (failure instanceof RpcException e
                    && e.getReason() == RpcException.Reason.AUTHENTICATION_FAILED) {
                logMisconfiguration(node, "has another cluster secret");
            }
            return Reply.getDefaultInstance();
        }
        Reply reply = Messages.parseMessage(Reply.parser(), payload);
        if (reply.getNodeIndex() != node || reply.getNodeCount() != voteClients.size()) {
            logMisconfiguration(node, "is node " + reply.getNodeIndex() + " of " + reply.getNodeCount());
            return Reply.getDefaultInstance();
        }
        return reply;
    }

    private void logMisconfiguration(int node, String problem) {
        if (!misconfigurationLogged.getAndSet(true)) {
            LOG.error(
                    "storage node {} of {} at {} {}",
                    node,
                    voteClients.size(),
                    getClient(node).getAddress(),
                    problem);
        }
    }

    private final class RpcExchange implements Exchange {
        private final BlockingQueue<Response> responses = new LinkedBlockingQueue<>();

        @Override
        public void sendRequest(List<Integer> nodes, Request request, long tag) {
            ByteString payload = request.toByteString();

            for (int node : nodes) {
                if (System.nanoTime() - reconnectTimesNanos.get(node) < 0) {
                    responses.add(new Response(node, tag, Reply.getDefaultInstance()));
                    continue;
                }
                var _ = (request.hasBulkGroup() ? bulkClients : voteClients)
                        .get(node)
                        .callMethod(REQUEST_METHOD_ID, payload, CALL_TIMEOUT)
                        .whenComplete((reply, failure) ->
                                responses.add(new Response(node, tag, decodeReply(node, reply, failure))));
            }
        }

        @Override
        public @Nullable Response takeResponse(long deadlineNanos) {
            try {
                return responses.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new StoreUnavailableException("interrupted while waiting for a storage node", e);
            }
        }
    }
}
