package io.wharf.bench.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.ImmutableIntArray;
import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Target;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Hashing;
import io.wharf.bench.shipments.Profile;
import io.wharf.bench.shipments.Shipment;
import io.wharf.bench.shipments.WallClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class AnswerCheckerTest {
    private static final long SECOND = 1_000_000_000;
    private static final int BATCH = Dataset.BATCH_ROW_COUNT;
    private static final Shape TOTALS =
            Shape.createAggregate("totals", "", List.of(Column.STATUS), Column.COUNT, Column.CHARGE);
    private static final Shape HEAVIEST =
            Shape.createRows("heaviest", "", Column.SHIPMENT_ID, Column.WEIGHT).withTopRows(1, 5);

    private final Dataset dataset = new Dataset(1, 200_000, 1000, false, Dataset.Keys.RANDOM, Profile.STATEMENTS);
    private final TableModel model = new TableModel(dataset);
    private final int historyEnd = dataset.getHistoryEnd();

    /** Batches 0 and 1 overlap, batch 2 follows both, and batch 3 is never sent. The MERGE is in flight throughout. */
    @BeforeEach
    void sendWrites() {
        List<TableModel.Batch> batches =
                Stream.generate(model::addBatch).limit(4).toList();
        commitBatch(batches.get(0), 10, 12);
        commitBatch(batches.get(1), 11, 13);
        commitBatch(batches.get(2), 14, 15);
        model.getMergeCommit().markSent(SECOND);
        model.updateIndexes();
    }

    @Test
    void acceptsEverySnapshotOfASerialOrder() {
        for (Dataset.Stage stage : List.of(Dataset.Stage.BEFORE_MERGE, Dataset.Stage.AFTER_MERGE)) {
            for (Set<Integer> batches :
                    List.of(Set.<Integer>of(), Set.of(0), Set.of(1), Set.of(0, 1), Set.of(0, 1, 2))) {
                assertThat(checkRows(TOTALS, computeRows(TOTALS, stage, includeBatches(batches)), 16)
                                .problem())
                        .isNull();
            }
        }
    }

    @Test
    void measuresAndLimitsStaleness() {
        List<long[]> rows = computeRows(TOTALS, Dataset.Stage.BEFORE_MERGE, includeBatches(Set.of(0)));
        assertThat(checkRows(TOTALS, rows, 16)).isEqualTo(new Verdict(null, 3 * SECOND));
        assertThat(checkRows(TOTALS, rows, 19).problem()).isNotNull();
    }

    @Test
    void rejectsImpossibleSnapshots() {
        IntPredicate complete = includeBatches(Set.of(0, 1, 2));
        Map<String, IntPredicate> faults = Map.of(
                "a later commit without an earlier one", includeBatches(Set.of(0, 2)),
                "a commit that was never sent", includeBatches(Set.of(0, 1, 2, 3)),
                "part of a commit", complete.and(position -> position != historyEnd + 2 * BATCH + 7),
                "a lost row of the history", complete.and(position -> position != 5));
        faults.forEach((fault, visible) -> assertThat(
                        checkRows(TOTALS, computeRows(TOTALS, Dataset.Stage.BEFORE_MERGE, visible), 16)
                                .problem())
                .as(fault)
                .isNotNull());
        List<long[]> partialMerge =
                computeRows(TOTALS, Dataset.Stage.AFTER_MERGE, complete.and(position -> !dataset.isLate(position)));
        assertThat(checkRows(TOTALS, partialMerge, 16).problem()).isNotNull();
    }

    @Test
    void rejectsAnyChangedValueAndASplitGroup() {
        List<long[]> rows = computeRows(TOTALS, Dataset.Stage.BEFORE_MERGE, includeBatches(Set.of(0, 1)));
        for (long[] row : rows) {
            for (int column = 0; column < row.length; column++) {
                row[column]++;
                assertThat(checkRows(TOTALS, rows, 16).problem()).isNotNull();
                row[column]--;
            }
        }
        rows.getFirst()[1]--;
        rows.add(new long[] {rows.getFirst()[0], 1, 0});
        assertThat(checkRows(TOTALS, rows, 16).problem()).contains("duplicate");
    }

    @Test
    void rejectsWrongTopRowsAndTopGroups() {
        for (Shape shape : List.of(HEAVIEST, TOTALS.withTopRows(2, 5))) {
            List<long[]> rows = computeRows(shape, Dataset.Stage.BEFORE_MERGE, position -> position < historyEnd);
            rows.sort(Comparator.comparingLong(row -> -row[shape.sortColumn()]));
            assertThat(checkRows(shape, rows.subList(0, 5), 5).problem()).isNull();
            assertThat(checkRows(shape, rows.subList(1, 6), 5).problem()).isNotNull();
            assertThat(checkRows(shape, rows.subList(0, 4), 5).problem()).isNotNull();
            assertThat(checkRows(shape, rows.subList(0, 5).reversed(), 5).problem())
                    .contains("order");
        }
    }

    @Test
    void rejectsAnOmittedGroupOfACommitThatPrecedesAVisibleOne() {
        Column batchIndex = row -> Math.floorDiv(row.getPosition() - historyEnd, BATCH);
        Shape shape = Shape.createAggregate("batches", "", List.of(batchIndex), row -> 10 - batchIndex.getCode(row))
                .withTopRows(1, 1);
        Selection batches = Selection.selectRange(historyEnd, historyEnd + 4 * BATCH);
        // Batch 0 has the greatest sum. A snapshot with batch 1 may lack it, but one with batch 2 may not.
        assertThat(checkRows(shape, batches, List.of(new long[] {1, 9 * BATCH}), 16)
                        .problem())
                .isNull();
        assertThat(checkRows(shape, batches, List.of(new long[] {2, 8 * BATCH}), 16)
                        .problem())
                .contains("omits a group");
    }

    @Test
    void findsOnlyPossibleSnapshotsAmongManyConcurrentCommits() {
        IntPredicate reordered = index -> index < 60 || (index < 70 && index % 3 == 1) || index == 110;
        assertThat(searchConcurrentCommits(reordered).problem()).isNull();
        assertThat(searchConcurrentCommits(index -> index < 60 || (index < 82 && index % 2 == 1))
                        .problem())
                .isNull();
        assertThat(searchConcurrentCommits(index -> index != 139).problem()).isNotNull();
    }

    @Test
    void learnsTheOrderOfConcurrentCommitsFromSelectiveAnswers() {
        List<Commit> serialOrder = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            Commit commit = new Commit();
            commit.markSent(index);
            commit.markAcknowledged(200 + index);
            serialOrder.add(commit);
        }
        Collections.shuffle(serialOrder, new Random(1));
        assertThat(searchPrefix(serialOrder, 100, _ -> true).problem()).contains("incomplete");
        for (int visibleCount = 0; visibleCount <= 200; visibleCount++) {
            int customer = visibleCount % 20;
            assertThat(searchPrefix(serialOrder, visibleCount, index -> index % 20 == customer)
                            .problem())
                    .isNull();
        }
        assertThat(searchPrefix(serialOrder, 100, _ -> true).problem()).isNull();

        serialOrder.get(99).markSent(500);
        serialOrder.get(99).markAcknowledged(501);
        assertThat(searchPrefix(serialOrder, 100, _ -> true).problem()).isNotNull();
    }

    private static Verdict searchPrefix(List<Commit> serialOrder, int visibleCount, IntPredicate contributes) {
        SnapshotSearch search = new SnapshotSearch(new Observation(1000, 1001 + visibleCount, SECOND), null);
        long fingerprint = 0;
        for (int index = 0; index < serialOrder.size(); index++) {
            long contribution = contributes.test(index) ? Hashing.combineHash(1, index) : 0;
            search.addContribution(serialOrder.get(index), contribution);
            fingerprint += index < visibleCount ? contribution : 0;
        }
        return search.findSnapshot(fingerprint, SnapshotSearch.Mode.EXHAUSTIVE).verdict();
    }

    /** Commits 0 to 139 are concurrent and are acknowledged in that order. Commit 140 is sent after all of them. */
    private static Verdict searchConcurrentCommits(IntPredicate visible) {
        SnapshotSearch search = new SnapshotSearch(new Observation(1000, 1001, SECOND), null);
        long fingerprint = 0;
        for (int index = 0; index <= 140; index++) {
            Commit commit = new Commit();
            commit.markSent(index == 140 ? 400 : 140 - index);
            commit.markAcknowledged(index == 140 ? 401 : 200 + index);
            long contribution = Hashing.combineHash(1, index);
            search.addContribution(commit, contribution);
            fingerprint += visible.test(index) ? contribution : 0;
        }
        return search.findSnapshot(fingerprint, SnapshotSearch.Mode.EXHAUSTIVE).verdict();
    }

    @Test
    void keepsBlocksExactWhileAnIndexDropsOldRows() {
        RowIndex index = new RowIndex(dataset, _ -> 0, 0);
        for (int position = 0; position < 100_000; position++) {
            int start = position - 10_000;
            int end = position + 1;
            index.addRows(position, end, start);
            if (end % 12_500 == 0) {
                List<long[]> rows = computeRows(
                        TOTALS,
                        Dataset.Stage.AFTER_MERGE,
                        other -> other >= start && other < end && !WallClock.isDelayed(other));
                assertThat(checkRows(TOTALS, index.getRows(0, 0).selectBlocks(dataset, TOTALS, start, end), rows, 5)
                                .problem())
                        .isNull();
            }
        }
        assertThat(index.getRows(0, 0).getFirstIndex()).isGreaterThan(80_000);
    }

    @Test
    void rejectsACounterValueWhoseAcknowledgementTimeWasDropped() {
        Counter counter = new Counter();
        counter.addSentCount(1000);
        LongStream.range(0, 1000).forEach(second -> counter.markAcknowledged(second * SECOND));
        Observation observation = new Observation(1000 * SECOND, 1001 * SECOND, 2 * SECOND);
        assertThat(LongStream.range(0, 1002)
                        .filter(value -> counter.checkValue(value, observation).problem() == null))
                .containsExactly(998L, 999L, 1000L);
    }

    @Test
    void rejectsLostAndRepeatedIncrements() {
        Counter counter = new Counter();
        counter.addSentCount(3);
        counter.markAcknowledged(SECOND);
        counter.markAcknowledged(2 * SECOND);
        Observation observation = new Observation(3 * SECOND, 4 * SECOND, 0);
        assertThat(LongStream.range(0, 5)
                        .filter(value -> counter.checkValue(value, observation).problem() == null))
                .containsExactly(2L, 3L);
    }

    @Test
    void requiresEveryAcknowledgedWriteInTheReconciliation() {
        ScanChecker checker = new ScanChecker(model, Reconciliation.createShape(dataset));
        Observation observation = new Observation(16 * SECOND, 17 * SECOND, 0);
        Answer complete = createAnswer(
                Reconciliation.createShape(dataset),
                computeRows(
                        Reconciliation.createShape(dataset),
                        Dataset.Stage.AFTER_MERGE,
                        includeBatches(Set.of(0, 1, 2))));
        Answer incomplete = createAnswer(
                Reconciliation.createShape(dataset),
                computeRows(
                        Reconciliation.createShape(dataset), Dataset.Stage.AFTER_MERGE, includeBatches(Set.of(0, 1))));
        assertThat(checker.checkAnswer(complete, observation).problem()).isNull();
        assertThat(checker.checkAnswer(incomplete, observation).problem()).isNotNull();
    }

    @Test
    void checksWindowsWithDelayedRowsByBlocks() {
        Windows windows = new Windows(model);
        Shape revenues = Shape.createAggregate("revenues", "", List.of(Column.CUSTOMER_ID), Column.CHARGE)
                .withTopRows(1, 5);
        Shipment row = new Shipment(dataset);
        IntPredicate ofFirstCustomer =
                position -> row.moveToRow(position, Dataset.Stage.AFTER_MERGE) && row.getCustomerId() == 1;
        for (int firstPosition : List.of(1, 30_017, 170_001)) {
            long start = dataset.getWallClock().getCreatedMicros(firstPosition);
            IntPredicate visible = includeBatches(Set.of(1))
                    .and(position -> dataset.getWallClock().getCreatedMicros(position) >= start);
            for (Dataset.Stage stage : List.of(Dataset.Stage.BEFORE_MERGE, Dataset.Stage.AFTER_MERGE)) {
                Selection all = windows.selectAllRows(TOTALS, start);
                assertThat(checkRows(TOTALS, all, computeRows(TOTALS, stage, visible), 13)
                                .problem())
                        .isNull();
                IntPredicate byArrival = includeBatches(Set.of(1)).and(position -> position >= firstPosition);
                assertThat(checkRows(TOTALS, all, computeRows(TOTALS, stage, byArrival), 13)
                                .problem())
                        .isNotNull();
                Selection customer = windows.selectCustomerRows(TOTALS, 1, start, Windows.NO_END);
                assertThat(checkRows(TOTALS, customer, computeRows(TOTALS, stage, visible.and(ofFirstCustomer)), 13)
                                .problem())
                        .isNull();
                Map.of(
                                HEAVIEST,
                                windows.selectAllRows(HEAVIEST, start),
                                revenues,
                                windows.selectRevenues(revenues, start))
                        .forEach((shape, selection) -> {
                            List<long[]> rows = computeRows(shape, stage, visible);
                            rows.sort(Comparator.comparingLong(values -> -values[1]));
                            assertThat(checkRows(shape, selection, rows.subList(0, 5), 13)
                                            .problem())
                                    .isNull();
                            rows.remove(2);
                            assertThat(checkRows(shape, selection, rows.subList(0, 5), 13)
                                            .problem())
                                    .isNotNull();
                        });
            }
        }
    }

    @Test
    void resolvesAnUnknownOutcomeByRepeatingTheInsert(@TempDir Path directory) throws IOException {
        Client client = new Client(
                Target.readClusterFile(Files.writeString(directory.resolve("cluster.json"), "{}")),
                Group.INGEST,
                "unused");
        Iterator<String> states = List.of("40003", "08001", "23505").iterator();
        Commit commit = new Commit();
        assertThatThrownBy(() -> commit.trackInsert(client, _ -> {
                    String state = states.next();
                    throw new SQLException(state, state);
                }))
                .hasMessage("40003");
        assertThat(states).isExhausted();
        assertThat(commit.getAcknowledgementTime()).isBetween(commit.getSendTime(), Clock.getNanos());
    }

    private void commitBatch(TableModel.Batch batch, int sendSecond, int acknowledgementSecond) {
        Commit commit = batch.commit();
        commit.markSent(sendSecond * SECOND);
        commit.markAcknowledged(acknowledgementSecond * SECOND);
        model.finishBatch(batch, acknowledgementSecond * SECOND);
    }

    private IntPredicate includeBatches(Set<Integer> batches) {
        return position -> position < historyEnd || batches.contains((position - historyEnd) / BATCH);
    }

    private Verdict checkRows(Shape shape, List<long[]> rows, int sendSecond) {
        return checkRows(shape, Selection.selectRange(0, historyEnd + 4 * BATCH), rows, sendSecond);
    }

    private Verdict checkRows(Shape shape, Selection selection, List<long[]> rows, int sendSecond) {
        Observation observation = new Observation(sendSecond * SECOND, sendSecond * SECOND + 1, 5 * SECOND);
        return new AnswerChecker(model).checkAnswer(shape, selection, createAnswer(shape, rows), observation);
    }

    private static Answer createAnswer(Shape shape, List<long[]> rows) {
        return new Answer(rows, ImmutableIntArray.copyOf(shape.kinds().stream().mapToInt(kind -> kind.scale)));
    }

    /** Evaluates the query directly, without fingerprints. */
    private List<long[]> computeRows(Shape shape, Dataset.Stage stage, IntPredicate visible) {
        Map<List<Long>, long[]> groups = new LinkedHashMap<>();
        Shipment shipment = new Shipment(dataset);
        int keyCount = shape.keys().size();
        for (int position = 0; position < historyEnd + 4 * BATCH; position++) {
            if (visible.test(position) && shipment.moveToRow(position, stage)) {
                List<Long> keys = shape.keys().stream()
                        .map(column -> column.getCode(shipment))
                        .toList();
                long[] row = groups.computeIfAbsent(
                        keys,
                        _ -> Arrays.copyOf(
                                keys.stream().mapToLong(Long::longValue).toArray(),
                                keyCount + shape.sums().size()));
                for (int index = keyCount; index < row.length; index++) {
                    row[index] += shape.sums().get(index - keyCount).getCode(shipment);
                }
            }
        }
        return new ArrayList<>(groups.values());
    }
}
