package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.commit.Generators;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Generator;
import io.wharf.store.StoreUnavailableException;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A {@code setval} applies at most once, and then on all nodes, however it ends. */
class SequenceResetTest extends InProcessCluster {
    private static final Generator GENERATOR = new Generator(7, 1, 1, 1, Long.MAX_VALUE, "ids");
    private static final Generator.State NEW_STATE = new Generator.State(1000, true);

    private InProcessNode owner;
    private InProcessNode resetter;
    private Generators atOwner;
    private Generators atResetter;

    @BeforeEach
    void reserveBlock() {
        owner = startNode("ingest-0");
        atOwner = owner.createCounters(DATABASE).database.getGenerators();
        resetter = startNode("etl-0");
        atResetter = resetter.openCounters(DATABASE).database.getGenerators();
        assertThat(atOwner.takeValue(GENERATOR)).isEqualTo(1);
    }

    @Test
    void finishesAResetThatIsCancelledDuringItsWrite() {
        Cancellation cancellation = new Cancellation();
        resetter.store.injectOnce(Operation.WRITE, "/counters/", request -> {
            cancellation.cancel(new WharfException(SqlState.QUERY_CANCELED, "injected"));
            return request.get();
        });

        var _ = cancellation.runWithCancellableWaits(() -> {
            atResetter.setState(GENERATOR, NEW_STATE);
            return true;
        });

        assertThat(atOwner.takeValue(GENERATOR)).isEqualTo(1001);
    }

    @Test
    void appliesAResetOnceIfItsAppliedWriteIsReportedAsRefused() {
        InProcessNode third = startNode("dev-0");
        Generators atThird = third.openCounters(DATABASE).database.getGenerators();
        resetter.store.injectOnce(Operation.WRITE, "/counters/", request -> {
            var _ = request.get();
            assertThat(atThird.takeValue(GENERATOR)).isEqualTo(1001);
            return Optional.empty();
        });

        atResetter.setState(GENERATOR, NEW_STATE);

        assertThat(atOwner.takeValue(GENERATOR)).isGreaterThan(1001);
    }

    @Test
    void discardsBlocksAfterTheResettingNodeHasFailed() {
        resetter.store.injectOnce(Operation.WRITE, "/counters/", FaultyStore.LOSE_RESPONSE);
        assertThatThrownBy(() -> atResetter.setState(GENERATOR, NEW_STATE))
                .isInstanceOfAny(StoreUnavailableException.class, WharfException.class);

        evictResetter();

        assertThat(atOwner.takeValue(GENERATOR)).isEqualTo(1001);
    }

    @Test
    void keepsBlocksIfAFailedNodeHasResetNothing() {
        evictResetter();

        assertThat(atOwner.takeValue(GENERATOR)).isEqualTo(2);
    }

    private void evictResetter() {
        pauseNode(resetter);
        evictNode(resetter, owner);
        waitUntil(() -> !owner.service.getTopology().isUp(resetter.service.getNode()));
    }
}
