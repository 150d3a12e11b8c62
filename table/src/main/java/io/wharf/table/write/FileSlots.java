package io.wharf.table.write;

import com.google.common.collect.Lists;
import com.google.common.io.CountingOutputStream;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnLists;
import io.wharf.table.TableStorage;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.partial.FileContent;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.slot.KeySlotEncoder;
import io.wharf.table.slot.RowSlotEncoder;
import io.wharf.table.slot.SlotArrays;
import io.wharf.table.slot.SlotContents;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Encodes the key slots and the row slots of a new data file. */
final class FileSlots {
    /** With the default limit of rows in a file, one gets row slots from 1 MB of values. A smaller one is read whole, or soon merged. */
    private static final int MIN_BYTES_PER_FILE_ROW = 1;

    /** Writes encoded slots, and adds them to the descriptor of their file. */
    interface SlotWriter {
        SlotWriter NONE = (_, _) -> {};

        void writeSlots(CountingOutputStream output, DataFileDescriptor.Builder descriptor) throws IOException;
    }

    /** Runs tasks in parallel. */
    interface Workers {
        <T> CompletableFuture<T> submitStep(Supplier<T> step);
    }

    private FileSlots() {}

    static CompletableFuture<SlotWriter> startEncoding(
            TableStorage storage, TableDefinition table, FileContent content, Workers workers) {
        CompletableFuture<SlotWriter> keySlots = table.primaryKey().isEmpty()
                ? CompletableFuture.completedFuture(SlotWriter.NONE)
                : workers.submitStep(() -> encodeKeySlots(table, content));
        // Only a table with a key or an index has lookups.
        boolean needsRowSlots = !(table.primaryKey().isEmpty()
                        && table.indexes().isEmpty())
                && content.batches().stream().mapToLong(RowBatch::getSizeBytes).sum()
                        >= (long) storage.getOptions().fileRowCount() * MIN_BYTES_PER_FILE_ROW;
        return !needsRowSlots
                ? keySlots
                : keySlots.thenCombine(startRowSlots(content, workers), (keys, rows) -> (output, descriptor) -> {
                    keys.writeSlots(output, descriptor);
                    rows.writeSlots(output, descriptor);
                });
    }

    private static SlotWriter encodeKeySlots(TableDefinition table, FileContent content) {
        KeySlotEncoder encoder = new KeySlotEncoder(
                KeyBatch.encodeKeys(ColumnLists.concatenateKeys(table, content.tableBatches())),
                ColumnLists.listColumnIds(ColumnLists.listKeyColumns(table)));
        List<SlotContents> contents = encoder.encodeSlots();
        var keySlots = encoder.getDescriptor();
        return (output, descriptor) -> descriptor.setKeySlots(
                contents.isEmpty() ? keySlots : keySlots.setSlots(SlotArrays.writeSlots(contents, output)));
    }

    private static CompletableFuture<SlotWriter> startRowSlots(FileContent content, Workers workers) {
        return workers.submitStep(() -> new RowSlotEncoder(content.columns(), content.batches()))
                .thenCompose(encoder -> {
                    List<CompletableFuture<SlotContents>> groups = IntStream.range(0, encoder.getGroupCount())
                            .mapToObj(index -> workers.submitStep(() -> encoder.encodeGroup(index)))
                            .toList();
                    return CompletableFuture.allOf(groups.toArray(CompletableFuture<?>[]::new))
                            .thenApply(_ -> (output, descriptor) -> descriptor.setRowSlots(encoder.describeSlots(
                                    SlotArrays.writeSlots(Lists.transform(groups, CompletableFuture::join), output))));
                });
    }
}
