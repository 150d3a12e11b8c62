package io.wharf.table.write;

import com.google.common.collect.Lists;
import com.google.common.io.CountingOutputStream;
import io.wharf.common.FormatFeature;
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
import io.wharf.table.state.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Encodes the key slots and the row slots of a new data file. */
public final class FileSlots {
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

    /** Returns whether a rewrite would give {@code file} slots that it lacks, because it is older than the format, the key or the indexes. */
    public static boolean lacksSlots(StoredFile file, TableDefinition table) {
        TableStorage storage = file.getStorage();
        return storage.getClusterFormat().allowsFeature(FormatFeature.ROW_SLOTS)
                && ((!table.primaryKey().isEmpty() && !file.hasKeySlots())
                        || (!file.hasRowSlots()
                                && needsRowSlots(
                                        storage,
                                        table,
                                        (long) Integer.BYTES * file.countColumns() * file.getRowCount())));
    }

    /** Only a table with a key or an index has lookups. */
    private static boolean needsRowSlots(TableStorage storage, TableDefinition table, long valueBytes) {
        return !(table.primaryKey().isEmpty() && table.indexes().isEmpty())
                && valueBytes >= (long) storage.getOptions().fileRowCount() * MIN_BYTES_PER_FILE_ROW;
    }

    static CompletableFuture<SlotWriter> startEncoding(
            TableStorage storage, TableDefinition table, FileContent content, Workers workers) {
        CompletableFuture<SlotWriter> keySlots = table.primaryKey().isEmpty()
                ? CompletableFuture.completedFuture(SlotWriter.NONE)
                : workers.submitStep(() -> encodeKeySlots(table, content));
        long valueBytes =
                content.batches().stream().mapToLong(RowBatch::getSizeBytes).sum();
        return !needsRowSlots(storage, table, valueBytes)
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
