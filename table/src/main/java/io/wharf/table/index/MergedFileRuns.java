package io.wharf.table.index;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.wharf.common.FormatFeature;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.IndexMergeTask;
import io.wharf.table.proto.IndexPart;
import io.wharf.table.proto.IndexRecord;
import io.wharf.table.proto.IndexRunRecord;
import io.wharf.table.proto.RunMergeTask;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.write.MergeTaskRunner;
import io.wharf.table.write.UploadScope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The runs that replace those of one statement's files in its commit. Until then each file keeps its own, which serve the transaction.
 *
 * @param fileKeys the object keys of the files, in order
 * @param indexes their ids count the rows from the start of the first file
 */
public record MergedFileRuns(List<String> fileKeys, List<IndexRecord> indexes) {
    /** Each run of a commit costs every search a read until maintenance has merged it. */
    private static final int MAX_UNMERGED_RUN_COUNT = 3;

    /** Merges the runs of each index that has many in the uploaded {@code files}. */
    public static MergedFileRuns mergeRuns(
            TableStorage storage, List<DataFileDescriptor> files, MergeTaskRunner runner) {
        List<IndexRecord> indexes = new ArrayList<>(0);
        if (files.size() > MAX_UNMERGED_RUN_COUNT
                && storage.getClusterFormat().allowsFeature(FormatFeature.GROUP_MERGES)) {
            files.getFirst()
                    .getIndexesList()
                    .forEach(index -> indexes.add(mergeIndex(storage, files, index.getLayoutId(), runner)));
        }
        return new MergedFileRuns(
                files.stream().map(file -> file.getObject().getKey()).toList(), indexes);
    }

    /** Returns the uploaded parts of {@code task}. */
    public static List<IndexPart> runTask(UploadScope scope, IndexLayout layout, IndexMergeTask task) {
        List<IndexRun> runs = task.getRunsList().stream()
                .map(run -> IndexRun.decodeRun(run, 0))
                .toList();
        EntryRange range = new EntryRange(
                new EntryPosition(task.getStartKey().toByteArray(), task.getStartRowId()),
                new EntryPosition(task.getEndKey().toByteArray(), task.getEndRowId()));
        IndexRunRecord.Builder output = IndexRunRecord.newBuilder();
        new RunWriter(scope, layout, _ -> {})
                .writeParts(
                        range.openCursor(scope.storage(), runs, false), countEntries(runs), Integer.MAX_VALUE, output);
        return output.getPartsList();
    }

    /** Moves these runs to the first of their files in {@code records}, unless the commit does not give all of the files consecutive ids. */
    public void replaceRuns(List<SegmentRecord.Builder> records) {
        int firstIndex = Collections.indexOfSubList(
                Lists.transform(
                        records,
                        record -> record.getFileOrBuilder().getObjectOrBuilder().getKey()),
                fileKeys);
        if (firstIndex < 0) {
            return;
        }
        Set<Long> layoutIds = indexes.stream().map(IndexRecord::getLayoutId).collect(Collectors.toSet());
        for (SegmentRecord.Builder record : records.subList(firstIndex, firstIndex + fileKeys.size())) {
            List<IndexRecord> keptIndexes = record.getFile().getIndexesList().stream()
                    .filter(index -> !layoutIds.contains(index.getLayoutId()))
                    .toList();
            record.getFileBuilder().clearIndexes().addAllIndexes(keptIndexes);
        }
        records.get(firstIndex).getFileBuilder().addAllIndexes(indexes);
    }

    private static IndexRecord mergeIndex(
            TableStorage storage, List<DataFileDescriptor> files, long layoutId, MergeTaskRunner runner) {
        List<IndexRun> runs = new ArrayList<>();
        long rowCount = 0;
        int evaluatorVersion = Integer.MAX_VALUE;
        for (DataFileDescriptor file : files) {
            IndexRecord content = file.getIndexesList().stream()
                    .filter(index -> index.getLayoutId() == layoutId)
                    .findFirst()
                    .orElseThrow();
            for (IndexRunRecord run : content.getRunsList()) {
                runs.add(IndexRun.decodeRun(run, rowCount));
            }
            evaluatorVersion = Math.min(evaluatorVersion, content.getEvaluatorVersion());
            rowCount += file.getRowCount();
        }
        IndexRecord.Builder merged = IndexRecord.newBuilder()
                .setLayoutId(layoutId)
                .setEvaluatorVersion(evaluatorVersion)
                .addCoveredIdBounds(0)
                .addCoveredIdBounds(rowCount);
        for (List<IndexRun> inputs : Lists.partition(runs, MergePolicy.MAX_INPUT_COUNT)) {
            IndexRunRecord.Builder output = RunWriter.startRun();
            runner.runTasks(createTasks(storage, layoutId, inputs, runner.getSlotCount()))
                    .forEach(result -> output.addAllParts(result.getIndexPartsList()));
            merged.addRuns(output);
        }
        return merged.build();
    }

    private static List<RunMergeTask> createTasks(
            TableStorage storage, long layoutId, List<IndexRun> runs, int slotCount) {
        List<IndexRunRecord> records =
                runs.stream().map(run -> run.encodeRun(0).build()).toList();
        long entryCount = countEntries(runs);
        long taskEntryCount = MergeTaskRunner.computeTaskEntryCount(storage, entryCount, slotCount);
        int maxRangeCount = Math.toIntExact(2 * Math.ceilDiv(entryCount, taskEntryCount) + 2);
        List<EntryRange> ranges =
                RangeSplitter.splitRuns(storage, runs, EntryPosition.START, taskEntryCount, maxRangeCount);
        List<RunMergeTask> tasks = new ArrayList<>();
        for (EntryRange range : ranges) {
            EntryPosition end = tasks.size() == ranges.size() - 1 ? EntryPosition.END : range.end();
            tasks.add(RunMergeTask.newBuilder()
                    .setLayoutId(layoutId)
                    .setIndex(IndexMergeTask.newBuilder()
                            .addAllRuns(records)
                            .setStartKey(ByteString.copyFrom(range.start().key()))
                            .setStartRowId(range.start().rowId())
                            .setEndKey(ByteString.copyFrom(end.key()))
                            .setEndRowId(end.rowId()))
                    .build());
        }
        return tasks;
    }

    private static long countEntries(List<IndexRun> runs) {
        return runs.stream().mapToLong(IndexRun::getEntryCount).sum();
    }
}
