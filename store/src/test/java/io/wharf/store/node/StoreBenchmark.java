package io.wharf.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.store.FileChannels;
import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStoreContract;
import io.wharf.store.ReplicatedObjectStore;
import io.wharf.store.StorageNodeStatus;
import io.wharf.store.protocol.Witnesses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures log writes, open loop, against three storage processes on loopback: alone, beside bulk traffic, and while a
 * node is killed and catches up. Run it with {@code mvn -pl store -am test -Dtest=StoreBenchmark}.
 */
class StoreBenchmark {
    private static final String SECRET = "benchmark";
    private static final Duration PHASE = Duration.ofSeconds(Long.getLong("wharf.benchmark.seconds", 5));
    private static final int FILE_BYTES = 64 << 20;
    private static final int PROCESS_COUNT = 3 + Integer.getInteger("wharf.benchmark.witnesses", 1);

    @TempDir
    private Path directory;

    private final Map<Integer, InetSocketAddress> addresses = new TreeMap<>();
    private final Map<Integer, Process> processes = new HashMap<>();
    private long nextSlot;

    /** Runs one storage node. The arguments are its directory, its index and the ports of the three nodes and the witnesses. */
    public static void main(String[] arguments) {
        Map<Integer, InetSocketAddress> addresses = new TreeMap<>();
        Arrays.stream(arguments, 2, arguments.length)
                .forEach(port -> addresses.put(
                        getNodeIndex(addresses.size()),
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(port))));
        StorageNodeConfig config =
                new StorageNodeConfig(Path.of(arguments[0]), Integer.parseInt(arguments[1]), addresses);
        StorageNode.startNode(config, new RpcTransport("benchmark", 1, SECRET)).awaitTermination();
    }

    @AfterEach
    void stopNodes() {
        processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void measureStore() throws IOException {
        for (int index = 0; index < PROCESS_COUNT; index++) {
            try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                addresses.put(getNodeIndex(index), (InetSocketAddress) socket.getLocalSocketAddress());
            }
        }
        for (int node = 0; node < 3; node++) {
            StorageNode.formatDirectory(new StorageNodeConfig(directory.resolve("node-" + node), node, addresses));
        }
        for (int node : addresses.keySet()) {
            startNode(node);
        }
        Path sourceFile = Files.write(
                directory.resolve("source"),
                ObjectStoreContract.createRandomContent(FILE_BYTES).toByteArray());
        try (RpcTransport transport = new RpcTransport("benchmark", 1, SECRET);
                ReplicatedObjectStore store = new ReplicatedObjectStore(addresses, transport, "ingest");
                ReplicatedObjectStore bulkStore = new ReplicatedObjectStore(addresses, transport, "etl")) {
            addresses.keySet().forEach(node -> awaitUp(store, node));
            bulkStore.putFile("download", sourceFile);
            measureLog("warm-up", store, 32 << 10, 2000);
            measureDiskFloor(32 << 10, 200);
            measureLog("alone", store, 32 << 10, 200);
            measureLog("alone", store, 256 << 10, 100);
            measureDiskFloor(1 << 20, 25);
            measureLog("alone", store, 1 << 20, 25);
            Runnable upload = () -> bulkStore.putFile("upload", sourceFile);
            Runnable download = () -> {
                // A file that is deleted at once never reaches the disk, as if the reader had a disk of its own.
                Path targetFile = directory.resolve("target");
                assertThat(bulkStore.getFile("download", targetFile)
                                && targetFile.toFile().delete())
                        .isTrue();
            };
            measureBeside("upload", upload, store, 32 << 10, 200);
            measureBeside("upload", upload, store, 256 << 10, 100);
            measureBeside("download", download, store, 32 << 10, 200);

            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(processes.get(0)::destroyForcibly);
            measureLog("kill -9 of a node", store, 32 << 10, 200);
            long startNanos = System.nanoTime();
            startNode(0);
            CompletableFuture<Long> catchUp = CompletableFuture.supplyAsync(() -> awaitUp(store, 0) - startNanos);
            measureLog("catch-up of that node", store, 32 << 10, 200);
            System.out.printf("RESULT process start to up: %d ms%n", catchUp.join() / 1_000_000);

            stopNodes();
            for (int node : addresses.keySet()) {
                startNode(node);
            }
            IntStream.range(0, 3).forEach(node -> awaitUp(store, node));
            assertThat(store.listAllObjects("log/"))
                    .as("entries after kill -9 of all nodes")
                    .hasSize((int) nextSlot);
            assertThat(store.getObject("log/%020d".formatted(nextSlot - 1))).isPresent();
        }
    }

    /** Appends to a log and trims it to its last 500 entries, with purges every 300 ms. */
    @Test
    void measureChurn() throws IOException {
        ByteString content = ObjectStoreContract.createRandomContent(64 << 10);
        try (LocalStorageCluster cluster = new LocalStorageCluster(directory, 3)) {
            ObjectStore store = cluster.createClient(Duration.ofSeconds(30));
            for (int slot = 1; slot <= 16_000; slot++) {
                assertThat(store.putObjectIfAbsent("log/%020d".formatted(slot), content))
                        .isPresent();
                store.deleteObject("log/%020d".formatted(Math.max(0, slot - 500)));
                if (slot % 2000 == 0) {
                    long startNanos = System.nanoTime();
                    assertThat(store.listAllObjects("log/")).hasSize(500);
                    long listMillis = (System.nanoTime() - startNanos) / 1_000_000;
                    try (Stream<Path> files =
                            Files.list(cluster.getConfig(0).directory().resolve("records"))) {
                        System.out.printf(
                                "RESULT after %d entries: %d MiB on a node, listing %d ms%n",
                                slot,
                                files.mapToLong(file -> file.toFile().length()).sum() >> 20,
                                listMillis);
                    }
                }
            }
        }
    }

    private static int getNodeIndex(int processIndex) {
        return processIndex < 3 ? processIndex : Witnesses.getNodeIndex(processIndex - 3);
    }

    private void startNode(int node) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xms1g",
                "-Xmx1g",
                "-XX:+UseZGC",
                "-XX:+AlwaysPreTouch",
                "-XX:ActiveProcessorCount=4",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                StoreBenchmark.class.getName(),
                directory.resolve("node-" + node).toString(),
                Integer.toString(node)));
        addresses.values().forEach(address -> command.add(Integer.toString(address.getPort())));
        processes.put(
                node,
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(directory.resolve("log-" + node).toFile())
                        .start());
    }

    /** Returns the time at which the node was seen to be up. */
    @CanIgnoreReturnValue
    private static long awaitUp(ReplicatedObjectStore store, int node) {
        Awaitility.await()
                .atMost(Duration.ofMinutes(1))
                .until(() -> store.fetchNodeStatus(node, Duration.ofSeconds(1))
                        .filter(status -> status.state() == StorageNodeStatus.State.UP)
                        .isPresent());
        return System.nanoTime();
    }

    private void measureBeside(
            String name, Runnable transfer, ReplicatedObjectStore store, int entryBytes, int entriesPerSecond) {
        long startNanos = System.nanoTime();
        CompletableFuture<Double> throughput = CompletableFuture.supplyAsync(() -> {
            long byteCount = 0;
            for (; System.nanoTime() - startNanos < PHASE.toNanos(); byteCount += FILE_BYTES) {
                transfer.run();
            }
            return (byteCount >> 20) * 1e9 / (System.nanoTime() - startNanos);
        });
        measureLog("beside " + name, store, entryBytes, entriesPerSecond);
        System.out.printf("RESULT   %s: %.0f MiB/s%n", name, throughput.join());
    }

    private void measureLog(String name, ReplicatedObjectStore store, int entryBytes, int entriesPerSecond) {
        StorageNodeStatus before = store.fetchNodeStatus(1, PHASE).orElseThrow();
        measureWrites(
                name,
                entryBytes,
                entriesPerSecond,
                content -> assertThat(store.putObjectIfAbsent("log/%020d".formatted(nextSlot++), content))
                        .isPresent());
        StorageNodeStatus after = store.fetchNodeStatus(1, PHASE).orElseThrow();
        System.out.printf(
                "RESULT   mean write batch on a node: %d us%n",
                (after.getCounter("write_microseconds") - before.getCounter("write_microseconds"))
                        / (after.getCounter("write_batches") - before.getCounter("write_batches")));
    }

    /** One process overwrites and syncs one file: no store on this disk can be faster. */
    private void measureDiskFloor(int entryBytes, int entriesPerSecond) throws IOException {
        try (FileChannel file = FileChannel.open(
                directory.resolve("floor"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.DSYNC)) {
            measureWrites(
                    "disk floor",
                    entryBytes,
                    entriesPerSecond,
                    content -> FileChannels.writeFully(file, 0, content.asReadOnlyByteBuffer()));
        }
    }

    /** The owner of a log has one write in flight and batches what is due, so an entry covers all overdue send times. */
    private static void measureWrites(String name, int entryBytes, int entriesPerSecond, Consumer<ByteString> writer) {
        ByteString content = ObjectStoreContract.createRandomContent(entryBytes);
        Histogram latencies = new Histogram(3);
        long intervalNanos = 1_000_000_000L / entriesPerSecond;
        long dueNanos = System.nanoTime();
        long endNanos = dueNanos + PHASE.toNanos();
        while (dueNanos < endNanos) {
            while (System.nanoTime() < dueNanos) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            long sendNanos = System.nanoTime();
            writer.accept(content);
            for (long nowNanos = System.nanoTime(); dueNanos <= sendNanos; dueNanos += intervalNanos) {
                latencies.recordValue(nowNanos - dueNanos);
            }
        }
        System.out.printf(
                "RESULT %d KiB at %d/s, %s: p50 %.2f ms, p99 %.2f ms, max %.1f ms%n",
                entryBytes >> 10,
                entriesPerSecond,
                name,
                latencies.getValueAtPercentile(50) / 1e6,
                latencies.getValueAtPercentile(99) / 1e6,
                latencies.getMaxValue() / 1e6);
    }
}
