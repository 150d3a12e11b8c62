package io.wharf.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.ClusterFormat;
import io.wharf.common.FormatFeature;
import io.wharf.data.SqlType;
import io.wharf.table.ModelSimulation.KeyShape;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs {@link ModelSimulation}. The system property {@code wharf.model.seeds} sets the number of seeds. */
@Tag("slow")
class ModelTest {
    private static final int STEP_COUNT = 300;
    private static final List<KeyShape> KEY_SHAPES = List.of(
            new KeyShape(List.of(SqlType.BIGINT), key -> List.of(key - 100)),
            new KeyShape(List.of(SqlType.BIGINT), key -> List.of(key * 0x9E3779B97F4A7C15L)),
            new KeyShape(List.of(SqlType.TEXT), key -> List.of("shipment-number-".substring((int) key % 17) + key)),
            new KeyShape(List.of(SqlType.TEXT, SqlType.INTEGER), key -> List.of("é".repeat((int) key % 5), key / 5)),
            new KeyShape(List.of(SqlType.DOUBLE), key -> List.of(key / 8.0 - 20)),
            new KeyShape(List.of(SqlType.NUMERIC), key -> List.of(BigDecimal.valueOf(key - 200, 2))));

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("wharf.model.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesMapModel(int seed, @TempDir Path directory) {
        ClusterFormat format = new ClusterFormat(FormatFeature.DELETE_RUNS.getFormatVersion() - 1);
        int upgradeStep = seed % 3 == 0 ? STEP_COUNT / 3 : 0;
        try (TestDatabase database = new TestDatabase(directory, format)) {
            ModelSimulation simulation = new ModelSimulation(database, KEY_SHAPES.get(seed % KEY_SHAPES.size()), seed);
            for (int step = 0; step < STEP_COUNT; step++) {
                if (step == upgradeStep) {
                    format.raiseVersion(ClusterFormat.LATEST_VERSION);
                }
                simulation.runStep();
            }
            assertThat(simulation.getStoredSetStepCount()).isPositive();
        }
    }
}
