package io.wharf.table.index;

import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.IndexRecord;
import io.wharf.table.proto.IndexRunRecord;
import io.wharf.table.run.EntryBuffer;
import io.wharf.table.write.UploadScope;
import java.util.function.Consumer;

/** Sorts the entries of rows into new runs, each of which fits a bounded buffer. One thread uses it. */
public final class RunBuilder {
    private static final long MAX_BUFFER_BYTES = 96 << 20;

    private final RunWriter writer;
    private final EntryEncoder encoder;
    private final long maxBufferBytes;
    private final IndexRecord.Builder content;
    private EntryBuffer buffer = new EntryBuffer();

    private RunBuilder(RunWriter writer) {
        this.writer = writer;
        encoder = new EntryEncoder(writer.layout());
        maxBufferBytes = getMaxBufferBytes(writer.scope().storage());
        content = IndexRecord.newBuilder()
                .setLayoutId(writer.layout().getId())
                .setEvaluatorVersion(writer.layout().getEvaluatorVersion());
    }

    private static long getMaxBufferBytes(TableStorage storage) {
        return Math.min(MAX_BUFFER_BYTES, storage.getOptions().writeBufferBytes() / 2);
    }

    /** Returns the runs of the {@code rowCount} rows that {@code addRows} adds, after waiting for the memory of their buffer. */
    static IndexRecord buildRuns(RunWriter writer, long rowCount, Consumer<RunBuilder> addRows) {
        TableStorage storage = writer.scope().storage();
        return storage.getEncodingMemory()
                .runTask(Math.min(2 * rowCount * EntryBuffer.ENTRY_OVERHEAD_BYTES, getMaxBufferBytes(storage)), () -> {
                    RunBuilder builder = new RunBuilder(writer);
                    addRows.accept(builder);
                    return builder.finishRuns();
                });
    }

    /** Returns the runs of an uncommitted file, whose ids are positions. {@code input} has {@link IndexLayout#getInputColumns}. */
    public static IndexRecord indexFile(
            UploadScope scope, IndexLayout layout, RowStream input, int rowCount, Consumer<String> uploadListener) {
        return buildRuns(new RunWriter(scope, layout, uploadListener), rowCount, builder -> {
            builder.addRows(input, RowIdSet.createRange(0, rowCount));
            builder.addCoveredIds(0, rowCount);
        });
    }

    /** Adds and closes {@code rows}, which have {@link IndexLayout#getInputColumns}. {@code rowIds} are above all earlier ones. */
    void addRows(RowStream rows, RowIdSet rowIds) {
        try (rows) {
            int rank = 0;
            for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {

                int firstRank = rank;
                encoder.encodeRows(batch, (row, key, keyLength) -> {
                    buffer.addEntry(key, keyLength, rowIds.getId(firstRank + row));
                    if (buffer.estimateHeapBytes() >= maxBufferBytes) {
                        writeRun();
                    }
                });
                rank += batch.rowCount();
            }
        }
    }

    void addCoveredIds(long firstId, long endId) {
        content.addCoveredIdBounds(firstId).addCoveredIdBounds(endId);
    }

    private IndexRecord finishRuns() {
        writeRun();
        return content.build();
    }

    private void writeRun() {
        if (buffer.size() > 0) {
            IndexRunRecord.Builder run = RunWriter.startRun();
            writer.writeParts(buffer.sortEntries(), buffer.size(), Integer.MAX_VALUE, run);
            content.addRuns(run);
            buffer = new EntryBuffer();
        }
    }
}
