package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.wharf.cluster.harness.KnownIssue;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.duckdb.DuckDbConnection;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A disk returns wrong bytes for the rows that a query has spilled. */
class SpillDamageTest {
    private static final long ROW_COUNT = 8_000_000;

    @Test
    @KnownIssue(failurePattern = "after the damage")
    void sortReturnsItsInputOrReportsTheDamage(@TempDir Path directory) throws IOException {
        try (DuckDbInstance instance =
                        DuckDbInstance.open(new DuckDbSettings(1, 64L << 20, directory, List.of(directory), false));
                DuckDbConnection connection = instance.connect();
                RowStream rows = connection.query(
                        "SELECT id FROM range(" + ROW_COUNT + ") t(id) ORDER BY hash(id), id",
                        List.of(SqlType.BIGINT))) {
            RowBatch batch = rows.readBatch();
            damageFiles(directory);
            long sum = 0;
            try {
                for (; batch != null; batch = rows.readBatch()) {
                    for (int index = 0; index < batch.rowCount(); index++) {
                        sum += ((LongVector) batch.getColumn(0)).getLong(index);
                    }
                }
                assertThat(sum).as("the sum after the damage").isEqualTo(ROW_COUNT * (ROW_COUNT - 1) / 2);
            } catch (WharfException error) {
                assertThat(error.getSqlState()).as("the error after the damage").isEqualTo(SqlState.DATA_CORRUPTED);
            }
        }
    }

    private static void damageFiles(Path directory) throws IOException {
        List<Path> paths = MoreFiles.listFiles(directory);
        assertThat(paths).isNotEmpty();
        for (Path path : paths) {
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                for (long offset = 20_000; offset < channel.size(); offset += 1 << 20) {
                    channel.write(ByteBuffer.allocate(64), offset);
                }
            }
        }
    }
}
