package io.wharf.store.node;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.ThreadScheduling;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.replica.DiskWatchdog;
import io.wharf.store.replica.NodeReplicas;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** The thread that applies all changes of a node. The requests that arrive during one sync share the next. */
final class WriteLoop implements AutoCloseable {
    private static final long MAX_QUEUED_BYTES = 256 << 20;
    private static final long MAX_BATCH_BYTES = 4 << 20;

    private record Entry(Request request, int sizeBytes, Consumer<Reply> replyConsumer) {}

    private final NodeReplicas replicas;
    private final DiskWatchdog watchdog;
    private final BulkWritePacer pacer;
    private final Consumer<Throwable> failureHandler;
    private final BlockingQueue<Entry> queue = new LinkedBlockingQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final LongAdder batchCount = new LongAdder();
    private final LongAdder batchNanos = new LongAdder();
    private final Thread thread;

    /** After any failure the loop ends and calls {@code failureHandler}: memory may no longer match the disk. */
    WriteLoop(NodeReplicas replicas, DiskWatchdog watchdog, BulkWritePacer pacer, Consumer<Throwable> failureHandler) {
        this.replicas = replicas;
        this.watchdog = watchdog;
        this.pacer = pacer;
        this.failureHandler = failureHandler;
        this.thread = ThreadScheduling.LOW_LATENCY
                .wrapFactory(Thread.ofPlatform().daemon().name("store-write").factory())
                .newThread(this::processBatches);
        thread.start();
    }

    /** Queues the request, or returns false if the queue is full. */
    boolean submitRequest(Request request, int sizeBytes, Consumer<Reply> replyConsumer) {
        if (queuedBytes.get() > MAX_QUEUED_BYTES) {
            return false;
        }
        queuedBytes.addAndGet(sizeBytes);
        return queue.add(new Entry(request, sizeBytes, replyConsumer));
    }

    /** Returns the number of batches and their total duration, syncs included. */
    Map<String, Long> getCounters() {
        return Map.of("write_batches", batchCount.sum(), "write_microseconds", batchNanos.sum() / 1000);
    }

    private void processBatches() {
        try {
            while (true) {
                List<Entry> entries = new ArrayList<>();
                List<Request> requests = new ArrayList<>();
                long batchBytes = 0;
                boolean extendsLog = false;
                for (Entry entry = queue.take();
                        entry != null;
                        entry = batchBytes < MAX_BATCH_BYTES ? queue.poll() : null) {
                    entries.add(entry);
                    requests.add(entry.request());
                    batchBytes += entry.sizeBytes();
                    extendsLog |= !entry.request().getAccept().getNextKey().isEmpty();
                }
                long startNanos = System.nanoTime();
                Runnable finishOperation = watchdog.startWrite();
                Runnable finishLogWrite = extendsLog ? pacer.startLogWrite() : () -> {};
                List<Reply> replies = replicas.processWrites(requests);
                finishLogWrite.run();
                finishOperation.run();
                batchNanos.add(System.nanoTime() - startNanos);
                batchCount.increment();
                queuedBytes.addAndGet(-batchBytes);
                for (int i = 0; i < entries.size(); i++) {
                    entries.get(i).replyConsumer().accept(replies.get(i));
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException | Error e) {
            failureHandler.accept(e);
        }
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
