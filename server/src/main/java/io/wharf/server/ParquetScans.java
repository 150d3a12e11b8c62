package io.wharf.server;

import io.wharf.duckdb.DuckDbTypes;
import java.nio.file.Path;

/** DuckDB SQL for Parquet files at paths that users choose. */
public final class ParquetScans {
    private ParquetScans() {}

    /** Returns the table function call that reads exactly {@code file}. */
    public static String formatScan(Path file) {
        // DuckDB expands patterns in file names, and brackets make a pattern character literal.
        return "read_parquet(" + DuckDbTypes.quoteString(file.toString().replaceAll("[*?\\[]", "[$0]"))
                + ", hive_partitioning = false)";
    }
}
