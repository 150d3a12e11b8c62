package io.wharf.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmupThreadTest {
    @Test
    void runsAllStatementsAndDeletesItsFiles(@TempDir Path parent) throws IOException {
        Path directory = parent.resolve("warmup");

        assertThat(WarmupThread.runWarmup(directory, 1)).isGreaterThan(360_000);
        assertThat(directory).doesNotExist();
    }
}
