package io.wharf.table.index;

import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.IndexRecord;
import io.wharf.table.proto.IndexRunRecord;
import io.wharf.table.run.EntryBuffer;
import io.wharf.table.write.UploadScope;
import java.util.List;
import java.util.function.Consumer;

/** Sorts the entries of rows into new runs, each of which fits a bounded buffer. One thread uses it. */
public final class RunBuilder {
    private static final long MAX_BUFFER_BYTES = 96 << 20;

    private final RunWriter writer;
    private final EntryEncoder encoder;
    private final long maxBufferBytes;
    private final IndexRecord.Builder content;
    private EntryBuffer buffer = new EntryBuffer();

    RunBuilder(RunWriter writer) {
        this.writer = writer;
        encoder = new EntryEncoder(writer.layout());
        maxBufferBytes = getMaxBufferBytes(writer.scope().storage());
        content = IndexRecord.newBuilder().setLayoutId(writer.layout().getId());
    }

    static long getMaxBufferBytes(TableStorage storage) {
        return Math.min(MAX_BUFFER_BYTES, storage.getOptions().writeBufferBytes() / 2);
    }

    /** Returns the runs of a new file, whose rows are {@code batches} of {@code table}. Their ids are positions in the file. */
    public static IndexRecord indexFile(
            UploadScope scope,
            TableDefinition table,
            IndexLayout layout,
            List<RowBatch> batches,
            Consumer<String> uploadListener) {
        List<Integer> inputIndexes =
                layout.getInputColumns().stream().map(table.columns()::indexOf).toList();
        List<RowBatch> inputs =
                batches.stream().map(batch -> batch.selectColumns(inputIndexes)).toList();
        long sizeBytes = inputs.stream()
                .mapToLong(input -> input.getSizeBytes() + (long) EntryBuffer.ENTRY_OVERHEAD_BYTES * input.rowCount())
                .sum();
        return scope.storage()
                .getEncodingMemory()
                .runTask(Math.min(sizeBytes, getMaxBufferBytes(scope.storage())), () -> {
                    RunBuilder builder = new RunBuilder(new RunWriter(scope, layout, uploadListener));
                    int rowCount = inputs.stream().mapToInt(RowBatch::rowCount).sum();
                    builder.addRows(RowStream.of(inputs), RowIdSet.createRange(0, rowCount));
                    builder.addCoveredIds(0, rowCount);
                    return builder.finishRuns();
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

    IndexRecord finishRuns() {
        writeRun();
        return content.build();
    }

    private void writeRun() {
        if (buffer.size() > 0) {
            IndexRunRecord.Builder run = RunWriter.startRun();
            writer.writeParts(buffer.sortEntries(), Integer.MAX_VALUE, run);
            content.addRuns(run);
            buffer = new EntryBuffer();
        }
    }
}
