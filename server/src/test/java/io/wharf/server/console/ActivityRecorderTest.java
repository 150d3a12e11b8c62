package io.wharf.server.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.engine.api.RunningStatement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ActivityRecorderTest {
    @Test
    void limitsStatementsForEachUser() {
        List<RunningStatement> statements = IntStream.rangeClosed(0, 60)
                .mapToObj(index -> new RunningStatement(
                        index,
                        "wharf",
                        index == 0 ? "analyst" : "loader",
                        index == 0 ? "1" : "2",
                        index,
                        0,
                        "SELECT 1"))
                .toList();
        assertThat(ActivityRecorder.selectLongestStatements(statements))
                .extracting(RunningStatement::processId)
                .hasSize(51)
                .contains(0, 11, 60)
                .doesNotContain(10);
    }
}
