package io.wharf.bench.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.shipments.Hashing;
import io.wharf.cluster.harness.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Wrong answers that the benchmark's checker accepts. The class is in this module because {@link KnownIssue} is. */
class CheckerKnownIssuesTest {
    @Test
    @KnownIssue(failurePattern = "problem of the second answer")
    void rejectsAnswersThatImplyOppositeOrdersOfTwoCommits() {
        List<Commit> commits = List.of(new Commit(), new Commit());
        for (Commit commit : commits) {
            commit.markSent(10);
            commit.markAcknowledged(20);
        }
        assertThat(checkAnswer(commits, 0).problem()).isNull();
        assertThat(checkAnswer(commits, 1).problem())
                .as("problem of the second answer")
                .isNotNull();
    }

    /** Checks an answer that arrives while all commits are in flight, and includes only the one at {@code visibleIndex}. */
    private static Verdict checkAnswer(List<Commit> commits, int visibleIndex) {
        SnapshotSearch search = new SnapshotSearch(new Observation(14, 15, 0), null);
        for (int index = 0; index < commits.size(); index++) {
            search.addContribution(commits.get(index), Hashing.combineHash(1, index));
        }
        return search.findSnapshot(Hashing.combineHash(1, visibleIndex), SnapshotSearch.Mode.EXHAUSTIVE)
                .verdict();
    }
}
