package io.wharf.executor.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.wharf.common.Cancellation;
import io.wharf.data.SqlType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sends DuckDB SQL that the printer avoids. */
@Timeout(180)
class WorkerSupervisorTest {
    private static final String FAILED_ASSERTION_SQL = """
            WITH t(x) AS MATERIALIZED (FROM range(1, 4))
            SELECT count(*) FROM t a LEFT JOIN t b ON 2 IN (SELECT x FROM t) JOIN t c ON a.x < c.x""";

    @Test
    void replacesInvalidatedInstance(@TempDir Path directory) {
        try (WorkerSupervisor supervisor =
                new WorkerSupervisor(new WorkerSettings("light", 1, 1 << 28, 1 << 28, false), directory)) {
            assertThatThrownBy(() -> queryValue(supervisor, FAILED_ASSERTION_SQL))
                    .isInstanceOf(WorkerLostException.class)
                    .hasMessageContaining("restarted after an internal error of DuckDB");
            assertThat(queryValue(supervisor, "SELECT count(*) FROM range(5)")).isEqualTo(5L);
        }
    }

    /** A copy of its own would need disk space at each restart. */
    @Test
    void startsWithoutUnpackingTheLibrary(@TempDir Path directory) throws IOException {
        try (WorkerSupervisor supervisor =
                new WorkerSupervisor(new WorkerSettings("unpacking", 1, 1 << 28, 1 << 28, false), directory)) {
            assertThat(queryValue(supervisor, "SELECT count(*) FROM range(5)")).isEqualTo(5L);

            ProcessHandle worker = ProcessHandle.current()
                    .children()
                    .filter(process -> process.info().commandLine().orElse("").endsWith("unpacking"))
                    .findAny()
                    .orElseThrow();
            assertThat(Files.readAllLines(Path.of("/proc/" + worker.pid() + "/maps")))
                    .filteredOn(mapping -> mapping.contains("unpacked-libduckdb-"))
                    .isNotEmpty()
                    .noneMatch(mapping -> mapping.contains(directory.toString()));
        }
    }

    private static Object queryValue(WorkerSupervisor supervisor, String sql) {
        try (WorkerConnection connection = supervisor.acquireConnection(new Cancellation())) {
            PrintedQuery query = new PrintedQuery(sql, List.of(SqlType.BIGINT), List.of(), List.of(), List.of());
            return connection
                    .requestRows(
                            new WorkerMessage.StartQuery(query, true),
                            Reflection.newProxy(WorkerConnection.RequestHandler.class, (_, _, _) -> null))
                    .batches()
                    .getFirst()
                    .getColumn(0)
                    .getValue(0);
        }
    }
}
