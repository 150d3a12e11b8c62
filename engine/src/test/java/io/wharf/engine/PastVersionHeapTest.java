package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.engine.admission.SessionMemory;
import io.wharf.table.state.DatabaseState;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each rebuilt past version has its own copy of 3 MB of unflushed rows. */
class PastVersionHeapTest extends EngineTestBase {
    private static final int VERSION_COUNT = 50;
    private static final String QUERY = "SELECT balance FROM accounts FOR VERSION AS OF %d WHERE id = 1";

    private final List<Long> versions = new ArrayList<>();

    @Override
    SessionMemory.Limits getSessionLimits() {
        return new SessionMemory.Limits(80 << 20, 60 << 20, 120 << 20);
    }

    @BeforeEach
    void createVersions() {
        versions.clear();
        local.execute("CREATE TABLE notes (body bytea); CREATE TABLE copies (balance bigint)");
        for (int index = 0; index < 3; index++) {
            local.execute(
                    "INSERT INTO notes SELECT decode(string_agg(md5(g::text), ''), 'hex') FROM generate_series(1, 64000) g GROUP BY g % 1000");
        }
        for (int index = 0; index < VERSION_COUNT; index++) {
            local.execute("UPDATE accounts SET balance = %d WHERE id = 1".formatted(index));
            versions.add(Long.valueOf(local.queryValue("SELECT current_version FROM wharf_history")));
        }
    }

    @Test
    void releasesVersionsOfFinishedStatementsAndStillCatchesUp() {
        local.execute("BEGIN; UPDATE accounts SET balance = balance + 1");
        List<WeakReference<DatabaseState>> states = new ArrayList<>();
        for (long version : versions) {
            states.add(rebuildVersion(version));
            local.execute(("INSERT INTO copies " + QUERY + ";" + QUERY).formatted(version, version));
        }
        await().atMost(Duration.ofSeconds(30)).until(() -> {
            System.gc();
            return states.stream().filter(state -> state.refersTo(null)).count() > VERSION_COUNT / 2;
        });
        remote.execute("UPDATE accounts SET balance = 7");
        local.execute("COMMIT");
        assertThat(readAccounts()).containsExactly("1|8", "2|8");
        assertThat(local.queryValue("SELECT count(DISTINCT balance), max(balance) FROM copies"))
                .isEqualTo("50|49");
    }

    @Test
    void endsSessionWhoseCursorsRetainTooManyVersions() {
        local.execute("BEGIN");
        for (int index = 0; index < VERSION_COUNT && !local.disconnected; index++) {
            String sql = ("DECLARE c%d CURSOR FOR " + QUERY).formatted(index, versions.get(index));
            assertThat(catchThrowable(() -> local.execute(sql)) == null || local.disconnected)
                    .isTrue();
        }
        await().atMost(Duration.ofSeconds(30)).until(() -> local.disconnected);
    }

    /** Returns the state that the node's cache then gives to the next statement. */
    private WeakReference<DatabaseState> rebuildVersion(long version) {
        try (PinnedSnapshot pin =
                cluster.openDatabase(databaseName).getHistory().acquireSnapshot(version)) {
            return new WeakReference<>(pin.getState());
        }
    }
}
