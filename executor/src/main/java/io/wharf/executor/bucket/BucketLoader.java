package io.wharf.executor.bucket;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.WriteSplitter;
import io.wharf.sql.command.Command;
import io.wharf.table.write.Workspace;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs COPY from a bucket on the nodes of a group. Thread-safe. */
public interface BucketLoader {
    /** The most heap that the rejected rows of one statement may take. */
    long MAX_REJECTED_BYTES = 32 << 20;

    record RejectedRow(
            String url,
            long lineNumber,
            @Nullable String columnName,
            String sqlStateCode,
            String message,
            String text) {
        private static final int OVERHEAD_BYTES = 200;

        public long estimateSizeBytes() {
            return (long) OVERHEAD_BYTES + url.length() + message.length() + text.length();
        }

        /** Throws if {@code rowCount} rejected rows of {@code sizeBytes}, of which this is the last, exceed a limit. */
        public void checkLimits(long rowCount, long sizeBytes, long rejectLimit) {
            if (rowCount > rejectLimit || sizeBytes > MAX_REJECTED_BYTES) {
                throw new WharfException(
                                SqlState.INVALID_TEXT_REPRESENTATION,
                                rowCount > rejectLimit
                                        ? "skipped more than REJECT_LIMIT (%d) rows".formatted(rejectLimit)
                                        : "the %d rejected rows exceed the limit of %d bytes"
                                                .formatted(rowCount, MAX_REJECTED_BYTES))
                        .withDetail("The last error was: " + message)
                        .withContext("file %s, line %d".formatted(url, lineNumber));
            }
        }
    }

    /** The outcome of one task. An empty row is a CSV row without any value, which is skipped. */
    record LoadReport(
            Map<String, Long> rowCountsByUrl, Map<String, Long> emptyRowCountsByUrl, List<RejectedRow> rejectedRows) {}

    BucketStore getStore();

    /** Inserts the rows of {@code files}. {@code changes} is the query of {@code copy}. {@code listener} receives one report for each task, on the caller's thread. */
    WriteSplitter.Result loadFiles(
            Command.CopyFrom copy,
            PreparedQuery changes,
            List<BucketStore.BucketFile> files,
            Workspace workspace,
            ExecutionContext context,
            Consumer<LoadReport> listener);
}
