package io.wharf.executor.general;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sends signals to the worker processes of one executor. */
@Timeout(180)
@Tag("slow")
class WorkerFailureTest {
    private static final String HEAVY_QUERY = "SELECT count(*) FROM generate_series(1, 3000000)";
    private static final String LIGHT_RESULT = "SELECT i FROM generate_series(1, 1000000) i";
    private static final String HEAVY_RESULT = "SELECT i FROM generate_series(1, 100000000) i";
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    private static Path directory;

    private static TestDatabase database;

    @BeforeAll
    static void openDatabase() {
        database = new TestDatabase(
                directory,
                settings -> new GeneralExecutorSettings(
                        directory, settings.light(), settings.heavy(), settings.maxLightRowCount(), TIMEOUT, TIMEOUT));
        database.executeStatement("CREATE TABLE t (id int, code text)");
        database.executeStatement("INSERT INTO t VALUES (1, 'a'), (2, 'b'), (4, NULL)");
        database.executeStatement("DELETE FROM t WHERE id = 2");
    }

    @BeforeEach
    @AfterEach
    void assertBothLanesAnswer() {
        assertThat(database.runQuery("SELECT sum(id), max(code) FROM t")).isEqualTo("5|a");
        assertThat(database.runQuery(HEAVY_QUERY)).isEqualTo("3000000");
    }

    @AfterAll
    static void closeDatabase() {
        database.close();
        assertThat(findWorker("light")).isEmpty();
        assertThat(findWorker("heavy")).isEmpty();
    }

    @Test
    void crashFailsOnlyThePartlyReadResultsOfItsWorker() throws Exception {
        try (RowStream light = database.startQuery(LIGHT_RESULT, new Cancellation());
                RowStream heavy = database.startQuery(HEAVY_RESULT, new Cancellation())) {
            ProcessHandle worker = findWorker("heavy").orElseThrow();
            sendSignal(worker, "SEGV");
            worker.onExit().get();
            WharfException error = catchThrowableOfType(WharfException.class, heavy::readAllBatches);
            assertThat(error.getSqlState()).isEqualTo(SqlState.SYSTEM_ERROR);
            assertThat(error).hasMessageStartingWith("the heavy query worker process");
            assertThat(light.readAllBatches().stream()
                            .mapToInt(RowBatch::rowCount)
                            .sum())
                    .isEqualTo(1_000_000);
            await("a restart without a query")
                    .atMost(TIMEOUT)
                    .until(() -> findWorker("heavy").isPresent());
        }
    }

    @Test
    void rerunsQueryThatHasReturnedNoRows() throws Exception {
        ProcessHandle worker = findWorker("light").orElseThrow();
        sendSignal(worker, "STOP");
        CompletableFuture<String> result = CompletableFuture.supplyAsync(
                () -> database.runQuery("SELECT sum(id) FROM t"), Thread::startVirtualThread);
        await().during(Duration.ofMillis(300)).until(() -> !result.isDone());
        worker.destroyForcibly();
        assertThat(result.get()).isEqualTo("5");
    }

    @Test
    void cancelsQueryOfSuspendedWorker() throws Exception {
        ProcessHandle worker = findWorker("heavy").orElseThrow();
        sendSignal(worker, "STOP");
        try {
            assertCancelled(HEAVY_QUERY);
        } finally {
            sendSignal(worker, "CONT");
        }
    }

    @Test
    void cancellationStopsTheComputation() {
        ProcessHandle worker = findWorker("heavy").orElseThrow();
        assertCancelled("SELECT count(*) FROM generate_series(1, 1000000000000000) i WHERE i % 7 = 8");
        await().atMost(Duration.ofSeconds(30)).until(() -> {
            Duration initialCpuTime = worker.info().totalCpuDuration().orElseThrow();
            Thread.sleep(300);
            return worker.info().totalCpuDuration().orElseThrow().equals(initialCpuTime);
        });
    }

    @Test
    void reportsExhaustedHeap() {
        // The cast is evaluated in Java, on one argument of 300 MB.
        WharfException error = catchThrowableOfType(
                WharfException.class,
                () -> database.runQuery(
                        "SELECT replace(repeat('x', 1000) || i, 'x', repeat(' ', 300000))::numeric FROM generate_series(1, 3000000) i WHERE i = 1"));
        assertThat(error.getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY);
        assertThat(error).hasMessage("the heavy query worker process ran out of memory in its heap of 256 MiB");
    }

    @Test
    void endsWorkerThatExceedsItsResidentMemory() {
        // A series with a computed end is one list, here of 6 GB, which DuckDB's memory limit does not cover.
        WharfException error = catchThrowableOfType(
                WharfException.class,
                () -> database.runQuery("SELECT count(*) FROM t, generate_series(1, id * 150000000)"));
        assertThat(error).hasMessageMatching("the .* query worker process exceeded its limit of .* resident memory");
        assertThat(error.getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY);
    }

    @Test
    void refusesConnectionWithoutToken() throws IOException {
        Path workingDirectory =
                Path.of("/proc/" + findWorker("light").orElseThrow().pid() + "/cwd");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(workingDirectory)))
                .isEqualTo("rwx------");
        try (SocketChannel socket =
                SocketChannel.open(UnixDomainSocketAddress.of(workingDirectory.resolve("socket")))) {
            socket.write(StandardCharsets.US_ASCII.encode(new UUID(0, 0).toString()));
            assertThat(socket.read(ByteBuffer.allocate(1))).isEqualTo(-1);
        }
    }

    @Test
    void evaluatesSessionFunctionsInTheNode() {
        assertThat(database.runQuery("SELECT count(current_setting(code, true)) FROM t"))
                .isEqualTo("0");
        assertThatThrownBy(() -> database.runQuery("SELECT current_setting(code) FROM t"))
                .hasMessage("unrecognized configuration parameter \"a\"");
    }

    private static void assertCancelled(String sql) {
        Cancellation cancellation = new Cancellation();
        WharfException reason = new WharfException(SqlState.QUERY_CANCELED, "statement timeout");
        CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS).execute(() -> cancellation.cancel(reason));
        assertThatThrownBy(() -> database.startQuery(sql, cancellation)).isSameAs(reason);
    }

    private static Optional<ProcessHandle> findWorker(String laneName) {
        String crashFile = directory.resolve(laneName + ".crash").toString();
        return ProcessHandle.current()
                .children()
                .filter(child -> child.info().commandLine().orElse("").contains(crashFile))
                .findFirst();
    }

    private static void sendSignal(ProcessHandle process, String signalName) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("bash", "-c", "kill -s " + signalName + " " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
    }
}
