package io.wharf.engine;

import io.wharf.data.SqlType;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.admission.SessionMemory;
import io.wharf.engine.admission.WriteLimits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test its own database, with a session on its owner node and one on another group's node. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class EngineTestBase {
    private static final AtomicInteger NEXT_DATABASE_NUMBER = new AtomicInteger();

    private final List<TestSession> sessions = new CopyOnWriteArrayList<>();
    TestCluster cluster;
    String databaseName;
    TestSession local;
    TestSession remote;

    WriteLimits getWriteLimits() {
        return WriteLimits.createDefault();
    }

    SessionMemory.Limits getSessionLimits() {
        return SessionMemory.Limits.createDefault();
    }

    @Nullable
    TestWriteGroup getWriteGroup() {
        return null;
    }

    boolean hasColumnCache() {
        return true;
    }

    @BeforeAll
    void startCluster(@TempDir Path directory) {
        cluster = new TestCluster(directory, getWriteLimits(), getSessionLimits(), getWriteGroup(), hasColumnCache());
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createDatabase() {
        databaseName = "test_" + NEXT_DATABASE_NUMBER.incrementAndGet();
        cluster.createDatabase(databaseName);
        local = openSession(0);
        local.execute("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL)");
        local.execute("INSERT INTO accounts VALUES (1, 100), (2, 200)");
        remote = openSession(1);
        local.execute("SET read_consistency = strong");
        remote.execute("SET read_consistency = strong");
    }

    @AfterEach
    void closeSessions() {
        sessions.forEach(TestSession::close);
        sessions.clear();
    }

    TestSession openSession(int nodeIndex) {
        return openSession(nodeIndex, TestCluster.ADMIN_NAME);
    }

    TestSession openSession(int nodeIndex, String userName) {
        TestSession session = new TestSession(cluster.getEngine(nodeIndex), userName, databaseName, Map.of());
        sessions.add(session);
        return session;
    }

    List<String> readAccounts() {
        return local.query("SELECT id, balance FROM accounts ORDER BY id");
    }

    /** Runs {@code task} for each index below {@code threadCount} at once, and rethrows any failure. */
    static void runConcurrently(int threadCount, IntConsumer task) throws Exception {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> futures = new ArrayList<>();
            IntStream.range(0, threadCount).forEach(index -> futures.add(executor.submit(() -> task.accept(index))));
            for (Future<?> future : futures) {
                future.get();
            }
        }
    }

    /** Returns accounts with the ids from {@code firstId} and a zero balance; {@code atEnd} runs after the last. */
    static RowStream streamAccounts(long firstId, int batchCount, int batchRowCount, Runnable atEnd) {
        AtomicInteger batchIndex = new AtomicInteger();
        return () -> {
            long startId = firstId + (long) batchIndex.get() * batchRowCount;
            if (batchIndex.getAndIncrement() == batchCount) {
                atEnd.run();
                return null;
            }
            long[] ids = LongStream.range(startId, startId + batchRowCount).toArray();
            return new RowBatch(
                    List.of(
                            new LongVector(SqlType.BIGINT, batchRowCount, null, ids),
                            new LongVector(SqlType.BIGINT, batchRowCount, null, new long[batchRowCount])),
                    batchRowCount);
        };
    }
}
