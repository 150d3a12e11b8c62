package io.wharf.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A disk returns wrong bytes for the rows that a query has spilled. */
class SpillDamageTest {
    private static final long ROW_COUNT = 8_000_000;

    @Test
    void sortReturnsItsInputOrReportsTheDamage(@TempDir Path directory) throws IOException {
        try (DuckDbInstance instance =
                        DuckDbInstance.open(new DuckDbSettings(1, 64L << 20, directory, List.of(directory), false));
                DuckDbConnection connection = instance.connect();
                RowStream rows = connection.query(
                        "SELECT id FROM range(" + ROW_COUNT + ") t(id) ORDER BY hash(id), id",
                        List.of(SqlType.BIGINT))) {
            RowBatch batch = rows.readBatch();
            damageFiles(directory, "");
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

    /** DuckDB writes each value that exceeds its block size to a file of its own. */
    @Test
    void scanOfLargeValuesReportsTheDamage(@TempDir Path directory) throws IOException {
        String sql = "SELECT repeat(md5(CAST(id AS TEXT)), 10000) AS text FROM range(10) t(id)";
        try (DuckDbInstance instance =
                        DuckDbInstance.open(new DuckDbSettings(1, 64L << 20, directory, List.of(), false));
                DuckDbConnection connection = instance.connect()) {
            List<String> tables =
                    IntStream.range(0, 40).mapToObj(index -> "texts" + index).toList();
            tables.forEach(table -> connection.execute("CREATE TABLE " + table + " AS " + sql));
            Runnable scan = () -> tables.forEach(table -> connection.execute("SELECT max(hash(text)) FROM " + table));
            scan.run();
            damageFiles(directory, ".block");
            assertThatThrownBy(scan::run).hasMessageMatching("spill file .*\\.block is damaged.*");
        }
    }

    private static void damageFiles(Path directory, String suffix) throws IOException {
        List<Path> paths = MoreFiles.listFiles(directory).stream()
                .filter(path -> path.toString().endsWith(suffix))
                .toList();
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
