package io.wharf.engine.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.CancellationPoints;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class StatementTimeoutBudgetTest {
    @Test
    void parsingAndBindingShareOneTimeoutUntilTheRequestEnds() {
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            ActiveStatement statement = new ActiveStatement(timer);
            Supplier<Boolean> slowWork = () -> {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1600));
                CancellationPoints.checkCancelled();
                return true;
            };

            assertThat(statement.prepareNextRun(3000, slowWork)).isTrue();
            assertThatThrownBy(() -> statement.prepareNextRun(3000, slowWork))
                    .hasMessageContaining("statement timeout");
            statement.finishRequest();
            assertThat(statement.prepareNextRun(3000, slowWork)).isTrue();
        }
    }
}
