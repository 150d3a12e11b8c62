package io.wharf.table.index;

import com.google.common.collect.Lists;
import io.wharf.common.Cancellation;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.IndexEdit;
import io.wharf.table.proto.IndexRecord;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.write.SegmentRewriter;
import io.wharf.table.write.UploadScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Indexes the live rows of some committed segments. It references no other segment, and so no other unflushed rows. */
public final class IndexBuild {
    private static final Logger LOG = LoggerFactory.getLogger(IndexBuild.class);
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(10);

    /** The ids around {@code segment} that no other segment has. Covering them keeps the covered ranges few. */
    private record Source(TableSegment segment, long firstId, long endId) {}

    private final UploadScope scope;
    private final long tableId;
    private final IndexLayout layout;
    private final List<Source> sources;

    /** {@code segments} are in order. Those in memory are not appended to in {@code table}. */
    public IndexBuild(UploadScope scope, TableState table, IndexLayout layout, List<TableSegment> segments) {
        this.scope = scope;
        this.layout = layout;
        tableId = table.getDefinition().id();
        sources =
                segments.stream().map(segment -> describeSource(table, segment)).toList();
    }

    private static Source describeSource(TableState table, TableSegment segment) {
        RowIdSpace space = RowIdSpace.findSpace(segment.getFirstRowId());
        TableSegment previous = table.getTree().findFloor(segment.getFirstRowId() - 1);
        TableSegment next = table.getTree().findFirstEndingAfter(segment.getEndRowId());
        return new Source(
                segment,
                Math.max(space.firstId, previous == null ? 0 : previous.getEndRowId()),
                Math.min(table.getCounters().getNextId(space), next == null ? Long.MAX_VALUE : next.getFirstRowId()));
    }

    /** Flushes and bulk writes keep half of the workers. */
    static int getDefaultThreadCount(TableStorage storage) {
        return Math.max(1, storage.getOptions().workerThreadCount() / 2);
    }

    /** Uploads the runs on up to {@code threadCount} workers, and returns the edit that adds them. */
    IndexEdit.Builder writeRuns(int threadCount) {
        return createEdit(writeRunGroups(threadCount));
    }

    /** Uploads the runs, and returns them with the segments that they were built from. */
    public List<RunGroup> writeRunGroups() {
        return writeRunGroups(getDefaultThreadCount(scope.storage()));
    }

    private List<RunGroup> writeRunGroups(int threadCount) {
        return writeRunGroups(
                threadCount,
                _ -> {},
                Objects.requireNonNullElseGet(Cancellation.findCurrent(), Cancellation::new)::throwIfCancelled);
    }

    /** The same for a flush, which the index's expressions must not block: returns empty if they fail or time out. {@code uploadListener} receives the key of each object. */
    public Optional<IndexEdit.Builder> tryWriteRuns(Consumer<String> uploadListener) {
        int threadCount = getDefaultThreadCount(scope.storage());
        if (!layout.getDefinition().hasExpressions()) {
            return Optional.of(createEdit(writeRunGroups(threadCount, uploadListener, () -> {})));
        }
        long startNanos = System.nanoTime();
        try {
            return Optional.of(createEdit(writeRunGroups(threadCount, uploadListener, () -> {
                if (System.nanoTime() - startNanos > FLUSH_TIMEOUT.toNanos()) {
                    throw new WharfException(SqlState.QUERY_CANCELED, "the build took longer than " + FLUSH_TIMEOUT);
                }
            })));
        } catch (WharfException failure) {
            LOG.warn(
                    "a flush leaves index {} to a later build: {}",
                    layout.getDefinition().name(),
                    failure.getMessage());
            return Optional.empty();
        }
    }

    /** Returns the edit that adds {@code runGroups}. */
    public IndexEdit.Builder createEdit(List<RunGroup> runGroups) {
        IndexEdit.Builder edit = IndexEdit.newBuilder().setTableId(tableId);
        edit.getAdditionsBuilder().setLayoutId(layout.getId());
        runGroups.forEach(group -> edit.mergeAdditions(group.content()));
        return edit;
    }

    private List<RunGroup> writeRunGroups(
            int threadCount, Consumer<String> uploadListener, Runnable cancellationCheck) {
        RunWriter writer = new RunWriter(scope, layout, uploadListener);
        List<RunGroup> runGroups = new ArrayList<>();
        for (List<List<Source>> groups : Lists.partition(groupSources(), threadCount)) {
            groups.stream()
                    .map(group -> scope.storage()
                            .getComputeWorkers()
                            .submitTask(() -> CancellationPoints.runCancellable(
                                    cancellationCheck, () -> indexGroup(writer, group))))
                    .toList()
                    .forEach(runs -> runGroups.add(Cancellation.awaitCancellably(runs)));
        }
        return runGroups;
    }

    /** Small segments share a run. */
    private List<List<Source>> groupSources() {
        List<List<Source>> groups = new ArrayList<>();
        long rowCount = 0;
        for (Source source : sources) {
            rowCount += source.segment.getLiveRowCount();
            if (groups.isEmpty() || rowCount > scope.storage().getOptions().fileRowCount()) {
                groups.add(new ArrayList<>());
                rowCount = source.segment.getLiveRowCount();
            }
            groups.getLast().add(source);
        }
        return groups;
    }

    private RunGroup indexGroup(RunWriter writer, List<Source> group) {
        long rowCount = group.stream()
                .mapToLong(source -> source.segment.getLiveRowCount())
                .sum();
        IndexRecord content = RunBuilder.buildRuns(writer, rowCount, builder -> {
            for (Source source : group) {
                RowIdSet.Builder liveIds = new RowIdSet.Builder();
                source.segment.collectLiveIds(liveIds);
                builder.addRows(source.segment.readLiveRows(layout.getInputColumns()), liveIds.build());
                builder.addCoveredIds(source.firstId, source.endId);
            }
        });
        return new RunGroup(
                content,
                group.stream()
                        .map(source -> SegmentRewriter.describeInput(source.segment))
                        .toList());
    }
}
