package io.wharf.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.SqlState;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The results of a Java function for one chunk exceed DuckDB's memory limit. */
class VectorMemoryLimitTest {
    @TempDir
    Path directory;

    @Test
    void wideStringsFailOnlyTheirQuery() {
        checkMemoryError(SqlType.TEXT, "x".repeat(100_000));
    }

    @Test
    void longArraysFailOnlyTheirQuery() {
        checkMemoryError(SqlType.createArray(SqlType.BIGINT), Collections.nCopies(100_000, 1L));
    }

    private void checkMemoryError(SqlType type, Object value) {
        List<SqlType> bigint = List.of(SqlType.BIGINT);
        try (DuckDbInstance instance =
                        DuckDbInstance.open(new DuckDbSettings(1, 32L << 20, directory, List.of(directory), false));
                DuckDbConnection connection = instance.connect()) {
            instance.registerFunction(
                    "get_value", bigint, type, false, (_, _) -> ColumnVector.of(type, List.of(value)));
            assertThatThrownBy(() -> connection.execute("SELECT get_value(range) FROM range(2048)"))
                    .hasFieldOrPropertyWithValue("sqlState", SqlState.OUT_OF_MEMORY)
                    .hasMessageContaining("the values of up to 2048 rows");
            assertThat(connection
                            .query("SELECT sum(len(get_value(range)))::BIGINT FROM range(3)", bigint)
                            .readAllBatches()
                            .getFirst()
                            .getColumn(0)
                            .getValue(0))
                    .isEqualTo(300_000L);
        }
    }
}
