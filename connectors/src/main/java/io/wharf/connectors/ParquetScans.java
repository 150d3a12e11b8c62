package io.wharf.connectors;

import io.wharf.duckdb.DuckDbTypes;
import java.nio.file.Path;
import java.util.List;

/** DuckDB SQL for Parquet files at paths that users choose. */
public final class ParquetScans {
    private ParquetScans() {}

    /** Returns the table function call that reads exactly {@code file}. */
    public static String formatScan(Path file) {
        return "read_parquet(" + DuckDbTypes.quoteString(escapeGlob(file)) + ", hive_partitioning = false)";
    }

    /** Returns the paths that DuckDB must allow for a scan in {@code directory}: it also checks the unexpanded pattern. */
    public static List<Path> listAllowedPaths(Path directory) {
        return List.of(directory, Path.of(escapeGlob(directory)));
    }

    /** DuckDB expands patterns in file names, and brackets make a pattern character literal. */
    private static String escapeGlob(Path path) {
        return path.toString().replaceAll("[*?\\[]", "[$0]");
    }
}
