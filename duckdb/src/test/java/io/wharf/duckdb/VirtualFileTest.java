package io.wharf.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.LongVector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VirtualFileTest {
    private static final long ROW_COUNT = 500_000;

    private DuckDbInstance instance;
    private DuckDbConnection connection;
    private byte[] content;

    @BeforeEach
    void writeParquetFile(@TempDir Path directory) throws IOException {
        instance = DuckDbInstance.open(new DuckDbSettings(3, 256L << 20, directory, List.of(directory), false));
        connection = instance.connect();
        Path file = directory.resolve("rows.parquet");
        connection.execute(
                "COPY (SELECT id, md5(CAST(id AS TEXT)) AS digest, -id AS negated FROM range(%d) t(id)) TO '%s'"
                        .formatted(ROW_COUNT, file));
        content = Files.readAllBytes(file);
    }

    @AfterEach
    void closeInstance() {
        connection.close();
        instance.close();
    }

    @Test
    void readsOnlyTheScannedColumns() {
        AtomicLong readBytes = new AtomicLong();
        try (VirtualFile file = createFile((offset, target) -> {
            readBytes.addAndGet(target.limit());
            target.put(0, content, (int) offset, target.limit());
        })) {
            assertThat(computeSum(file)).isEqualTo(ROW_COUNT * (ROW_COUNT - 1));
        }
        assertThat(readBytes.get()).isBetween(1L, content.length / 3L);
    }

    @Test
    void failedReadIsTheErrorOfTheQuery() {
        WharfException failure = new WharfException(SqlState.SNAPSHOT_TOO_OLD, "the object is absent");
        for (int readableBytes : new int[] {0, content.length / 2}) {
            try (VirtualFile file = createFile((offset, target) -> {
                if (offset < content.length - readableBytes) {
                    throw failure;
                }
                target.put(0, content, (int) offset, target.limit());
            })) {
                assertThatThrownBy(() -> computeSum(file)).isSameAs(failure);
            }
        }
    }

    @Test
    void closedFileDoesNotExist() {
        VirtualFile file = createFile((offset, target) -> target.put(0, content, (int) offset, target.limit()));
        file.close();
        assertThatThrownBy(() -> computeSum(file)).hasMessageContaining("No files found");
    }

    private VirtualFile createFile(VirtualFile.Content fileContent) {
        return new VirtualFile(VirtualFile.allocatePath(), content.length, fileContent);
    }

    private long computeSum(VirtualFile file) {
        String sql = "SELECT CAST(sum(id - negated) AS BIGINT) FROM read_parquet('%s')".formatted(file.getPath());
        return ((LongVector) connection
                        .query(sql, List.of(SqlType.BIGINT))
                        .readAllBatches()
                        .getFirst()
                        .getColumn(0))
                .getLong(0);
    }
}
