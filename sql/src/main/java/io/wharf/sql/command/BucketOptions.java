package io.wharf.sql.command;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The options of a COPY that reads or writes files in a bucket.
 *
 * @param compression that of written files. A file that is read is identified by its first bytes
 * @param dateOrder DMY, MDY or null
 * @param decimalMark POINT, COMMA or null
 * @param loadedFileTable the parts of the name of the table that lists the files to skip, or empty
 * @param rejectedRowTable the parts of the name of the table that receives bad rows, or empty if a bad row is an error
 * @param rejectLimit the number of bad rows above which the statement fails
 */
public record BucketOptions(
        String url,
        Format format,
        Compression compression,
        String encoding,
        @Nullable String dateOrder,
        @Nullable String decimalMark,
        boolean roundsNanoseconds,
        List<String> skippedColumnNames,
        List<String> loadedFileTable,
        List<String> rejectedRowTable,
        long rejectLimit) {
    public static final String URL_SCHEME = "s3://";

    /** The options whose value is the name of a table. */
    public static final Set<String> TABLE_OPTION_NAMES = Set.of("loaded_files", "rejected_rows");

    public enum Format {
        /** The content of each file identifies its format, as in {@code wharf load}. */
        AUTO,
        PARQUET,
        JSON,
        /** PostgreSQL's text or CSV format, as the {@link CopyOptions} describe it. */
        DELIMITED
    }

    public enum Compression {
        NONE,
        GZIP,
        ZSTD,
        SNAPPY
    }
}
