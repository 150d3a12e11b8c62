package io.wharf.server.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sun.management.HotSpotDiagnosticMXBean;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.engine.write.BulkWarmup;
import io.wharf.executor.bulk.KeyJoinExecutor;
import io.wharf.executor.general.GeneralExecutor;
import io.wharf.executor.general.GeneralExecutorSettings;
import io.wharf.executor.local.LocalExecutor;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.TableStorage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs {@link BulkWarmup} in the background, on an in-memory store and with one worker for each step. */
final class WarmupThread {
    private static final Logger LOG = LoggerFactory.getLogger(WarmupThread.class);
    private static final int ROUND_COUNT = 12;
    private static final long MEMORY_BYTES = 128 << 20;

    private WarmupThread() {}

    /** Returns false if the JVM has no optimizing compiler, which is the setting for a quick start of a short-lived node. */
    static boolean isWarmupEnabled() {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("TieredStopAtLevel")
                .getValue()
                .equals("4");
    }

    /** Does nothing unless {@link #isWarmupEnabled}. {@code directory} is deleted at the end. */
    static void startWarmup(Path directory) {
        if (isWarmupEnabled()) {
            Thread.ofPlatform().name("bulk-warmup").daemon().start(() -> {
                long startNanos = System.nanoTime();
                try {
                    long rowCount = runWarmup(directory, ROUND_COUNT);
                    LOG.info(
                            "warmed up bulk writes with {} rows in {} ms",
                            rowCount,
                            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
                } catch (IOException | RuntimeException exception) {
                    LOG.warn("the warm-up of bulk writes failed", exception);
                }
            });
        }
    }

    /** Returns the number of changed rows. The executors are private too, because caches know tables by their ids. */
    static long runWarmup(Path directory, int roundCount) throws IOException {
        TableStorage.Options defaults = TableStorage.Options.createDefault(directory, MEMORY_BYTES);
        TableStorage.Options options = new TableStorage.Options(
                directory,
                MEMORY_BYTES,
                1,
                defaults.writeBufferBytes(),
                defaults.inlineRowLimit(),
                defaults.inlineDeleteSlotLimit(),
                defaults.fileRowCount());
        try (DuckDbInstance codec = ComputeNode.openFileCodec(Files.createDirectories(directory));
                TableStorage storage = new TableStorage(new InMemoryObjectStore(), codec, options);
                GeneralExecutor general = new GeneralExecutor(
                        storage.getFileCache(),
                        GeneralExecutorSettings.createDefault(directory, directory.resolve("spill"), 1, MEMORY_BYTES));
                LocalExecutor local = new LocalExecutor(
                        general,
                        storage.getFileCache(),
                        ColumnCache.Settings.createDefault(directory.resolve("columns"), MEMORY_BYTES));
                KeyJoinExecutor keyJoins = new KeyJoinExecutor(
                        local, storage.getFileCache(), new KeyJoinExecutor.Settings(1, 0, MEMORY_BYTES))) {
            return BulkWarmup.runWarmup(storage, keyJoins, roundCount);
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
