package io.wharf.bench.reference;

import io.wharf.bench.model.Commit;
import io.wharf.bench.shipments.Dataset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The batches of a finished run, numbered in the order of their acknowledgements, and the versions of each row. Thread-safe. */
final class CommitIndex {
    /** The next change of a batch in the order of time. */
    private static final class BatchCursor implements Comparable<BatchCursor> {
        final WriteBatch batch;
        int rank;
        long createdMicros;

        BatchCursor(WriteBatch batch) {
            this.batch = batch;
            this.createdMicros = batch.getCreatedMicros(batch.getOffsetByTime(0));
        }

        @Override
        public int compareTo(BatchCursor other) {
            return Long.compare(createdMicros, other.createdMicros);
        }
    }

    /** An entry of {@link #updateEntries} has a row's index, and below it this many bits for a batch and an offset. */
    private static final int CHANGE_BITS = 30;

    private final WriteLog log;
    private final History history;
    private final List<WriteBatch> batches;
    private final List<WriteBatch> updates;
    private final long[] acknowledgementTimes;

    /** For each batch, the earliest send time of it and all later ones. */
    private final long[] minSendTimes;

    private final long[] updateEntries;

    CommitIndex(WriteLog log) {
        this.log = log;
        this.history = log.getHistory();
        this.batches = log.listSentBatches().stream()
                .sorted(Comparator.comparingLong(batch -> batch.getCommit().getAcknowledgementTime()))
                .toList();
        this.updates = batches.stream().filter(batch -> !batch.isInsert()).toList();
        this.acknowledgementTimes = batches.stream()
                .mapToLong(batch -> batch.getCommit().getAcknowledgementTime())
                .toArray();
        this.minSendTimes = batches.stream()
                .mapToLong(batch -> batch.getCommit().getSendTime())
                .toArray();
        for (int number = minSendTimes.length - 2; number >= 0; number--) {
            minSendTimes[number] = Math.min(minSendTimes[number], minSendTimes[number + 1]);
        }
        this.updateEntries = sortUpdates(updates);
        batches.parallelStream().forEach(batch -> batch.sortRows(history));
        resolvePreviousVersions();
    }

    private static long[] sortUpdates(List<WriteBatch> updates) {
        if (updates.size() > 1 << (CHANGE_BITS - WriteBatch.OFFSET_BITS)) {
            throw new IllegalStateException("the run has too many upserts to check: " + updates.size());
        }
        long[] entries =
                new long[updates.stream().mapToInt(WriteBatch::getRowCount).sum()];
        int entryCount = 0;
        for (int number = 0; number < updates.size(); number++) {
            WriteBatch batch = updates.get(number);
            for (int offset = 0; offset < batch.getRowCount(); offset++) {
                entries[entryCount++] =
                        batch.getIndex(offset) << CHANGE_BITS | (long) number << WriteBatch.OFFSET_BITS | offset;
            }
        }
        Arrays.parallelSort(entries);
        return entries;
    }

    private void resolvePreviousVersions() {
        ShipmentRow row = new ShipmentRow(history);
        for (int entry = 0; entry < updateEntries.length; ) {
            long index = updateEntries[entry] >>> CHANGE_BITS;
            log.moveToFirstVersion(row, index);
            entry = visitUpdates(index, entry, (batch, offset) -> {
                batch.setPreviousVersion(offset, row);
                batch.applyUpdate(row, offset);
            });
        }
    }

    /** Visits the updates of the row at {@code index} from {@code firstEntry}, and returns the entry after them. */
    private int visitUpdates(long index, int firstEntry, ObjIntConsumer<WriteBatch> visitor) {
        int entry = firstEntry;
        for (; entry < updateEntries.length && updateEntries[entry] >>> CHANGE_BITS == index; entry++) {
            int change = (int) updateEntries[entry] & (1 << CHANGE_BITS) - 1;
            visitor.accept(updates.get(change >> WriteBatch.OFFSET_BITS), change & WriteBatch.OFFSET_MASK);
        }
        return entry;
    }

    History getHistory() {
        return history;
    }

    Commit getMergeCommit() {
        return log.getMergeCommit();
    }

    Commit getDeleteCommit() {
        return log.getDeleteCommit();
    }

    List<WriteBatch> getBatches() {
        return batches;
    }

    /** Returns the number of batches that were acknowledged before {@code time}. */
    int countAcknowledged(long time) {
        int count = Arrays.binarySearch(acknowledgementTimes, time);
        if (count < 0) {
            return ~count;
        }
        while (count > 0 && acknowledgementTimes[count - 1] == time) {
            count--;
        }
        return count;
    }

    /** Returns the batches from the number {@code start} that were sent by {@code time}. */
    List<WriteBatch> listSentBatches(int start, long time) {
        List<WriteBatch> sent = new ArrayList<>();
        for (int number = start; number < batches.size() && minSendTimes[number] <= time; number++) {
            if (batches.get(number).getCommit().getSendTime() <= time) {
                sent.add(batches.get(number));
            }
        }
        return sent;
    }

    /** Sends the changes of the batches from the number {@code start} to before {@code end}, in ascending order of time. */
    void visitChangesByTime(int start, int end, ChangeSink sink) {
        ShipmentRow row = new ShipmentRow(history);
        PriorityQueue<BatchCursor> cursors = new PriorityQueue<>(
                batches.subList(start, end).stream().map(BatchCursor::new).toList());
        for (BatchCursor cursor = cursors.poll(); cursor != null; cursor = cursors.poll()) {
            long limitMicros = cursors.isEmpty() ? Long.MAX_VALUE : cursors.element().createdMicros;
            WriteBatch batch = cursor.batch;
            for (; cursor.rank < batch.getRowCount(); cursor.rank++) {
                int offset = batch.getOffsetByTime(cursor.rank);
                cursor.createdMicros = batch.getCreatedMicros(offset);
                if (cursor.createdMicros > limitMicros) {
                    cursors.add(cursor);
                    break;
                }
                batch.visitChange(offset, row, sink);
            }
        }
    }

    /** Visits each version of the row at {@code index} with the commit that wrote it, which is null for an initial row. */
    void visitVersions(long index, BiConsumer<@Nullable Commit, ShipmentRow> visitor) {
        ShipmentRow row = new ShipmentRow(history);
        boolean exists = log.moveToFirstVersion(row, index);
        if (index >= history.getRowCount()) {
            WriteBatch insert = log.findInsert(index);
            if (insert == null) {
                return;
            }
            visitor.accept(insert.getCommit(), row);
        } else if (exists) {
            visitor.accept(null, row);
        }
        if (history.findMerge(index) == Dataset.Merge.MAIN) {
            if (exists) {
                row.applyMerge();
            }
            visitor.accept(getMergeCommit(), row);
        }
        int firstEntry = Arrays.binarySearch(updateEntries, index << CHANGE_BITS);
        visitUpdates(index, firstEntry < 0 ? ~firstEntry : firstEntry, (batch, offset) -> {
            batch.applyUpdate(row, offset);
            visitor.accept(batch.getCommit(), row);
        });
    }
}
