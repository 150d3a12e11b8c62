package io.wharf.executor.bucket;

import io.wharf.common.Cancellation;
import io.wharf.common.WharfException;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.sql.command.BucketOptions;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The files at the locations that the administrator has configured on this node. Thread-safe. */
public interface BucketStore {
    /** One version of a file. */
    record BucketFile(String url, String etag, long sizeBytes) {}

    /** The Parquet row groups that start within a range of bytes. The range at offset 0 has all rows of a file that cannot be divided. */
    record FileRange(BucketFile file, long startOffset, long endOffset) {}

    /** What a node needs to read {@code ranges} as the input relation of a {@link io.wharf.sql.command.Command.CopyFrom}. */
    record LoadTask(
            BucketOptions bucket,
            CopyOptions options,
            String tableName,
            List<ResultColumn> columns,
            Set<String> requiredColumnNames,
            List<Integer> defaultIndexes,
            List<FileRange> ranges) {}

    /** {@code lineNumber} counts from 1, and counts rows in a Parquet file. */
    record BadRow(long lineNumber, String text, @Nullable String columnName, WharfException error) {}

    /** Receives the content of a range on the thread that reads it. */
    interface RowConsumer {
        /** {@code describeRow} takes an index of {@code rows} and its error, and is valid until this call returns. */
        void acceptRows(RowBatch rows, BiFunction<Integer, WharfException, BadRow> describeRow);

        void rejectRow(BadRow row);

        /** Counts CSV rows that were skipped because they have no value. */
        void addEmptyRows(long rowCount);
    }

    /** Throws 42501 unless a location contains {@code url} and admits the user, of whose roles {@code actsAsRole} accepts the names. */
    void checkAccess(String url, boolean writes, boolean isSuperuser, Predicate<String> actsAsRole);

    /** Returns the file {@code url}, or else the data files below it, in the order of their names. */
    List<BucketFile> listFiles(String url);

    /** Returns how many tasks this node reads at once. */
    int getReaderCount();

    /** Reads the ranges of {@code task} in order, each into the result of {@code consumers}. The caller's statement can cancel it. */
    void readRanges(LoadTask task, ZoneId timeZone, Function<BucketFile, RowConsumer> consumers);

    /** Writes {@code rows} to the URL of {@code copy}, and returns their count. {@code progress} receives row counts. */
    long exportRows(
            Command.CopyTo copy, RowStream rows, ZoneId timeZone, Cancellation cancellation, LongConsumer progress);
}
