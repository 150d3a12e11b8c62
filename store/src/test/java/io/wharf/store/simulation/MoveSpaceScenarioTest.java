package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wharf.common.ClusterFormat;
import io.wharf.store.proto.MapNode.State;
import io.wharf.store.proto.MapShard;
import io.wharf.store.protocol.StoreMembership;
import io.wharf.store.replica.RebalancePlanner;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves of shards towards nodes that lack the space for them. */
@Tag("slow")
class MoveSpaceScenarioTest extends ScenarioFixture {
    private static final ByteString LARGE_CONTENT = ByteString.copyFrom(new byte[100_000]);
    private static final int OBJECT_COUNT = 120;
    private static final long SMALL_FREE_BYTES = 150_000;
    private static final String LOG_KEY_FORMAT = "data/log-%d/00000000000000000001";

    enum Trigger {
        REPLACEMENT,
        ADDITION,
        REMOVAL,
        LOSS
    }

    @ParameterizedTest
    @CsvSource({
        "REPLACEMENT, false",
        "ADDITION, false",
        "REMOVAL, false",
        "LOSS, false",
        "ADDITION, true",
        "REMOVAL, true",
        "LOSS, true"
    })
    void waitsUntilTargetHasSpace(Trigger trigger, boolean storesBlobs) {
        startCluster(4, trigger == Trigger.ADDITION ? 5 : 4, 1);
        runClient(router -> new StoreMembership(router).raiseFormatVersion(ClusterFormat.LATEST_VERSION));
        putObjects(storesBlobs ? "data/blob-%d" : LOG_KEY_FORMAT);
        nodes.forEach(node -> node.getDisk().limitGrowth(SMALL_FREE_BYTES));

        startMoves(trigger);
        advanceTime(Duration.ofSeconds(12));

        assertThat(nodes).allMatch(node -> node.getDisk().hasSpace(), "has space");
        putKeys("after-", 10);
        nodes.forEach(node -> node.getDisk().limitGrowth(Integer.MAX_VALUE));
        awaitCondition(() -> RebalancePlanner.isBalanced(getLayout(1))
                && getLayout(1).listNodes(State.ACTIVE).size() == (trigger == Trigger.ADDITION ? 5 : 3));
        assertKeyCount("data/", OBJECT_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prefersTargetWithSpace(boolean isLost) {
        startCluster(5, 5, 1);
        putObjects(LOG_KEY_FORMAT);
        nodes.get(3).getDisk().limitGrowth(SMALL_FREE_BYTES);

        startMoves(isLost ? Trigger.LOSS : Trigger.REMOVAL);

        awaitCondition(() -> getLayout(1).listNodes(State.REMOVED).equals(List.of(0)));
        assertThat(nodes.get(3).getDisk().hasSpace()).isTrue();
        assertKeyCount("data/", OBJECT_COUNT);
    }

    @Test
    void cancelsMoveWhoseTargetFillsDuringTheCopy() {
        startCluster(4, 5, 1);
        putObjects(LOG_KEY_FORMAT);
        startMoves(Trigger.ADDITION);
        awaitCondition(() -> nodes.get(4).getMap().getShardsList().stream().anyMatch(MapShard::hasIncoming));

        nodes.get(4).getDisk().limitGrowth(SMALL_FREE_BYTES);
        advanceTime(Duration.ofSeconds(12));

        assertThat(nodes.get(4).getDisk().getContentBytes()).isZero();
        assertKeyCount("data/", OBJECT_COUNT);
    }

    private void putObjects(String keyFormat) {
        runOnStore(store -> IntStream.range(0, OBJECT_COUNT)
                .forEach(index -> store.putObjectIfAbsent(keyFormat.formatted(index), LARGE_CONTENT)));
        advanceTime(Duration.ofSeconds(3));
    }

    private void startMoves(Trigger trigger) {
        switch (trigger) {
            case REPLACEMENT -> {
                for (int node = 1; node < 4; node++) {
                    nodes.get(node).setPlacement("", Duration.ofSeconds(5));
                    faults.restartNode(node, 0);
                    awaitCondition(nodes.get(node)::isUp);
                }
                nodes.get(0).crashNode();
            }
            case ADDITION -> runClient(router -> new StoreMembership(router).addNode(4, "spare:4"));
            case REMOVAL -> runClient(router -> new StoreMembership(router).removeNode(0, false));
            case LOSS -> {
                nodes.get(0).crashNode();
                runClient(router -> new StoreMembership(router).removeNode(0, true));
            }
        }
    }
}
