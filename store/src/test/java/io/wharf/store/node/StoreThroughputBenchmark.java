package io.wharf.store.node;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStoreContract;
import io.wharf.store.ReplicatedObjectStore;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Measures a running store from one client process, in closed loops. The arguments are the workload ({@code log},
 * {@code upload} or {@code download}), the thread count, the seconds, the secret file and three or more node addresses.
 */
final class StoreThroughputBenchmark {
    private static final ByteString ENTRY = ObjectStoreContract.createRandomContent(32 << 10);
    private static final ByteString FILE = ObjectStoreContract.createRandomContent(8 << 20);
    private static final int FILES_PER_THREAD = 2;
    private static final Duration WARM_UP = Duration.ofSeconds(10);

    private final ObjectStore store;
    private final String workload;
    private final LongAdder byteCount = new LongAdder();
    private volatile boolean stopped;

    private StoreThroughputBenchmark(ObjectStore store, String workload) {
        this.store = store;
        this.workload = workload;
    }

    public static void main(String[] arguments) throws Exception {
        Map<Integer, InetSocketAddress> addresses = new TreeMap<>();
        Arrays.stream(arguments, 4, arguments.length)
                .map(HostAndPort::fromString)
                .forEach(
                        node -> addresses.put(addresses.size(), new InetSocketAddress(node.getHost(), node.getPort())));
        try (RpcTransport transport = new RpcTransport(
                        "benchmark", 1, Files.readString(Path.of(arguments[3])).strip());
                ReplicatedObjectStore store = new ReplicatedObjectStore(addresses, transport, "benchmark")) {
            new StoreThroughputBenchmark(store, arguments[0])
                    .measureThroughput(
                            Integer.parseInt(arguments[1]), Duration.ofSeconds(Long.parseLong(arguments[2])));
        }
    }

    private void measureThroughput(int threadCount, Duration duration) throws InterruptedException {
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
            List<CompletableFuture<Void>> loops = Stream.generate(
                            () -> CompletableFuture.runAsync(this::runLoop, threads))
                    .limit(threadCount)
                    .toList();
            Thread.sleep(WARM_UP);
            long startCount = byteCount.sum();
            Thread.sleep(duration);
            double mebibytes = (double) (byteCount.sum() - startCount) / (1 << 20);
            stopped = true;
            loops.forEach(CompletableFuture::join);
            System.out.printf("RESULT %s: %.1f MiB/s%n", workload, mebibytes / duration.toSeconds());
        }
    }

    private void runLoop() {
        String prefix = "benchmark/" + UUID.randomUUID() + "/";
        for (long step = 0; !stopped; step++) {
            String fileKey = prefix + step % FILES_PER_THREAD;
            if (workload.equals("log")) {
                var _ = store.putObjectIfAbsent(prefix + "%020d".formatted(step), ENTRY)
                        .orElseThrow();
                byteCount.add(ENTRY.size());
            } else if (workload.equals("upload") || step < FILES_PER_THREAD) {
                store.putObject(fileKey, FILE);
                byteCount.add(workload.equals("upload") ? FILE.size() : 0);
            } else if (store.getObject(fileKey).orElseThrow().content().equals(FILE)) {
                byteCount.add(FILE.size());
            } else {
                throw new AssertionError("the content of key " + fileKey + " differs from what was written");
            }
        }
    }
}
