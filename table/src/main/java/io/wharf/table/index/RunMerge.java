package io.wharf.table.index;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.wharf.table.TableStorage;
import io.wharf.table.WorkerPool;
import io.wharf.table.merge.MergeShares;
import io.wharf.table.proto.IndexEdit;
import io.wharf.table.proto.IndexMergeShare;
import io.wharf.table.proto.IndexPart;
import io.wharf.table.proto.IndexRecord;
import io.wharf.table.proto.IndexRunRecord;
import io.wharf.table.proto.MergeShareHeader;
import io.wharf.table.run.EntryCursor;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One step of a merge: it moves a bounded number of the first entries of {@code inputs} to the end of an output run. Each step is a
 * commit, so a merge of any size survives restarts and needs little additional storage. Its tasks write consecutive ranges of entries.
 *
 * @param output the run that earlier steps have written, or null
 */
record RunMerge(List<IndexRun> inputs, @Nullable IndexRun output) {
    /** The entries of a task, in data files. */
    private static final long TASK_FILE_COUNT = 4;

    /**
     * How a step writes its parts.
     *
     * @param purge removes entries of deleted rows
     */
    record Writer(RunWriter runWriter, UnaryOperator<EntryCursor> purge, Executor executor) {}

    /** Returns the ranges of up to {@code maxTaskCount} tasks. */
    List<EntryRange> planTasks(TableStorage storage, int maxTaskCount) {
        return RangeSplitter.splitRuns(
                storage,
                inputs,
                output == null
                        ? EntryPosition.START
                        : EntryPosition.createAfter(output.getParts().getLast().getDescriptor()),
                TASK_FILE_COUNT * storage.getOptions().fileRowCount(),
                maxTaskCount);
    }

    /** Uploads the parts of a whole step. */
    IndexEdit.Builder writeStep(Writer writer, int maxTaskCount) {
        List<EntryRange> tasks = planTasks(writer.runWriter.scope().storage(), maxTaskCount);
        List<IndexPart> parts = writeParts(writer, tasks, tasks.getLast());
        List<IndexEdit.MergeInput> consumed = describeInputs(findEnd(tasks.getLast(), parts));
        IndexRunRecord.Builder continuation = startContinuation().addAllParts(parts);
        for (int index = 0; index < inputs.size(); index++) {
            if (consumed.get(index).getConsumedPartCount()
                    < inputs.get(index).getParts().size()) {
                continuation.addInputRunIds(inputs.get(index).getId());
            }
        }
        return createEdit(writer, continuation, consumed)
                .setDiscardsShares(!getShares().staged().isEmpty());
    }

    /** Uploads the parts of one share of a step. If the staged shares have another plan, it writes a whole step, which discards them. */
    IndexEdit.Builder writeShare(Writer writer, MergeShareHeader share) {
        List<EntryRange> tasks =
                planTasks(writer.runWriter.scope().storage(), share.getCount() * MergeShares.TASKS_PER_SHARE);
        MergeShareHeader header = share.toBuilder().setPlanId(hashTasks(tasks)).build();
        if (!getShares().acceptsShare(header)) {
            return writeStep(writer, MergeShares.TASKS_PER_SHARE);
        }
        List<IndexPart> parts = writeParts(writer, MergeShares.selectTasks(tasks, header), tasks.getLast());
        IndexMergeShare.Builder result =
                IndexMergeShare.newBuilder().setHeader(header).addAllParts(parts);
        if (header.getNumber() == header.getCount() - 1) {
            result.addAllMergeInputs(describeInputs(findEnd(tasks.getLast(), parts)));
        }
        return createEdit(writer, startContinuation().addShares(result), describeInputs(EntryPosition.START));
    }

    MergeShares getShares() {
        return output == null ? new MergeShares(List.of()) : output.getShareHeaders();
    }

    private static long hashTasks(List<EntryRange> tasks) {
        Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
        tasks.forEach(task -> hasher.putInt(task.end().key().length)
                .putBytes(task.end().key())
                .putLong(task.end().rowId()));
        return hasher.hash().asLong();
    }

    /** The next step starts after the output's last entry. So {@code lastTask} also writes the first entry after its range, which ensures progress. */
    private List<IndexPart> writeParts(Writer writer, List<EntryRange> tasks, EntryRange lastTask) {
        return WorkerPool.concatInParallel(writer.executor, tasks, task -> {
            boolean isLast = task.end().compareTo(lastTask.end()) == 0;
            EntryCursor entries =
                    writer.purge.apply(task.openCursor(writer.runWriter.scope().storage(), inputs, isLast));
            IndexRunRecord.Builder run = IndexRunRecord.newBuilder();
            writer.runWriter.writeParts(
                    isLast ? stopAfterFirstEntry(entries, task.end()) : entries,
                    countAllEntries(),
                    Integer.MAX_VALUE,
                    run);
            return run.getPartsList();
        });
    }

    private static EntryCursor stopAfterFirstEntry(EntryCursor source, EntryPosition position) {
        return new EntryCursor() {
            private boolean hasPassedPosition;

            @Override
            public boolean advanceEntry() {
                if (hasPassedPosition || !source.advanceEntry()) {
                    return false;
                }
                shareEntry(source);
                hasPassedPosition = position.precedesEntry(source);
                return true;
            }
        };
    }

    /** Returns the position up to which {@code parts}, which end with those of {@code lastTask}, have merged the inputs. */
    private static EntryPosition findEnd(EntryRange lastTask, List<IndexPart> parts) {
        EntryPosition end = parts.isEmpty() ? EntryPosition.START : EntryPosition.createAfter(parts.getLast());
        return end.compareTo(lastTask.end()) > 0 ? end : EntryPosition.END;
    }

    private List<IndexEdit.MergeInput> describeInputs(EntryPosition end) {
        return inputs.stream()
                .map(input -> IndexEdit.MergeInput.newBuilder()
                        .setRunId(input.getId())
                        .setFirstPartNumber(input.getFirstPartNumber())
                        .setConsumedPartCount(input.countPartsBefore(end))
                        .build())
                .toList();
    }

    private IndexRunRecord.Builder startContinuation() {
        return output == null
                ? RunWriter.startRun()
                : IndexRunRecord.newBuilder().setId(output.getId()).setFirstPartNumber(output.getEndPartNumber());
    }

    private static IndexEdit.Builder createEdit(
            Writer writer, IndexRunRecord.Builder continuation, List<IndexEdit.MergeInput> consumed) {
        return IndexEdit.newBuilder()
                .addAllMergeInputs(consumed)
                .setAdditions(IndexRecord.newBuilder()
                        .setLayoutId(writer.runWriter.layout().getId())
                        .addRuns(continuation));
    }

    /** Returns the number of entries that remain to be merged. */
    long countEntries() {
        return inputs.stream().mapToLong(IndexRun::getEntryCount).sum();
    }

    /** Returns about how many entries the finished run will have, and rather fewer. */
    long countAllEntries() {
        return countEntries() + (output == null ? 0 : output.getEntryCount()) - countRepeatedEntries();
    }

    /** Returns an upper bound of the entries that are both in the output and in the first part of an input. */
    long countRepeatedEntries() {
        return output == null
                ? 0
                : Math.min(
                        output.getEntryCount(),
                        inputs.stream()
                                .mapToLong(input -> input.getParts()
                                        .getFirst()
                                        .getDescriptor()
                                        .getEntryCount())
                                .sum());
    }

    /** Returns the ids of the inputs, and then of the output if there is one. */
    List<Long> listRunIds() {
        return Stream.concat(inputs.stream(), Stream.ofNullable(output))
                .map(IndexRun::getId)
                .toList();
    }
}
