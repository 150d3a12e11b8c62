package io.wharf.table.index;

import io.wharf.common.Cancellation;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.RowReader;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.partial.SliceSizer;
import io.wharf.table.proto.IndexRecord;
import io.wharf.table.run.EntryCursor;
import io.wharf.table.run.KeySpan;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Searches some rows of {@code table} by the keys of a unique index: those in {@code runs}, and {@code segments}, which have no runs. */
public record UniqueSearch(
        TableStorage storage, TableState table, IndexLayout layout, List<IndexRun> runs, List<TableSegment> segments) {
    /** Bounds the memory of the probes of one search. */
    private static final int MAX_PROBE_COUNT = 32_768;

    /** The row at {@code address} has the key of another. If that is {@link TableSnapshot#ABSENT}, its key cannot be computed. */
    public record Violation(long address, long otherAddress) {}

    /** Returns the search of all rows. */
    public static UniqueSearch createForTable(TableStorage storage, TableState table, StoredIndex index) {
        StoredIndex usable = index.hideOutdatedContent();
        return createForSegments(storage, table, index.layout(), usable.listUncoveredSegments(table.getTree()))
                .addRuns(usable.runs());
    }

    /** Returns the search of {@code segments}, which uses the runs that uncommitted files carry. */
    public static UniqueSearch createForSegments(
            TableStorage storage, TableState table, IndexLayout layout, List<TableSegment> segments) {
        List<IndexRun> runs = new ArrayList<>();
        List<TableSegment> others = new ArrayList<>();
        for (TableSegment segment : segments) {
            findOwnRuns(segment, layout)
                    .ifPresentOrElse(
                            content -> content.getRunsList()
                                    .forEach(run -> runs.add(IndexRun.decodeRun(run, segment.getFirstRowId()))),
                            () -> others.add(segment));
        }
        return new UniqueSearch(storage, table, layout, runs, others);
    }

    private static Optional<IndexRecord> findOwnRuns(TableSegment segment, IndexLayout layout) {
        return segment.getRows() instanceof StoredFile file
                ? file.getHead().getIndexesList().stream()
                        .filter(content -> content.getLayoutId() == layout.getId()
                                && content.getEvaluatorVersion() >= layout.getEvaluatorVersion())
                        .findFirst()
                : Optional.empty();
    }

    /** Sets in {@code present} the rows of {@code input} whose key {@code table} has. {@code layout} may be that of the primary key. */
    public static void markPresentKeys(
            TableStorage storage, TableState table, IndexLayout layout, RowBatch input, BitSet present) {
        if (layout.isPrimaryKey()) {
            long[] addresses = table.findKeys(input);
            IntStream.range(0, addresses.length)
                    .filter(row -> addresses[row] != TableSnapshot.ABSENT)
                    .forEach(present::set);
            return;
        }
        KeyProbes probes = KeyProbes.encodeRows(layout, input, row -> row);
        createForTable(storage, table, Objects.requireNonNull(table.getIndexes().findIndex(layout.getId())))
                .findPresentKeys(probes)
                .stream()
                .forEach(probeIndex -> present.set((int) probes.getNumber(probeIndex)));
    }

    public UniqueSearch addRuns(List<IndexRun> moreRuns) {
        return new UniqueSearch(
                storage,
                table,
                layout,
                Stream.concat(runs.stream(), moreRuns.stream()).toList(),
                segments);
    }

    /** Returns the indexes of those of {@code probes} that a searched row has. */
    public BitSet findPresentKeys(KeyProbes probes) {
        BitSet present = new BitSet();
        findRows(probes, (probeIndex, _) -> present.set(probeIndex));
        return present;
    }

    private void findRows(KeyProbes probes, KeyProbes.MatchConsumer consumer) {
        if (probes.size() > 0) {
            for (TableSegment segment : segments) {
                // A cancellation within a segment would leave its cached keys partly added.
                Cancellation.checkWait();
                storage.getKeyCache().searchSegment(layout, segment, probes, consumer);
            }
            probes.searchRuns(storage, runs, table.getTree(), consumer);
        }
    }

    /** Searches for another row with the key of one of {@code probes}, whose numbers are the addresses of their rows. */
    public Optional<Violation> findViolation(KeyProbes probes) {
        List<Violation> violations = new ArrayList<>();
        probes.getFailedNumber().ifPresent(address -> violations.add(new Violation(address, TableSnapshot.ABSENT)));
        findRows(probes, (probeIndex, address) -> {
            if (violations.isEmpty() && address != probes.getNumber(probeIndex)) {
                violations.add(new Violation(probes.getNumber(probeIndex), address));
            }
        });
        return violations.stream().findFirst();
    }

    /** The same for the live rows of {@code segment} from {@code startPosition}. */
    public Optional<Violation> findViolation(TableSegment segment, int startPosition) {
        List<Violation> violations = new ArrayList<>();
        visitProbes(
                layout,
                segment,
                startPosition,
                position -> violations.isEmpty() && !segment.getMask().isDeleted(position),
                probes -> findViolation(probes).ifPresent(violations::add));
        return violations.stream().findFirst();
    }

    /** The same for the live rows of {@code newRuns}, which are also compared with each other. It reads each run once, in order. */
    public Optional<Violation> findViolation(List<IndexRun> newRuns) {
        EntryCursor entries = RunCursor.mergeForPass(storage, newRuns, KeySpan.ALL);
        KeyProbes probes = new KeyProbes(layout);
        byte[] previousKey = {};
        long previousAddress = TableSnapshot.ABSENT;
        while (entries.advanceEntry()) {
            long address = table.getTree().findLiveAddress(entries.getRowId());
            if (address == TableSnapshot.ABSENT || !probes.addKey(entries.getKey(), entries.getKeyLength(), address)) {
                continue;
            }
            byte[] key = probes.getKey(probes.size() - 1);
            if (Arrays.equals(key, previousKey)) {
                return Optional.of(new Violation(address, previousAddress));
            }
            previousKey = key;
            previousAddress = address;
            if (probes.size() == MAX_PROBE_COUNT) {
                Optional<Violation> violation = findViolation(probes);
                if (violation.isPresent()) {
                    return violation;
                }
                probes = new KeyProbes(layout);
            }
        }
        return findViolation(probes);
    }

    /** Passes the probes of the selected positions from {@code startPosition}, numbered by address, in batches. */
    static void visitProbes(
            IndexLayout layout,
            TableSegment segment,
            int startPosition,
            IntPredicate isSelected,
            Consumer<KeyProbes> consumer) {
        SliceSizer.forEachSlice(
                Math.max(0, segment.getRowCount() - startPosition),
                MAX_PROBE_COUNT,
                (start, end) -> {
                    int[] positions = IntStream.range(startPosition + start, startPosition + end)
                            .filter(isSelected)
                            .toArray();
                    return Map.entry(
                            positions,
                            RowReader.readPositions(
                                    segment.asSegment().data(),
                                    positions.length == 0 ? List.of() : layout.getInputColumns(),
                                    positions));
                },
                rows -> {
                    if (rows.getKey().length > 0) {
                        consumer.accept(KeyProbes.encodeRows(
                                layout, rows.getValue(), row -> segment.getFirstRowId() + rows.getKey()[row]));
                    }
                });
    }
}
