package io.wharf.executor.local.summary;

import com.google.common.collect.Iterables;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableSnapshot;
import io.wharf.table.state.TableDifference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The encoded differences between the successive snapshots of a table that queries have read. Each is computed once for all
 * rollups. Nodes link only to their successors, so the log is retained from the oldest node in use. Thread-safe.
 */
final class ChangeLog {
    /** A larger difference is not held in memory. */
    static final int MAX_DIFFERENCE_ROW_COUNT = 4 * SummaryVersions.MAX_NEAR_ROW_COUNT;

    private static final int MAX_VERSION_COUNT = 64;

    private record Change(EncodedRows rows, int sign) {}

    /** All changed rows whose value of the window column is at least {@code minValue}, and all rows in which one of {@code joinedColumns} has changed. */
    private record Difference(List<Change> changes, long minValue, Set<RollupColumn> joinedColumns) {
        static final Difference EMPTY = new Difference(List.of(), Long.MIN_VALUE, Set.of());

        void requireJoinedColumns(Set<RollupColumn> required) {
            if (!RollupColumn.containsColumns(joinedColumns, required)) {
                throw new FallbackException("a difference lacks the changes of a joined table");
            }
        }

        void collectSlices(ValueRange range, int sign, List<EncodedRows.Slice> output) {
            if (range.start() < minValue) {
                throw new FallbackException("a difference lacks the start of a window");
            }
            for (Change change : changes) {
                change.rows.collectSlice(range, sign * change.sign, output);
            }
        }
    }

    /** One state of the table. The counts are cumulative. */
    static final class Node {
        final long sequence;
        final long rowCount;
        final long sizeBytes;

        /** The difference to {@link #next}, which is set before it. */
        private Difference difference = Difference.EMPTY;

        private volatile @Nullable Node next;

        private Node(long sequence, long rowCount, long sizeBytes) {
            this.sequence = sequence;
            this.rowCount = rowCount;
            this.sizeBytes = sizeBytes;
        }
    }

    /** The state of the table in one snapshot: that of a node, and a difference that is not in the log. */
    static final class Position {
        private final Node node;
        private final Difference remainder;

        private Position(Node node, Difference remainder) {
            this.node = node;
            this.remainder = remainder;
        }

        Node getNode() {
            return node;
        }

        boolean isAtNode() {
            return remainder.changes.isEmpty();
        }

        /** Appends {@code sign} times the changes in {@code range} from {@code origin}, which may be the later state, to this one. They include those of {@code joinedColumns}. */
        @SuppressWarnings(
                "ReferenceEquality") // Successive differences share one set of columns, which is checked once.
        void collectChanges(
                Set<RollupColumn> joinedColumns,
                Node origin,
                ValueRange range,
                int sign,
                List<EncodedRows.Slice> output) {
            remainder.requireJoinedColumns(joinedColumns);
            Set<RollupColumn> checkedColumns = remainder.joinedColumns;
            boolean isForward = origin.sequence <= node.sequence;
            long endSequence = Math.max(origin.sequence, node.sequence);
            for (Node current = isForward ? origin : node; current.sequence < endSequence; ) {
                Node next = Objects.requireNonNull(current.next);
                if (current.difference.joinedColumns != checkedColumns) {
                    current.difference.requireJoinedColumns(joinedColumns);
                    checkedColumns = current.difference.joinedColumns;
                }
                current.difference.collectSlices(range, isForward ? sign : -sign, output);
                current = next;
            }
            remainder.collectSlices(range, sign, output);
        }
    }

    /** A recent node, and a snapshot in which the table has its state. */
    record Version(DatabaseSnapshot snapshot, TableSnapshot table, Node node, long creationNanos) {
        /** Returns the position of the snapshots that agree with this one on the table and on those of {@code joinedColumns}. */
        Position getPosition(Set<RollupColumn> joinedColumns) {
            return new Position(node, new Difference(List.of(), Long.MIN_VALUE, joinedColumns));
        }
    }

    private final RollupSource source;
    private final Supplier<RowEncoder> encoders;
    private final UpdateQueue appendQueue;
    private volatile List<Version> versions;

    ChangeLog(RollupSource source, Supplier<RowEncoder> encoders, DatabaseSnapshot snapshot) {
        this.source = source;
        this.encoders = encoders;
        this.appendQueue = new UpdateQueue(source.cache().getQueueThreads());
        this.versions = List.of(new Version(snapshot, source.getTable(snapshot), new Node(0, 0, 0), System.nanoTime()));
    }

    /** All differences after the result have the columns of the current encoder, or of a later one. */
    synchronized Version getHead() {
        return versions.getLast();
    }

    /** Returns the newest version that is not after {@code snapshot}, or else the oldest. */
    Version findClosest(DatabaseSnapshot snapshot) {
        List<Version> known = versions;
        int index = known.size() - 1;
        while (index > 0 && source.getVersion(known.get(index).snapshot) > source.getVersion(snapshot)) {
            index--;
        }
        return known.get(index);
    }

    /** Returns a lower bound of the rows by which {@code snapshot} differs from {@code version}. */
    long estimateDistance(Version version, DatabaseSnapshot snapshot) {
        TableSnapshot table = source.getTable(snapshot);
        return version.table.equals(table) ? 0 : TableDifference.estimateRowCount(version.table, table);
    }

    private boolean hasSameTables(Version version, DatabaseSnapshot snapshot, Set<RollupJoin> joins) {
        return version.snapshot.equals(snapshot)
                || (version.table.equals(source.getTable(snapshot))
                        && Iterables.all(
                                joins,
                                join -> Objects.equals(join.findTable(version.snapshot), join.findTable(snapshot))));
    }

    /**
     * Returns the position of the execution's snapshot, or null if it is too distant. Snapshots after the head are appended in
     * their order, because each query on a skipped one would need a difference of its own.
     *
     * @param detachExecution creates an execution that outlives a cancelled statement
     */
    @Nullable
    Position findPosition(Execution execution, Function<DatabaseSnapshot, Execution> detachExecution) {
        DatabaseSnapshot snapshot = execution.getContext().snapshot();
        Version closest = findClosest(snapshot);
        if (closest.snapshot.equals(snapshot)
                || !canAppend(closest, snapshot)
                || hasSameTables(closest, snapshot, encoders.get().getJoins())) {
            return findPosition(closest, execution);
        }
        return source.cache()
                .admitWait(() -> awaitAppend(execution, detachExecution))
                .orElse(null);
    }

    private Optional<Position> awaitAppend(Execution execution, Function<DatabaseSnapshot, Execution> detachExecution) {
        DatabaseSnapshot snapshot = execution.getContext().snapshot();
        CompletableFuture<Optional<Position>> position = appendQueue.submitUpdate(
                source.getVersion(snapshot),
                0,
                () -> Optional.ofNullable(findPosition(findClosest(snapshot), detachExecution.apply(snapshot))));
        WorkLock.awaitCompletion(position, execution.getContext().cancellation());
        return position.join();
    }

    private @Nullable Position findPosition(Version origin, Execution execution) {
        RowEncoder encoder = encoders.get();
        return hasSameTables(origin, execution.getContext().snapshot(), encoder.getJoins())
                ? origin.getPosition(encoder.getColumnsWithJoins())
                : derivePosition(origin, execution);
    }

    /** Like {@link #findPosition}, by the difference from {@code origin}. */
    @Nullable
    Position derivePosition(Version origin, Execution execution) {
        DatabaseSnapshot snapshot = execution.getContext().snapshot();
        if (estimateDistance(origin, snapshot) > MAX_DIFFERENCE_ROW_COUNT) {
            return null;
        }
        TableDifference rows = TableDifference.findDifference(origin.table, source.getTable(snapshot));
        if (RowSummarizer.countRows(rows.added()) + RowSummarizer.countRows(rows.removed())
                > MAX_DIFFERENCE_ROW_COUNT) {
            return null;
        }
        RowEncoder encoder = encoders.get();
        Queue<Change> changes = new ConcurrentLinkedQueue<>();
        Set<RollupColumn> joinedColumns = DifferenceReader.readDifference(
                encoder, origin.snapshot, rows, execution, (changed, sign) -> changes.add(new Change(changed, sign)));
        return tryAppend(
                origin, snapshot, new Difference(List.copyOf(changes), encoder.getMinValue(), joinedColumns), encoder);
    }

    private boolean canAppend(Version origin, DatabaseSnapshot snapshot) {
        return origin.node.next == null
                && source.getVersion(snapshot) >= source.getVersion(origin.snapshot)
                && !TableDifference.hasUncommittedRows(source.getTable(snapshot))
                && encoders.get().getJoins().stream()
                        .flatMap(join -> Stream.ofNullable(join.findTable(snapshot)))
                        .noneMatch(TableDifference::hasUncommittedRows);
    }

    private synchronized Position tryAppend(
            Version origin, DatabaseSnapshot snapshot, Difference difference, RowEncoder encoder) {
        if (!canAppend(origin, snapshot) || !encoder.equals(encoders.get())) {
            return new Position(origin.node, difference);
        }
        long rowCount = origin.node.rowCount;
        long sizeBytes = origin.node.sizeBytes;
        for (Change change : difference.changes) {
            rowCount += change.rows.getRowCount();
            sizeBytes += change.rows.getSizeBytes();
        }
        Version head = new Version(
                snapshot,
                source.getTable(snapshot),
                new Node(origin.node.sequence + 1, rowCount, sizeBytes),
                System.nanoTime());
        encoder.recordIncompleteJoins(difference.joinedColumns);
        origin.node.difference = difference;
        origin.node.next = head.node;
        List<Version> extended =
                new ArrayList<>(versions.subList(versions.size() == MAX_VERSION_COUNT ? 1 : 0, versions.size()));
        extended.add(head);
        versions = extended;

        return head.getPosition(encoder.getColumnsWithJoins());
    }

    /** Replaces the snapshot of the head by {@code snapshot}, if the tables are the same in both. */
    synchronized void renewHead(DatabaseSnapshot snapshot) {
        Version head = versions.getLast();
        if (hasSameTables(head, snapshot, encoders.get().getJoins())) {
            List<Version> renewed = new ArrayList<>(versions);
            renewed.set(renewed.size() - 1, new Version(snapshot, head.table, head.node, System.nanoTime()));
            versions = renewed;
        }
    }

    /** Releases the snapshots, except the newest, that were appended before {@code minNanos}. */
    synchronized void removeOlder(long minNanos) {
        int index = 0;
        while (index < versions.size() - 1 && versions.get(index).creationNanos - minNanos < 0) {
            index++;
        }
        versions = List.copyOf(versions.subList(index, versions.size()));
    }
}
