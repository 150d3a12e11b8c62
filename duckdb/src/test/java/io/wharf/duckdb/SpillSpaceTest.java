package io.wharf.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.SqlType;
import io.wharf.data.vector.RowStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillSpaceTest {
    @Test
    void limitFollowsTheFreeSpace() {
        AtomicLong usableBytes = new AtomicLong();
        SpillSpace space = new SpillSpace(_ -> usableBytes.get());
        assertThat(space.tryExtendFile("first", 900)).isFalse();

        usableBytes.set(1000);
        assertThat(space.tryExtendFile("first", 901)).isFalse();
        assertThat(space.tryExtendFile("first", 900)).isTrue();

        usableBytes.set(100);
        assertThat(space.tryExtendFile("first", 500)).isTrue();
        assertThat(space.tryExtendFile("second", 50)).isFalse();
        space.removeFile("first");
        assertThat(space.tryExtendFile("second", 50)).isTrue();
    }

    @Test
    void firstSpillDoesNotFixTheLimitToTheFreeSpace(@TempDir Path directory) {
        try (DuckDbInstance instance =
                        DuckDbInstance.open(new DuckDbSettings(1, 32L << 20, directory, List.of(), false));
                DuckDbConnection connection = instance.connect()) {
            connection.execute("CREATE TABLE hashes AS SELECT hash(id) FROM range(6000000) t(id)");
            assertThat(directory).isNotEmptyDirectory();
            try (RowStream rows =
                    connection.query("SELECT current_setting('max_temp_directory_size')", List.of(SqlType.TEXT))) {
                assertThat(rows.readBatch().getRow(0)).containsExactly("1.0 PiB");
            }
        }
    }
}
