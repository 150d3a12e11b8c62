package io.wharf.bench.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.harness.Clock;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Hashing;
import io.wharf.bench.shipments.Profile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** 200 concurrent commits, the MERGE among them, are acknowledged in another order than their serial one. */
class CommitOrderTest implements VersionReader {
    private static final int COMMIT_COUNT = 200;
    private static final int FIRST_VERSION = 10;

    /** The commits with these indexes share one version. Every other commit has its own. */
    private static final int SHARED_START = 120;

    private static final int SHARED_END = 170;

    private final TableModel model =
            new TableModel(new Dataset(1, 1000, 100, false, Dataset.Keys.INCREASING, Profile.BASELINE));
    private final List<Map.Entry<Integer, Commit>> serialOrder = new ArrayList<>();
    private final long startTime = Clock.getNanos() - 10_000;
    private long oldestVersion = FIRST_VERSION - 3;

    @BeforeEach
    void sendCommits() {
        for (int index = 1; index < COMMIT_COUNT; index++) {
            model.addBatch();
        }
        for (Map.Entry<Integer, Commit> entry : model.listCommitsByPosition().entrySet()) {
            entry.getValue().markSent(startTime + serialOrder.size());
            entry.getValue().markAcknowledged(startTime + COMMIT_COUNT + serialOrder.size());
            serialOrder.add(entry);
        }
        Collections.shuffle(serialOrder, new Random(1));
        model.setVersionReader(this);
    }

    @Test
    void identifiesTheMergeByARowThatItInserts() {
        int position = model.getDataset().findLatePosition(Dataset.Merge.MAIN).orElseThrow();
        assertThat(model.getDataset().isLate(position)).isTrue();
        assertThat(model.listCommitsByPosition()).containsEntry(position, model.getMergeCommit());
    }

    @Test
    void confirmsAVersionThatTheSearchAloneCannot() {
        assertThat(searchSnapshot(index -> index < 100, 0, SnapshotSearch.Mode.EXHAUSTIVE))
                .contains("incomplete");
        for (int visibleCount : List.of(100, 57, SHARED_START, SHARED_END)) {
            assertThat(searchSnapshot(index -> index < visibleCount, 0, SnapshotSearch.Mode.EXACT))
                    .isNull();
        }
    }

    @Test
    void refutesAChangedValueAndASetThatNoVersionHas() {
        assertThat(searchSnapshot(index -> index < 100, 1, SnapshotSearch.Mode.EXACT))
                .isEqualTo("no snapshot that is recent enough has this answer");
        assertThat(searchSnapshot(index -> index < 100 && index != 5, 0, SnapshotSearch.Mode.EXACT))
                .isEqualTo("no snapshot that is recent enough has this answer");
    }

    @Test
    void refutesAVersionThatContradictsTheTimesOfItsCommits() {
        serialOrder.get(99).getValue().markSent(startTime + 500);
        serialOrder.get(99).getValue().markAcknowledged(startTime + 501);
        assertThat(searchSnapshot(index -> index < 100, 0, SnapshotSearch.Mode.EXACT))
                .isEqualTo("no snapshot that is recent enough has this answer");
    }

    @Test
    void staysIncompleteIfTheVersionHasBeenCollected() {
        oldestVersion = FIRST_VERSION + 110;
        assertThat(searchSnapshot(index -> index < 100, 0, SnapshotSearch.Mode.EXACT))
                .contains("incomplete", "have been collected");
    }

    private String searchSnapshot(IntPredicate visible, long error, SnapshotSearch.Mode mode) {
        SnapshotSearch search = new SnapshotSearch(
                new Observation(startTime + 1000, startTime + 1001, 1_000_000), model.getCommitOrder());
        long fingerprint = error;
        for (int index = 0; index < COMMIT_COUNT; index++) {
            long contribution = Hashing.combineHash(1, index);
            search.addContribution(serialOrder.get(index).getValue(), contribution);
            fingerprint += visible.test(index) ? contribution : 0;
        }
        return search.findSnapshot(fingerprint, mode).verdict().problem();
    }

    @Override
    public void retainVersions() {}

    @Override
    public Range readRange() {
        return new Range(oldestVersion, FIRST_VERSION + COMMIT_COUNT);
    }

    @Override
    public Set<Integer> listExistingRows(long version, List<Integer> positions) {
        assertThat(version).isGreaterThanOrEqualTo(oldestVersion);
        int visibleCount = Math.clamp(version - FIRST_VERSION, 0, COMMIT_COUNT);
        return serialOrder
                .subList(0, visibleCount > SHARED_START ? Math.max(visibleCount, SHARED_END) : visibleCount)
                .stream()
                .map(Map.Entry::getKey)
                .filter(positions::contains)
                .collect(Collectors.toSet());
    }
}
