package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.catalog.NodeCondition;
import io.wharf.server.health.SlowNodeGuard;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The conditions are set by the test, because those of real processes depend on the machine's other load. */
class SlowNodeTest extends InProcessCluster {
    private final List<Boolean> withdrawals = new CopyOnWriteArrayList<>();
    private final AtomicBoolean isRecovering = new AtomicBoolean();

    @Test
    void slowOwnerYieldsOnlyToASparePeerOfItsGroup() {
        InProcessNode slow = startNode("ingest-0");
        CounterTable counters = slow.createCounters(DATABASE);
        counters.putCounter(1, 1);
        InProcessNode peer = startNode("ingest-1");
        startNode("etl-0").service.setCondition(NodeCondition.SPARE);
        peer.service.setCondition(NodeCondition.BUSY);
        slow.service.setCondition(NodeCondition.SLOW);

        try (var _ = new SlowNodeGuard(slow.service, isRecovering::get, withdrawals::add)) {
            expectWithdrawalsToStay();
            assertThat(slow.ownsDatabase(counters)).isTrue();

            peer.service.setCondition(NodeCondition.SPARE);
            waitUntil(() -> peer.ownsDatabase(counters));
            waitUntilAsserted(() -> counters.putCounter(2, 2));
            assertThat(counters.readCounters()).isEqualTo(Map.of(1L, 1L, 2L, 2L));

            peer.service.setCondition(NodeCondition.BUSY);
            expectWithdrawalsToStay(true);
            slow.service.setCondition(NodeCondition.SPARE);
            waitUntil(() -> withdrawals.equals(List.of(true, false)));
            assertThat(readLease(DATABASE).epoch()).isEqualTo(2);

            peer.stopNode();
            waitUntil(() -> slow.ownsDatabase(counters));
        }
    }

    @Test
    void lastUsefulNodeServesAlthoughItIsSlow() {
        InProcessNode slow = startNode("dashboards-0");
        InProcessNode peer = startNode("dashboards-1");
        slow.service.setCondition(NodeCondition.SLOW);
        try (SlowNodeGuard guard = new SlowNodeGuard(slow.service, isRecovering::get, withdrawals::add)) {
            for (Runnable fault :
                    List.<Runnable>of(() -> peer.service.setCondition(NodeCondition.SLOW), peer::stopNode)) {
                peer.service.setCondition(NodeCondition.SPARE);
                waitUntil(guard::isWithdrawn);
                fault.run();
                waitUntil(() -> !guard.isWithdrawn());
            }
            expectWithdrawalsToStay(true, false, true, false);
        }
    }

    @Test
    void recoveringNodeNeitherWithdrawsNorReturns() {
        InProcessNode slow = startNode("dashboards-0");
        startNode("dashboards-1").service.setCondition(NodeCondition.SPARE);
        slow.service.setCondition(NodeCondition.SLOW);
        isRecovering.set(true);
        try (SlowNodeGuard guard = new SlowNodeGuard(slow.service, isRecovering::get, withdrawals::add)) {
            expectWithdrawalsToStay();
            isRecovering.set(false);
            waitUntil(guard::isWithdrawn);
            isRecovering.set(true);
            expectWithdrawalsToStay(true);
        }
    }

    private void expectWithdrawalsToStay(Boolean... expected) {
        await().during(Duration.ofSeconds(1)).atMost(TIMEOUT).until(() -> withdrawals.equals(List.of(expected)));
    }
}
