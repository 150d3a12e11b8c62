package io.wharf.connectors.load;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.wharf.common.memory.MemoryPool;
import io.wharf.connectors.ParquetScans;
import io.wharf.duckdb.DuckDbConnection;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The DuckDB instance and the temporary directory that the Parquet files of one command share. */
final class ParquetWorkspace implements Closeable {
    private final Closer resources = Closer.create();
    private final List<SourceFile> files;
    private final Path temporaryDirectory;
    private final int threadCount;
    private final long memoryLimitBytes;
    private @Nullable DuckDbConnection connection;

    ParquetWorkspace(List<SourceFile> files) throws IOException {
        this(
                files,
                Files.createTempDirectory("wharf-load-"),
                Runtime.getRuntime().availableProcessors(),
                MemoryPool.HEAP.getHeapBytes());
    }

    /** Closing the workspace deletes {@code directory}. */
    ParquetWorkspace(List<SourceFile> files, Path directory, int threadCount, long memoryLimitBytes)
            throws IOException {
        this.files = files;
        this.threadCount = threadCount;
        this.memoryLimitBytes = memoryLimitBytes;
        temporaryDirectory = directory.toRealPath();
        resources.register(() -> MoreFiles.deleteRecursively(temporaryDirectory, RecursiveDeleteOption.ALLOW_INSECURE));
    }

    Path getTemporaryFile() {
        return temporaryDirectory.resolve("copy.parquet");
    }

    /** The first call starts DuckDB, with access only to the directories of the files. */
    DuckDbConnection getConnection() throws IOException {
        if (connection == null) {
            Set<Path> directories = new HashSet<>(ParquetScans.listAllowedPaths(temporaryDirectory));
            for (SourceFile file : files) {
                if (Files.isRegularFile(file.path())) {
                    directories.addAll(ParquetScans.listAllowedPaths(
                            Objects.requireNonNull(file.path().toRealPath().getParent())));
                }
            }
            DuckDbInstance duckDb = DuckDbInstance.open(new DuckDbSettings(
                    threadCount,
                    memoryLimitBytes,
                    temporaryDirectory.resolve("spill"),
                    List.copyOf(directories),
                    false));
            resources.register(duckDb::close);
            connection = duckDb.connect();
            resources.register(connection::close);
        }
        return connection;
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }
}
