package io.wharf.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NodeLauncherTest {
    @Test
    void disablesTheOptimizingCompilerOnlyBelowFourCores() {
        assertThat(NodeLauncher.listCompilerOptions(3)).containsExactly("-XX:TieredStopAtLevel=1");
        assertThat(NodeLauncher.listCompilerOptions(4)).isEmpty();
    }
}
