package io.wharf.pgwire;

import io.wharf.common.memory.MemoryAccount;
import io.wharf.engine.api.SqlSession;
import io.wharf.engine.api.SqlSession.StatementResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Consecutive Execute messages that the session can run at once, and the responses that follow each. A client expects no
 * response before its Sync or Flush, so they wait for the first message that does not belong to the batch.
 */
final class PortalBatch {
    private static final int MAX_PORTAL_COUNT = 4096;

    /** Bounds the parameter values and the responses that wait. */
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    /** The heap for each byte of the messages: their boxed values, portals and responses. */
    private static final int BYTES_PER_MESSAGE_BYTE = 8;

    /** A batch reserves heap in such steps, after the first. It ends early if there is none. */
    private static final int RESERVATION_BYTES = 64 << 10;

    /** {@code responseIndex} is the number of deferred responses that precede the portal's result. */
    private record Entry(Portal portal, SqlSession.Execution execution, int responseIndex) {}

    /** {@code undo} reverts the effect of the response's message, if an earlier portal fails. The last one runs first. */
    private record Response(Runnable write, Runnable undo) {}

    private final SqlSession session;
    private final MessageWriter writer;
    private final MemoryAccount account;
    private List<Entry> entries = new ArrayList<>();
    private List<Response> responses = new ArrayList<>();
    private long messageBytes;
    private long reservedBytes;

    PortalBatch(SqlSession session, MessageWriter writer, MemoryAccount account) {
        this.account = account;
        this.session = session;
        this.writer = writer;
    }

    /** Defers {@code portal} and returns true, or executes the earlier portals so that the caller can execute it. */
    boolean tryAddPortal(Portal portal, int maxRowCount) {
        SqlSession.Execution execution = portal.findWholeExecution(maxRowCount);
        if (execution == null
                || entries.size() == MAX_PORTAL_COUNT
                || (!entries.isEmpty()
                        && !session.canBatch(entries.getLast().execution.statement(), execution.statement()))) {
            executePortals(false);
        }
        if (execution == null
                || (entries.isEmpty() && !session.canBatch(execution.statement(), execution.statement()))) {
            return false;
        }
        portal.markDeferred();
        return entries.add(new Entry(portal, execution, responses.size()));
    }

    boolean hasPortals() {
        return !entries.isEmpty();
    }

    /** Accounts for a received message of {@code sizeBytes}. */
    void countMessage(int sizeBytes) {
        messageBytes += sizeBytes;
        if (messageBytes > MAX_MESSAGE_BYTES || (hasPortals() && !tryReserveHeap())) {
            executePortals(false);
        }
    }

    private boolean tryReserveHeap() {
        while (messageBytes * BYTES_PER_MESSAGE_BYTE > reservedBytes + RESERVATION_BYTES) {
            if (!account.tryAcquireBytes(RESERVATION_BYTES)) {
                return false;
            }
            reservedBytes += RESERVATION_BYTES;
        }
        return true;
    }

    void releaseHeap() {
        if (reservedBytes > 0) {
            account.addBytes(-reservedBytes);
            reservedBytes = 0;
        }
    }

    /** Runs {@code response}, which writes messages, after the results of the deferred portals. */
    void writeResponse(Runnable response) {
        writeResponse(response, () -> {});
    }

    /** The same, but runs {@code undo} instead if an error discards the response. */
    void writeResponse(Runnable response, Runnable undo) {
        if (entries.isEmpty()) {
            response.run();
        } else {
            responses.add(new Response(response, undo));
        }
    }

    /** Executes the deferred portals and writes their results. An error discards the portals and responses after it. */
    void executePortals(boolean endsImplicitTransaction) {
        messageBytes = 0;
        if (entries.isEmpty()) {
            return;
        }
        Deque<Response> pendingResponses = new ArrayDeque<>(responses);
        responses = new ArrayList<>();
        try {
            executeEntries(pendingResponses, endsImplicitTransaction);
        } finally {
            pendingResponses.reversed().forEach(response -> response.undo.run());
            releaseHeap();
        }
    }

    /** Removes each response that it writes from {@code pendingResponses}. */
    private void executeEntries(Deque<Response> pendingResponses, boolean endsImplicitTransaction) {
        List<Entry> batch = entries;
        int responseCount = pendingResponses.size();
        entries = new ArrayList<>();
        long startNanos = System.nanoTime();
        List<StatementResult> results = batch.size() == 1
                ? List.of()
                : session.tryExecuteBatch(batch.stream().map(Entry::execution).toList(), endsImplicitTransaction);
        long sharedNanos = (System.nanoTime() - startNanos) / batch.size();
        for (int index = 0; index < batch.size(); index++) {
            Entry entry = batch.get(index);
            boolean isLast = index == batch.size() - 1;
            if (results.isEmpty()) {
                startNanos = System.nanoTime();
                entry.portal.executePortal(session, Long.MAX_VALUE, endsImplicitTransaction && isLast, writer);
                StatementMetrics.recordStatement(System.nanoTime() - startNanos);
            } else {
                entry.portal.writeResult(results.get(index), session.getTimeZone(), writer);
                StatementMetrics.recordStatement(sharedNanos);
            }
            int endIndex = isLast ? responseCount : batch.get(index + 1).responseIndex;
            for (int responseIndex = entry.responseIndex; responseIndex < endIndex; responseIndex++) {
                pendingResponses.removeFirst().write.run();
            }
        }
    }
}
