package io.wharf.pgwire.copy;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.format.OutputBuffer;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Decodes COPY input into batches, in order. The caller's thread cuts the input into blocks of whole rows and decodes the
 * first; workers decode the others ahead of the caller. An error's context names the line and column.
 */
public final class CopyDecoder implements RowStream {
    static final int MAX_ROW_BYTES = 64 << 20;

    private static final int BLOCK_BYTES = 500_000;
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
    private static final long READ_AHEAD_BYTES = (long) BLOCK_BYTES * Math.min(CORE_COUNT, 8);
    /** Past this size, a COPY has been admitted as a bulk statement, so those that still wait hold no blocks. */
    private static final long READ_AHEAD_START_BYTES = 6 << 20;

    private static final Executor WORKERS = Executors.newFixedThreadPool(
            CORE_COUNT, Thread.ofPlatform().name("copy-decoder-", 0).daemon().factory());

    private record PendingBlock(CompletableFuture<BlockDecoder.Result> result, int sizeBytes) {}

    private final CopySource source;
    private final String tableName;
    private final List<ResultColumn> columns;
    private final CopyOptions options;
    private final ZoneId timeZone;
    /** Splits the first block, and so learns the header and the line ending. */
    private final RowSplitter splitter;

    private final OutputBuffer input = new OutputBuffer(0);
    private final ArrayDeque<PendingBlock> pendingBlocks = new ArrayDeque<>();
    private long pendingBytes;
    private long consumedBytes;
    private int position;
    private long lineCount;
    private boolean started;
    private boolean endOfInput;
    private boolean endOfBlocks;
    private boolean keepsBadRows;
    private @Nullable RowOrigins lastOrigins;

    public CopyDecoder(
            CopySource source, String tableName, List<ResultColumn> columns, CopyOptions options, ZoneId timeZone) {
        this.source = source;
        this.tableName = tableName;
        this.columns = columns;
        this.options = options;
        this.timeZone = timeZone;
        splitter = options.format() == CopyOptions.Format.BINARY
                ? new BinarySplitter(columns.size())
                : new DelimitedSplitter(columns.size(), options);
    }

    /** Makes a row with a bad value or field count stay in its batch, with NULLs, and its error appear in {@link #getLastOrigins}. */
    public void keepBadRows() {
        keepsBadRows = true;
    }

    /** Describes the last batch. It requires {@link #keepBadRows}. */
    public RowOrigins getLastOrigins() {
        return Objects.requireNonNull(lastOrigins);
    }

    @Override
    public @Nullable RowBatch readBatch() {
        while (!endOfBlocks || !pendingBlocks.isEmpty()) {
            try {
                RowBatch rows = readBlock();
                if (rows.rowCount() > 0) {
                    return rows;
                }
            } catch (WharfException error) {
                throw error.withContext("COPY " + tableName + ", line " + lineCount
                        + Objects.requireNonNullElse(error.getContext(), ""));
            }
        }
        return null;
    }

    @Override
    public void close() {
        source.releaseInput();
    }

    private RowBatch readBlock() {
        while (!endOfBlocks
                && (pendingBlocks.isEmpty()
                        || (consumedBytes >= READ_AHEAD_START_BYTES && pendingBytes < READ_AHEAD_BYTES))) {
            submitBlock();
        }
        PendingBlock block = pendingBlocks.remove();
        pendingBytes -= block.sizeBytes();
        consumedBytes += block.sizeBytes();
        BlockDecoder.Result result = block.result().join();
        lastOrigins = result.origins();
        if (lastOrigins != null) {
            lastOrigins.setPrecedingLineCount(lineCount);
        }
        lineCount += result.lineCount();
        if (result.error() != null) {
            throw result.error();
        }
        if (result.endOfData()) {
            discardInput();
        }
        return result.rows();
    }

    /** Doubles the range until it holds a row, so that scanning a long row again and again takes linear time in total. */
    private void submitBlock() {
        for (int length = BLOCK_BYTES; ; length = Math.min(2 * length, MAX_ROW_BYTES + 1)) {
            fillInput(length);
            int limit = Math.min(input.size(), position + length);
            RowSplitter.RowSpan span = splitter.findCompleteRows(input.getBytes(), position, limit);
            endOfBlocks = endOfInput && limit == input.size();
            if (endOfBlocks || span.end() > position) {
                decodeBlock((endOfBlocks ? limit : span.end()) - position, span.rowCount());
                return;
            }
            if (length > MAX_ROW_BYTES) {
                endOfBlocks = true;
                WharfException error = new WharfException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "a row of COPY input exceeds the limit of " + MAX_ROW_BYTES + " bytes");
                addBlock(
                        CompletableFuture.completedFuture(
                                new BlockDecoder.Result(new RowBatch(List.of(), 0), 1, false, error, null)),
                        0);
                return;
            }
        }
    }

    private void decodeBlock(int length, int rowCount) {
        if (started) {
            byte[] bytes = Arrays.copyOfRange(input.getBytes(), position, position + length);
            BlockDecoder decoder =
                    new BlockDecoder(columns, options, timeZone, splitter.createSuccessor(), bytes, keepsBadRows);
            addBlock(CompletableFuture.supplyAsync(() -> decoder.decodeRows(length, rowCount, false), WORKERS), length);
            Carriers.yieldCarrier();
        } else {
            BlockDecoder decoder =
                    new BlockDecoder(columns, options, timeZone, splitter, input.getBytes(), keepsBadRows);
            addBlock(CompletableFuture.completedFuture(decoder.decodeRows(length, rowCount, true)), length);
            started = true;
        }
        position += length;
    }

    private void addBlock(CompletableFuture<BlockDecoder.Result> result, int sizeBytes) {
        pendingBlocks.add(new PendingBlock(result, sizeBytes));
        pendingBytes += sizeBytes;
    }

    /** Reads until {@code length} bytes are unread or the input ends. */
    private void fillInput(int length) {
        int unreadLength = input.size() - position;
        if (unreadLength < length && !endOfInput) {
            System.arraycopy(input.getBytes(), position, input.getBytes(), 0, unreadLength);
            input.truncate(unreadLength);
            position = 0;
            while (!endOfInput && input.size() < length) {
                endOfInput = !source.readChunk(input);
                source.reserveInput(input.size() + pendingBytes, consumedBytes >= READ_AHEAD_START_BYTES);
            }
        }
    }

    private void discardInput() {
        endOfBlocks = true;
        pendingBlocks.clear();
        while (!endOfInput) {
            input.truncate(0);
            endOfInput = !source.readChunk(input);
        }
    }
}
