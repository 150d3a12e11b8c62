package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Databases spread over the nodes of their group. */
class LeaseBalanceTest extends InProcessCluster {
    private static final int DATABASE_COUNT = 40;

    @Test
    void joiningNodeTakesDatabasesWithoutLosingCommits() {
        setOptions(createOptions(Duration.ofHours(1), Duration.ofMillis(200), TIMEOUT, TIMEOUT));
        InProcessNode first = startNode("ingest-0");
        InProcessNode etl = startNode("etl-0");
        for (int index = 0; index < DATABASE_COUNT; index++) {
            first.createCounters("database" + index).putCounter(1, index);
        }
        InProcessNode second = startNode("ingest-1");

        waitUntil(() -> second.service.getOwnedVersions().size() >= 5
                && first.service.getOwnedVersions().size()
                                + second.service.getOwnedVersions().size()
                        == DATABASE_COUNT);
        assertThat(second.service.getOwnedVersions()).hasSizeLessThanOrEqualTo(DATABASE_COUNT / 2);
        assertThat(etl.service.getOwnedVersions()).isEmpty();
        for (long index = 0; index < DATABASE_COUNT; index++) {
            CounterTable counters = etl.openCounters("database" + index);
            waitUntilAsserted(() -> counters.putCounter(2, 1));
            assertThat(counters.readCounters()).isEqualTo(Map.of(1L, index, 2L, 1L));
            assertThat(readLease("database" + index).epoch())
                    .as("the database moves at most once")
                    .isBetween(1L, 2L);
        }
    }
}
