package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.TestCluster;
import io.wharf.pgwire.RawClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sequences of protocol messages and SQL statements on a real node. */
class ExtendedProtocolTest {
    private static TestCluster cluster;
    private RawClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.start(directory, "ingest");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void openSession() throws IOException {
        Map<String, String> environment = cluster.createClientEnvironment("ingest-0");
        client = new RawClient(Integer.parseInt(environment.get("PGPORT")));
        assertThat(client.logIn("admin", "wharf", environment.get("PGPASSWORD"), ""))
                .endsWith("Z I");
    }

    @AfterEach
    void closeSession() throws IOException {
        client.close();
    }

    @Test
    void executesProtocolStatementFromSql() throws IOException {
        client.addMessage('P', "q", "SELECT $1::int + 1", (short) 0).addMessage('P', "u", "SHOW TimeZone", (short) 0);
        assertThat(sendQuery("EXECUTE q (6); EXECUTE u"))
                .containsExactly("1", "1", "T", "D 7", "C SELECT 1", "T", "D UTC", "C SHOW", "Z I");
        assertThat(sendQuery("PREPARE q AS SELECT 1")).containsExactly("E 42P05", "Z I");
    }

    @Test
    void bindsAndClosesSqlStatement() throws IOException {
        assertThat(sendQuery("PREPARE q AS SELECT 7")).containsExactly("C PREPARE", "Z I");
        client.addMessage('B', "", "q", (short) 0, (short) 0, (short) 0)
                .addMessage('E', "", 0)
                .addMessage('P', "q", "SELECT 8", (short) 0);
        assertThat(sendSync()).containsExactly("2", "D 7", "C SELECT 1", "E 42P05", "Z I");
        client.addMessage('C', 'S', "q");
        assertThat(sendQuery("EXECUTE q")).containsExactly("3", "E 26000", "Z I");
    }

    @Test
    void executesAndClosesDeclaredCursor() throws IOException {
        assertThat(sendQuery("DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 4); MOVE 1 c"))
                .endsWith("C MOVE 1", "Z I");
        client.addMessage('E', "c", 2).addMessage('E', "c", 0).addPortal("c", "SELECT 1");
        assertThat(sendSync()).containsExactly("D 2", "D 3", "s", "D 4", "C SELECT 1", "1", "E 42P03", "Z I");
        client.addMessage('C', 'P', "c");
        assertThat(sendQuery("FETCH c")).containsExactly("3", "E 34000", "Z I");
    }

    @Test
    void fetchesAndClosesProtocolPortal() throws IOException {
        assertThat(sendQuery("BEGIN")).endsWith("Z T");
        client.addPortal("p", "SELECT generate_series(1, 10000)");
        assertThat(sendQuery("MOVE 5000 p; FETCH 1 p"))
                .containsExactly("1", "2", "C MOVE 5000", "T", "D 5001", "C FETCH 1", "Z T");
        client.addPortal("f", "FETCH 4000 p").addMessage('E', "f", 1).addMessage('E', "p", 1);
        assertThat(sendSync()).containsExactly("1", "2", "D 5002", "s", "D 9002", "s", "Z T");
        assertThat(sendQuery("CLOSE p")).containsExactly("C CLOSE CURSOR", "Z T");
        client.addPortal("p", "SELECT 1");
        assertThat(sendQuery("CLOSE ALL")).containsExactly("1", "2", "C CLOSE CURSOR ALL", "Z T");
        client.addPortal("p", "SELECT 1");
        assertThat(sendQuery("DECLARE p CURSOR FOR SELECT 2")).containsExactly("1", "2", "E 42P03", "Z E");
    }

    @Test
    void rollbackToSavepointClosesOnlyLaterPortals() throws IOException {
        assertThat(sendQuery("BEGIN")).endsWith("Z T");
        client.addPortal("earlier", "SELECT 1");
        assertThat(sendQuery("SAVEPOINT s")).endsWith("Z T");
        client.addPortal("later", "SELECT 2")
                .addPortal("", "ROLLBACK TO s")
                .addMessage('E', "", 0)
                .addMessage('E', "earlier", 0)
                .addMessage('E', "later", 0);
        assertThat(sendSync()).endsWith("C ROLLBACK", "D 1", "C SELECT 1", "E 34000", "Z E");
    }

    @Test
    void printsReturnedRowsInLocalTimeZone() throws IOException {
        assertThat(
                        sendQuery(
                                "CREATE TABLE events (at timestamptz); SET LOCAL TimeZone = 'Asia/Tokyo'; INSERT INTO events VALUES ('2024-01-01 00:00Z') RETURNING at"))
                .contains("D 2024-01-01 09:00:00+09");
    }

    @Test
    void discardsQueryAfterFailedDeferredExecute() throws IOException {
        assertThat(sendQuery("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)"))
                .endsWith("C INSERT 0 1", "Z I");
        client.addMessage('P', "", "INSERT INTO items VALUES ($1)", (short) 0)
                .addMessage('B', "", "", (short) 0, (short) 1, 1, '1', (short) 0)
                .addMessage('E', "", 0)
                .addMessage('Q', "INSERT INTO items VALUES (2)");
        assertThat(sendSync()).containsExactly("1", "2", "E 23505", "Z I");
        assertThat(sendQuery("TABLE items")).containsExactly("T", "D 1", "C SELECT 1", "Z I");
    }

    private List<String> sendQuery(String sql) throws IOException {
        return client.addMessage('Q', sql).exchangeMessages();
    }

    private List<String> sendSync() throws IOException {
        return client.addMessage('S').exchangeMessages();
    }
}
