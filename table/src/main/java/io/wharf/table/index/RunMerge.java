package io.wharf.table.index;

import io.wharf.common.Cancellation;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.IndexEdit;
import io.wharf.table.proto.IndexPart;
import io.wharf.table.proto.IndexRecord;
import io.wharf.table.proto.IndexRunRecord;
import io.wharf.table.run.EntryCursor;
import io.wharf.table.run.KeySpan;
import io.wharf.table.state.SegmentTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One step of a merge: it moves a bounded number of the first entries of {@code inputs} to the end of an output run, without those of
 * deleted rows. Each step is a commit, so a merge of any size survives restarts and needs little additional storage. Several threads
 * can write consecutive ranges of keys.
 *
 * @param output the run that earlier steps have written, or null
 */
record RunMerge(List<IndexRun> inputs, @Nullable IndexRun output) {
    /** A range with an end holds the entries of this many whole parts, and of up to two more of each input. */
    private static final int MIN_WHOLE_PART_COUNT = 3;

    private static final int OPEN_RANGE_PART_COUNT = 8;

    private record WrittenRange(List<IndexPart> parts, boolean hasMoreEntries) {}

    /** Uploads the parts of the step, on up to {@code threadCount} threads. {@code tree} has the segments of the version of the runs; without it, the entries of deleted rows stay. */
    IndexEdit.Builder writeStep(RunWriter writer, @Nullable SegmentTree tree, int threadCount) {
        List<KeySpan> ranges = divideKeys(threadCount);
        List<CompletableFuture<WrittenRange>> closedRanges = ranges.subList(0, ranges.size() - 1).stream()
                .map(range -> CompletableFuture.supplyAsync(
                        () -> writeRange(writer, tree, range, Integer.MAX_VALUE),
                        Thread.ofPlatform().name("index-merge").daemon()::start))
                .toList();
        // The last range has no end, so the step ends after a number of its parts.
        WrittenRange lastRange = writeRange(writer, tree, ranges.getLast(), OPEN_RANGE_PART_COUNT);
        IndexRunRecord.Builder continuation = output == null
                ? RunWriter.startRun()
                : IndexRunRecord.newBuilder().setId(output.getId()).setFirstPartNumber(output.getEndPartNumber());
        closedRanges.forEach(range -> continuation.addAllParts(Cancellation.awaitCancellably(range).parts));
        continuation.addAllParts(lastRange.parts);
        IndexEdit.Builder edit = IndexEdit.newBuilder();
        for (IndexRun input : inputs) {
            int consumedPartCount = lastRange.hasMoreEntries
                    ? input.countPartsUpTo(lastRange.parts.getLast())
                    : input.getParts().size();
            edit.addMergeInputsBuilder()
                    .setRunId(input.getId())
                    .setFirstPartNumber(input.getFirstPartNumber())
                    .setConsumedPartCount(consumedPartCount);
            if (consumedPartCount < input.getParts().size()) {
                continuation.addInputRunIds(input.getId());
            }
        }
        return edit.setAdditions(
                IndexRecord.newBuilder().setLayoutId(writer.layout().getId()).addRuns(continuation));
    }

    private IndexPart getLastWrittenPart() {
        return output == null
                ? IndexPart.getDefaultInstance()
                : output.getParts().getLast().getDescriptor();
    }

    /**
     * Returns up to {@code maxCount} consecutive ranges that cover the remaining keys. A range ends with an input part, once it holds
     * enough whole parts. Parts that only reach into it do not count, because those of uniform keys all end at nearly the same keys.
     */
    List<KeySpan> divideKeys(int maxCount) {
        List<KeySpan> ranges = new ArrayList<>();
        byte[] start = getLastWrittenPart().getLastKey().toByteArray();
        List<IndexPart> parts = inputs.stream()
                .flatMap(input -> input.getParts().stream())
                .map(RunPart::getDescriptor)
                .sorted(Comparator.comparing(part -> part.getLastKey().toByteArray(), Arrays::compareUnsigned))
                .toList();
        long minEntryCount = MIN_WHOLE_PART_COUNT
                * parts.stream().mapToLong(IndexPart::getEntryCount).max().orElse(0);
        long wholeEntryCount = 0;
        // The last parts are left to the open range, which would otherwise be nearly empty.
        for (int index = 0; index < parts.size() - inputs.size() && ranges.size() < maxCount - 1; index++) {
            IndexPart part = parts.get(index);
            byte[] lastKey = part.getLastKey().toByteArray();
            if (Arrays.compareUnsigned(part.getFirstKey().toByteArray(), start) >= 0) {
                wholeEntryCount += part.getEntryCount();
            }
            if (wholeEntryCount >= minEntryCount && Arrays.compareUnsigned(lastKey, start) > 0) {
                ranges.add(new KeySpan(start, lastKey));
                start = lastKey;
                wholeEntryCount = 0;
            }
        }
        ranges.add(new KeySpan(start, KeySpan.ALL.end()));
        return ranges;
    }

    private WrittenRange writeRange(RunWriter writer, @Nullable SegmentTree tree, KeySpan range, int maxPartCount) {
        TableStorage storage = writer.scope().storage();
        IndexPart lastPart = getLastWrittenPart();
        byte[] lastKey = lastPart.getLastKey().toByteArray();
        long lastRowId = lastPart.getLastRowId() + lastPart.getRowIdOffset();
        EntryCursor entries = RunCursor.mergeCursors(storage, RunCursor.openForPass(storage, inputs, range), false)
                .filterEntries(entry -> entry.getRowId() > lastRowId || entry.compareKey(lastKey) > 0);
        if (tree != null) {
            entries = PrefetchingCursor.prefetchLiveness(entries, tree)
                    .filterEntries(entry -> tree.findLiveAddress(entry.getRowId()) != TableSnapshot.ABSENT);
        }
        IndexRunRecord.Builder run = IndexRunRecord.newBuilder();
        boolean hasMoreEntries = writer.writeParts(entries, countAllEntries(), maxPartCount, run);
        return new WrittenRange(run.getPartsList(), hasMoreEntries);
    }

    /** Returns the number of entries that remain to be merged. */
    long countEntries() {
        return inputs.stream().mapToLong(IndexRun::getEntryCount).sum();
    }

    /** Returns about how many entries the finished run will have. */
    long countAllEntries() {
        return countEntries() + (output == null ? 0 : output.getEntryCount());
    }

    /** Returns the ids of the inputs, and then of the output if there is one. */
    List<Long> listRunIds() {
        return Stream.concat(inputs.stream(), Stream.ofNullable(output))
                .map(IndexRun::getId)
                .toList();
    }
}
