package io.wharf.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DemoCommandTest {
    @Test
    void leavesAtLeastOneCoreToTheFixedWorkOfASmallMachine() {
        assertThat(DemoCommand.computeLoadFraction(1)).isPositive();
        assertThat(DemoCommand.computeLoadFraction(2)).isStrictlyBetween(DemoCommand.computeLoadFraction(1), 1 / 15.0);
        assertThat(DemoCommand.computeLoadFraction(16)).isOne();
        assertThat(DemoCommand.computeLoadFraction(64)).isOne();
    }
}
