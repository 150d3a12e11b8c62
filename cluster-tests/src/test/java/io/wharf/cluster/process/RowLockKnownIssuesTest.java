package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowLockKnownIssuesTest {
    @Test
    @KnownIssue(failurePattern = "Expecting code to raise a throwable")
    void locksRowThatJoinedSubqueryChoosesAmongTies(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest");
                Connection locker = cluster.openConnection("ingest-0");
                Connection writer = cluster.openConnection("ingest-0");
                Statement query = locker.createStatement();
                Statement update = writer.createStatement()) {
            update.execute("CREATE TABLE jobs (id int PRIMARY KEY, priority int, attempt_count int)");
            update.execute("INSERT INTO jobs SELECT i, i % 5, 0 FROM generate_series(0, 149999) i");
            locker.setAutoCommit(false);
            for (int run = 0; run < 5; run++) {
                try (ResultSet rows = query.executeQuery("""
                        SELECT id, attempt_count FROM jobs
                        JOIN (SELECT id FROM jobs WHERE id > 104000 ORDER BY priority DESC LIMIT 1) tied USING (id) FOR UPDATE OF jobs""")) {
                    assertThat(rows.next()).isTrue();
                    update.execute("UPDATE jobs SET attempt_count = attempt_count + 1 WHERE id = " + rows.getInt(1));
                }
                assertThatThrownBy(locker::commit)
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                error -> assertThat(error.getSQLState()).isEqualTo("40001"));
            }
        }
    }
}
