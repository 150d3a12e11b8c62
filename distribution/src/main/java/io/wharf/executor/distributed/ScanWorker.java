package io.wharf.executor.distributed;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.Cancellation;
import io.wharf.common.ClusterFormat;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.rpc.RpcServer;
import io.wharf.data.SessionContext;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.proto.PartRequest;
import io.wharf.sql.plan.Plan;
import io.wharf.table.TableStorage;
import io.wharf.table.state.TableSubsets;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Accepts the tasks of other nodes' queries and writes. A request holds the plan and the segments, so a worker needs no
 * state of the database. Closing a connection cancels its tasks.
 */
public final class ScanWorker {
    /** Must rise when the messages or the meaning of a {@link Plan} change. */
    private static final int MESSAGE_VERSION = 6;

    static final int PROTOCOL_VERSION = Objects.hash(
            MESSAGE_VERSION, ClusterFormat.LATEST_VERSION, RecordFingerprint.computeFingerprint(Plan.class));

    static final int PING_METHOD_ID = 101;

    /** Turns the request for one part into its response. */
    interface PartHandler {
        ByteString runPart(ByteString request, Cancellation cancellation) throws InvalidProtocolBufferException;
    }

    private final TableStorage storage;
    private final String groupName;
    private final AtomicLong startedPartCount = new AtomicLong();
    private final AtomicInteger runningPartCount = new AtomicInteger();

    public ScanWorker(TableStorage storage, String groupName) {

        this.storage = storage;
        this.groupName = groupName;
    }

    public void registerHandlers(RpcServer server) {
        server.registerHandler(PING_METHOD_ID, (_, _) -> CompletableFuture.completedFuture(ByteString.EMPTY));
    }

    public long getStartedPartCount() {
        return startedPartCount.get();
    }

    public int getRunningPartCount() {
        return runningPartCount.get();
    }

    void registerPartHandler(RpcServer server, int methodId, PartHandler handler) {
        server.registerHandler(methodId, (connection, request) -> {
            Cancellation cancellation = new Cancellation();
            connection.addCloseListener(() -> cancelPart(cancellation));
            return CompletableFuture.supplyAsync(
                    () -> serveRequest(handler, request, cancellation), Thread::startVirtualThread);
        });
    }

    /** Cancelling takes locks of the executor, so it must not run on the event loop. */
    static void cancelPart(Cancellation cancellation) {
        Thread.startVirtualThread(() -> cancellation.cancel(
                new WharfException(SqlState.QUERY_CANCELED, "the coordinator no longer needs the task")));
    }

    /** Applies the statement's quota, admission and deadline to {@code cancellation}. The task then ends in time even if its coordinator is paused. */
    void acceptTask(PartRequest request, Cancellation cancellation) {
        checkOrigin(request);
        cancellation.setQuota(RemoteSession.decodeQuota(request));
        if (request.hasAdmissionAgeNanos()) {
            cancellation.recordAdmission(System.nanoTime() - request.getAdmissionAgeNanos());
        }
        if (request.hasRemainingNanos()) {
            cancellation.setDeadlineNanos(OptionalLong.of(System.nanoTime() + request.getRemainingNanos()));
            Future<?> timeout = ForkJoinPool.commonPool()
                    .schedule(() -> cancelPart(cancellation), request.getRemainingNanos(), TimeUnit.NANOSECONDS);
            var _ = cancellation.addListener(() -> timeout.cancel(false));
        }
    }

    /** Refuses a request from another group or release. */
    void checkOrigin(PartRequest request) {
        if (request.getProtocolVersion() != PROTOCOL_VERSION
                || !request.getGroupName().equals(groupName)) {
            throw new IllegalArgumentException(
                    "the request has protocol_version %d and group_name %s, but this node has %d and %s"
                            .formatted(
                                    request.getProtocolVersion(), request.getGroupName(), PROTOCOL_VERSION, groupName));
        }
    }

    ExecutionContext createContext(PartRequest request, SessionContext session, Cancellation cancellation)
            throws InvalidProtocolBufferException {
        return new ExecutionContext(
                TableSubsets.decodeSnapshot(storage, request.getTablesList()),
                List.of(),
                _ -> List.of(),
                session,
                cancellation);
    }

    private ByteString serveRequest(PartHandler handler, ByteString request, Cancellation cancellation) {
        startedPartCount.incrementAndGet();
        runningPartCount.incrementAndGet();
        try {
            return handler.runPart(request, cancellation);
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        } finally {
            runningPartCount.decrementAndGet();
        }
    }
}
