package io.wharf.executor.general;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.vector.RowStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LaneRaceTest {
    private final Cancellation statement = new Cancellation();
    private final AtomicLong clockNanos = new AtomicLong();
    private final LaneRace race = new LaneRace(clockNanos::get);
    private final RowStream rows = RowStream.of(List.of());
    private final WharfException error = new WharfException(SqlState.DIVISION_BY_ZERO, "division by zero");

    @Test
    void heavyResultCancelsLightLane() {
        assertThat(race.startQuery(statement, this::awaitCancellation, _ -> rows))
                .containsSame(rows);
    }

    @Test
    void lightResultCancelsHeavyLane() {
        assertThat(race.startQuery(statement, _ -> rows, this::awaitCancellation))
                .containsSame(rows);
    }

    @Test
    void heavyLaneContinuesAfterLightTimeout() {
        assertThat(race.startQuery(statement, _ -> null, _ -> rows)).containsSame(rows);
    }

    @Test
    void discardsErrorOfHeavyLane() {
        assertThat(race.startQuery(statement, _ -> null, _ -> {
                    throw error;
                }))
                .isEmpty();
    }

    @Test
    void reportsErrorOfLightLane() {
        assertThatThrownBy(() -> race.startQuery(
                        statement,
                        _ -> {
                            throw error;
                        },
                        this::awaitCancellation))
                .isSameAs(error);
    }

    @Test
    void cancellationReachesBothLanes() {
        statement.cancel(error);
        assertThatThrownBy(() -> race.startQuery(statement, this::awaitCancellation, this::awaitCancellation))
                .isSameAs(error);
    }

    @Test
    void backsOffUntilHeavyLaneWins() {
        for (int index = 0; index < 10; index++) {
            var _ = race.startQuery(statement, _ -> rows, this::awaitCancellation);
        }
        clockNanos.addAndGet(Duration.ofSeconds(5).toNanos());
        assertThat(race.isDue()).isFalse();
        clockNanos.addAndGet(Duration.ofSeconds(15).toNanos());
        assertThat(race.isDue()).isTrue();
        var _ = race.startQuery(statement, this::awaitCancellation, _ -> rows);
        assertThat(race.isDue()).isTrue();
    }

    private RowStream awaitCancellation(Cancellation cancellation) {
        return cancellation.runWithCancellableWaits(
                () -> Cancellation.awaitCancellably(new CompletableFuture<RowStream>()));
    }
}
