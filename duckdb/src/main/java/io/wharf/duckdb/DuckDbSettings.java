package io.wharf.duckdb;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The resources and the sandbox of one DuckDB instance.
 *
 * @param threadCount how many threads work on one query, the caller included. With 1, concurrent callers each use a core
 * @param spillDirectory where operators write what exceeds {@code memoryLimitBytes}; not shared with another instance
 * @param allowedDirectories the only directories whose files SQL can read or write, besides each {@link VirtualFile}
 * @param idlePriority whether queries run under {@code SCHED_IDLE}, so that they use only otherwise idle cores (Linux)
 */
public record DuckDbSettings(
        int threadCount,
        long memoryLimitBytes,
        Path spillDirectory,
        List<Path> allowedDirectories,
        boolean idlePriority) {
    private static final int MAX_ASYNC_THREAD_COUNT = 8;

    /** Returns the options that must be known when the instance opens. */
    Map<String, String> getOpenOptions() {
        return Map.of(
                "threads",
                Integer.toString(threadCount),
                // The default is 4 threads for each core of the machine. They only read ahead in files.
                "async_threads",
                Integer.toString(Math.min(threadCount - 1, MAX_ASYNC_THREAD_COUNT)),
                "memory_limit",
                memoryLimitBytes + "B",
                "autoinstall_known_extensions",
                "false",
                "autoload_known_extensions",
                "false");
    }

    /** Returns the statements that select PostgreSQL's semantics, and then lock the sandbox. Their order matters. */
    String formatSetupSql() {
        return """
                SET GLOBAL integer_division = true;
                SET GLOBAL default_null_order = 'nulls_last_on_asc_first_on_desc';
                SET GLOBAL ieee_floating_point_ops = false;
                SET GLOBAL TimeZone = 'UTC';
                SET GLOBAL Calendar = 'gregorian';
                SET GLOBAL parquet_metadata_cache = false;
                SET GLOBAL parquet_use_page_index = false;
                SET GLOBAL parquet_prefetch_column_gap = 0;
                SET GLOBAL enable_external_file_cache = false;
                SET GLOBAL checkpoint_threshold = '1TB';
                SET GLOBAL temp_directory = %s;
                SET GLOBAL max_temp_directory_size = '1024TiB'; -- SpillSpace enforces the limit.
                SET GLOBAL allow_community_extensions = false;
                SET GLOBAL allow_persistent_secrets = false;
                SET GLOBAL allowed_directories = [%s];
                SET GLOBAL allowed_configs = ['TimeZone', 'streaming_buffer_size', 'preserve_insertion_order'];
                SET GLOBAL enable_external_access = false;
                SET GLOBAL lock_configuration = true;
                """.formatted(
                        quotePath(spillDirectory),
                        Stream.concat(Stream.of(VirtualFile.DIRECTORY), allowedDirectories.stream())
                                .map(DuckDbSettings::quotePath)
                                .collect(Collectors.joining(", ")));
    }

    static String quotePath(Path path) {
        return DuckDbTypes.quoteString(path.toAbsolutePath().normalize().toString());
    }
}
