package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.maintenance.MaintenanceService;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node uses a database whose owner has a much larger limit of unflushed rows. */
class FollowerHeapTest extends InProcessCluster {
    private static final long MAX_TAIL_BYTES = 64 << 10;

    private InProcessNode owner;
    private InProcessNode follower;
    private CounterTable table;

    /** The tail is too small to be sealed for its size or for being idle. */
    @BeforeEach
    void fillTail() {
        owner = startNode("maintenance-0");
        CounterTable writer = owner.createCounters(DATABASE);
        for (long firstId = 0; firstId < 40_000; firstId += 4000) {
            writer.putRange(firstId, 4000, 1);
        }
        setMaxTailBytes(MAX_TAIL_BYTES);
        follower = startNode("dashboards-0");
        table = follower.openCounters(DATABASE);
    }

    @Test
    void followerHasTheRowsFlushed() {
        try (MaintenanceService _ = MaintenanceService.start(owner.service);
                MaintenanceService _ = MaintenanceService.start(follower.service)) {
            waitUntilAsserted(() -> assertThat(readTailBytes()).isLessThan(MAX_TAIL_BYTES));
            assertThat(table.readCounters()).hasSize(40_000);
        }
    }

    @Test
    @KnownIssue(failurePattern = "the unflushed bytes on the follower")
    void followerBoundsItsRowsWhileNothingIsFlushed() {
        try {
            assertThat(readTailBytes())
                    .as("the unflushed bytes on the follower")
                    .isLessThan(3 * MAX_TAIL_BYTES);
        } catch (WharfException refusal) {
            assertThat(refusal.getSqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
        }
    }

    private long readTailBytes() {
        try (PinnedSnapshot snapshot = table.acquireSnapshot()) {
            return snapshot.getState().getTailBytes();
        }
    }
}
