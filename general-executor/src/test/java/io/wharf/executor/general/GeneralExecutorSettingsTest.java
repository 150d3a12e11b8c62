package io.wharf.executor.general;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GeneralExecutorSettingsTest {
    @ParameterizedTest
    @CsvSource({"32, 768, 4", "32, 8192, 32", "32, 64, 2", "1, 768, 1"})
    void limitsThreadsByMemory(int coreCount, long memoryMebibytes, int expectedThreadCount) {
        GeneralExecutorSettings settings =
                GeneralExecutorSettings.createDefault(Path.of("spill"), coreCount, memoryMebibytes << 20);
        assertThat(settings.heavy().threadCount()).isEqualTo(expectedThreadCount);
    }
}
