package io.wharf.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ProtocolServerTest {
    private static final InetSocketAddress ADDRESS = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

    private final ScriptedService service = new ScriptedService();
    private final List<RawClient> clients = new ArrayList<>();
    private ProtocolServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = ProtocolServer.start(service, ProtocolOptions.createDefault(ADDRESS, 1000, null));
    }

    @AfterEach
    void checkThatSessionsEndWithTheirClients() throws IOException {
        for (RawClient client : clients) {
            client.close();
        }
        await().until(() -> server.getSessionCount() == 0);
        assertThat(service.openStreamCount).hasValue(0);
        assertThat(service.retainedCount).hasValue(0);
        server.close();
    }

    @Test
    void authenticatesAndPassesStartupOptions() throws IOException {
        assertThat(connectClient().logIn("admin", ScriptedService.PASSWORD, "-c a=b\\ c --lock-timeout=5"))
                .endsWith("R 0 ", "S a b c", "S lock_timeout 5", "K", "Z I");
        assertThat(connectClient().logIn("admin", "wrong", "")).containsExactly("E 28P01", "closed");
        assertThat(connectClient().logIn("nobody", ScriptedService.PASSWORD, ""))
                .containsExactly("E 28P01", "closed");
    }

    @Test
    void negotiatesTheProtocolVersion() throws IOException {
        assertThat(connectClient()
                        .addMessage(0, Startup.PROTOCOL_VERSION + 2, "user", "admin", "")
                        .exchangeMessages())
                .startsWith("v");
        assertThat(connectClient().addMessage(0, 2 << 16).exchangeMessages()).containsExactly("E 0A000", "closed");
    }

    @Test
    void simpleQueryStopsAtItsFirstError() throws IOException {
        RawClient client = openSession();
        assertThat(client.addMessage('Q', "count 1;fail;count 2").exchangeMessages())
                .containsExactly("T", "D 1", "C DONE 1", "E 22012", "Z I");
        assertThat(client.addMessage('Q', "").exchangeMessages()).containsExactly("I", "Z I");
        assertThat(service.events).containsExactly("count 1", "fail", "rollback", "finish");
    }

    @Test
    void failureAfterCommitIsUnknownOutcomeUntilNextStatement() throws IOException {
        RawClient client = openSession();
        assertThat(client.addMessage('Q', "write").exchangeMessages()).containsExactly("E 40003", "Z I");
        assertThat(client.addMessage('Q', "fail").exchangeMessages()).containsExactly("E 22012", "Z I");
        assertThat(client.addMessage('Q', "commit;fail").exchangeMessages())
                .containsExactly("C DONE 0", "E 22012", "Z I");
    }

    @Test
    void boundQueryStartsBeforeLaterStatement() throws IOException {
        assertThat(openSession()
                        .addPortal("p", "count 1")
                        .addPortal("", "count 2")
                        .addMessage('E', "", 0)
                        .addMessage('E', "p", 0)
                        .addMessage('S')
                        .exchangeMessages())
                .endsWith("C DONE 2", "D 1", "C DONE 1", "Z I");
        assertThat(service.events).containsExactly("count 1", "count 2", "finish");
    }

    @Test
    void errorOfDeferredExecuteDiscardsOnlyLaterParse() throws IOException {
        service.defersExecutions = true;
        RawClient client = openSession();
        assertThat(client.addPortal("", "count 1")
                        .addMessage('E', "", 0)
                        .addMessage('P', "earlier", "count 2", (short) 0)
                        .addPortal("", "fail")
                        .addMessage('E', "", 0)
                        .addMessage('P', "later", "count 3", (short) 0)
                        .addMessage('P', "", "count 4", (short) 0)
                        .addMessage('P', "", "count 5", (short) 0)
                        .addMessage('S')
                        .exchangeMessages())
                .containsExactly("1", "2", "D 1", "C DONE 1", "1", "1", "2", "E 22012", "Z I");
        assertThat(client.addMessage('B', "", "", (short) 0, (short) 0, (short) 0)
                        .addMessage('E', "", 0)
                        .addMessage('S')
                        .exchangeMessages())
                .containsExactly("2", "E 22012", "Z I");
        assertThat(client.addMessage('P', "later", "count 3", (short) 0)
                        .addMessage('P', "earlier", "count 2", (short) 0)
                        .addMessage('S')
                        .exchangeMessages())
                .containsExactly("1", "E 42P05", "Z I");
    }

    @Test
    void errorOfCommitReplacesUnsentResult() throws IOException {
        assertThat(openSession()
                        .addPortal("", "conflict")
                        .addMessage('E', "", 0)
                        .addMessage('S')
                        .exchangeMessages())
                .containsExactly("1", "2", "E 40001", "Z I");
    }

    @Test
    void errorOfCommitReplacesResponseToCloseOrEmptyQuery() throws IOException {
        RawClient client = openSession();
        assertThat(client.addPortal("", "conflict")
                        .addMessage('E', "", 0)
                        .addMessage('C', "Sevicted")
                        .addMessage('S')
                        .exchangeMessages())
                .doesNotContain("3")
                .endsWith("E 40001", "Z I");
        assertThat(client.addPortal("", "conflict")
                        .addMessage('E', "", 0)
                        .addPortal("", "")
                        .addMessage('E', "", 0)
                        .addMessage('S')
                        .exchangeMessages())
                .doesNotContain("I")
                .endsWith("E 40001", "Z I");
    }

    @Test
    void errorOfCommitAfterFlushEndsOnlyAConnectionWithoutRowLimits() throws IOException {
        for (int rowLimit : List.of(0, 100)) {
            assertThat(openSession()
                            .addPortal("", "conflict")
                            .addMessage('E', "", rowLimit)
                            .addMessage('H')
                            .addMessage('S')
                            .exchangeMessages())
                    .endsWith("E 40001", rowLimit == 0 ? "closed" : "Z I");
        }
    }

    @Test
    void errorOfCommitReplacesResultThatFillsTheBuffer() throws IOException {
        RawClient client = openSession();
        // Each ParseComplete has 5 bytes, and the buffer is sent at 32 KiB.
        for (int parseCount = 6545; parseCount < 6555; parseCount++) {
            for (int index = 0; index < parseCount; index++) {
                client.addMessage('P', "", "conflict", (short) 0);
            }
            assertThat(client.addPortal("", "conflict")
                            .addMessage('E', "", 0)
                            .addMessage('S')
                            .exchangeMessages())
                    .endsWith("2", "E 40001", "Z I");
        }
    }

    @Test
    void firstNamedTransactionStatementsNeedNoHeap() throws IOException {
        RawClient client = openSession();
        for (String sql : List.of("BEGIN", "BEGIN READ ONLY", "COMMIT", "ROLLBACK")) {
            client.addMessage('P', sql, sql, (short) 0);
        }
        assertThat(client.addMessage('S').exchangeMessages()).containsExactly("1", "1", "1", "1", "Z I");
        assertThat(service.retainedCount).hasValue(0);
        client.addMessage('P', "fifth", "COMMIT", (short) 0).addMessage('S').exchangeMessages();
        assertThat(service.retainedCount).hasValue(1);
    }

    @Test
    void cancelsCopyInTheMiddleOfMessage() throws IOException {
        RawClient client = openSession();
        client.addMessage('Q', "copy").exchangeMessages();
        client.socket.getOutputStream().write(new byte[] {'d', 0, 0, 0, 6, '1'});
        service.events.add("cancel");
        assertThat(client.exchangeMessages()).containsExactly("E 57014", "Z I");
        client.socket.getOutputStream().write('\n');
        assertThat(client.addMessage('Q', "count 1").exchangeMessages()).containsExactly("T", "D 1", "C DONE 1", "Z I");
    }

    @Test
    void boundsHeapOfMessagesAndUnnamedStatements() throws IOException {
        restartServer(new ProtocolOptions(ADDRESS, 10, 10, LONG_TIMEOUT, LONG_TIMEOUT, null, 3 << 20));
        RawClient client = openSession();
        assertThat(client.addMessage('Q', " ".repeat(1 << 20)).exchangeMessages())
                .containsExactly("E 54000", "Z I");
        assertThat(client.addMessage('Q', ",".repeat(100_000)).exchangeMessages())
                .containsExactly("E 54000", "Z I");
        assertThat(client.addMessage('Q', "count 1;".repeat(2000)).exchangeMessages())
                .containsExactly("E 54000", "Z I");
        assertThat(client.addMessage('Q', "'{" + "1,".repeat(50_000) + "}'").exchangeMessages())
                .containsExactly("E 54000", "Z I");
        byte[] parameter = RawClient.encodeText(" ".repeat(500_000) + "7");
        Object[] bindFields = {"", "", (short) 0, (short) 1, parameter.length, parameter, (short) 0};
        RawClient other = openSession();
        other.addMessage('Q', "begin").exchangeMessages();
        assertThat(other.addMessage('P', "", "echo", (short) 0)
                        .addMessage('B', bindFields)
                        .addMessage('S')
                        .exchangeMessages())
                .containsExactly("1", "2", "Z T");
        assertThat(client.addMessage('P', "", "echo", (short) 0)
                        .addMessage('B', bindFields)
                        .addMessage('S')
                        .exchangeMessages())
                .containsExactly("1", "E 53000", "Z I");
        other.addMessage('Q', "commit").exchangeMessages();
        assertThat(client.addMessage('B', bindFields).addMessage('S').exchangeMessages())
                .containsExactly("2", "Z I");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/* it's */", "-- it's\n", "\"it's\"", "$a$it's$a$", "E'it\\'s'"})
    void countsTokensAfterUnpairedApostrophe(String prefix) throws IOException {
        restartServer(new ProtocolOptions(ADDRESS, 10, 10, LONG_TIMEOUT, LONG_TIMEOUT, null, 3 << 20));
        assertThat(openSession().addMessage('Q', prefix + ",".repeat(100_000)).exchangeMessages())
                .containsExactly("E 54000", "Z I");
    }

    @Test
    void countsElementsOfArrayParameter() throws IOException {
        restartServer(new ProtocolOptions(ADDRESS, 10, 10, LONG_TIMEOUT, LONG_TIMEOUT, null, 3 << 20));
        byte[] array = RawClient.encodeText("{" + "1,".repeat(50_000) + "1}");
        assertThat(openSession()
                        .addMessage('P', "", "array", (short) 0)
                        .addMessage('B', "", "", (short) 0, (short) 1, array.length, array, (short) 0)
                        .addMessage('S')
                        .exchangeMessages())
                .containsExactly("1", "E 54000", "Z I");
    }

    @Test
    void idleConnectionKeepsOnlyTextOfLongUnnamedStatement() throws IOException {
        restartServer(new ProtocolOptions(ADDRESS, 10, 10, LONG_TIMEOUT, LONG_TIMEOUT, null, 50 << 20));
        List<RawClient> pool = List.of(openSession(), openSession());
        for (RawClient client : pool) {
            assertThat(client.addMessage('P', "", "count 1--" + ",".repeat(400_000), (short) 0)
                            .addMessage('S')
                            .exchangeMessages())
                    .containsExactly("1", "Z I");
        }
        assertThat(pool.getFirst()
                        .addMessage('B', "", "", (short) 0, (short) 0, (short) 0)
                        .addMessage('E', "", 0)
                        .addMessage('S')
                        .exchangeMessages())
                .containsExactly("2", "D 1", "C DONE 1", "Z I");
    }

    @Test
    void onlyTheExecuteBeforeSyncEndsTheImplicitTransaction() throws IOException {
        openSession()
                .addPortal("", "count 1")
                .addMessage('E', "", 0)
                .addPortal("", "count 2")
                .addMessage('E', "", 0)
                .addMessage('S')
                .exchangeMessages();
        assertThat(service.events).containsExactly("count 1", "count 2 (last)", "finish");
    }

    @Test
    void errorDiscardsMessagesUntilSync() throws IOException {
        RawClient client = openSession()
                .addPortal("", "fail")
                .addMessage('E', "", 0)
                .addPortal("", "count 1")
                .addMessage('E', "", 0)
                .addMessage('S');
        assertThat(client.exchangeMessages()).containsExactly("1", "2", "E 22012", "Z I");
        assertThat(client.addMessage('B', "", "missing").addMessage('S').exchangeMessages())
                .containsExactly("E 26000", "Z I");
    }

    @Test
    void convertsBetweenParameterAndResultFormats() throws IOException {
        RawClient client = openSession().addMessage('P', "s", "echo", (short) 0).addMessage('D', 'S', "s");
        client.addMessage('B', "", "s", (short) 1, (short) 1, (short) 1, 4, 42, (short) 0)
                .addMessage('E', "", 0);
        client.addMessage('B', "", "s", (short) 0, (short) 1, 1, '7', (short) 1, (short) 1)
                .addMessage('E', "", 0);
        client.addMessage('P', "s", "echo", (short) 0).addMessage('S');
        assertThat(client.exchangeMessages())
                .containsExactly(
                        "1", "t", "T", "2", "D 42", "C DONE 1", "2", "D \0\0\0\7", "C DONE 1", "E 42P05", "Z I");
    }

    @Test
    void suspendedPortalLastsUntilItsTransactionEnds() throws IOException {
        RawClient client = openSession();
        client.addMessage('Q', "begin").exchangeMessages();
        assertThat(client.addPortal("p", "count 5")
                        .addMessage('E', "p", 2)
                        .addMessage('S')
                        .exchangeMessages())
                .containsExactly("1", "2", "D 1", "D 2", "s", "Z T");
        assertThat(client.addMessage('E', "p", 1).addMessage('S').exchangeMessages())
                .containsExactly("D 3", "s", "Z T");
        client.addMessage('Q', "commit").exchangeMessages();
        assertThat(client.addMessage('E', "p", 1).addMessage('S').exchangeMessages())
                .containsExactly("E 34000", "Z I");
    }

    @Test
    void copyInIgnoresSyncAndCanBeAborted() throws IOException {
        RawClient client = openSession();
        assertThat(client.addPortal("", "copy")
                        .addMessage('E', "", 0)
                        .addMessage('S')
                        .exchangeMessages())
                .endsWith("G");
        client.addMessage('d', RawClient.encodeText("1\n".repeat(5000) + "2"))
                .addMessage('d', '2', '\n')
                .addMessage('c')
                .addMessage('S');
        assertThat(client.exchangeMessages()).containsExactly("C DONE 0", "Z I");
        assertThat(service.events).contains("copy", "copied 5001");

        client.addMessage('Q', "copy").exchangeMessages();
        assertThat(client.addMessage('d', '1')
                        .addMessage('f', "changed my mind")
                        .exchangeMessages())
                .containsExactly("E 57014", "Z I");
    }

    @Test
    void drainEndsSessionsOnlyBetweenTransactionsAndReleasesThePort() throws Exception {
        RawClient idleClient = openSession();
        RawClient client = openSession();
        client.addMessage('Q', "begin").exchangeMessages();
        ProtocolOptions samePort = ProtocolOptions.createDefault(
                new InetSocketAddress(ADDRESS.getAddress(), server.getPort()), 1000, null);
        FutureTask<Boolean> drain = new FutureTask<>(() -> {
            server.drainSessions(LONG_TIMEOUT);
            return true;
        });
        Thread.ofPlatform().start(drain);
        ProtocolServer.start(service, samePort, LONG_TIMEOUT).close();

        await().untilAsserted(
                        () -> assertThat(idleClient.addMessage('Q', "count 1").exchangeMessages())
                                .containsExactly("E 57P01", "closed"));
        assertThat(client.addMessage('Q', "count 1").exchangeMessages()).endsWith("C DONE 1", "Z T");
        assertThat(drain.isDone()).isFalse();
        assertThat(client.addMessage('Q', "commit").exchangeMessages()).endsWith("Z I");
        assertThat(client.addMessage('Q', "count 1;".repeat(500_000)).exchangeMessages())
                .containsExactly("E 57P01", "closed");
        assertThat(drain.get()).isTrue();
    }

    @Test
    void shutdownTellsIdleAndCopyingClients() throws IOException {
        RawClient idleClient = openSession();
        RawClient copyingClient = openSession();
        copyingClient.addMessage('Q', "copy").exchangeMessages();
        server.close();
        assertThat(idleClient.exchangeMessages()).containsExactly("E 57P01", "closed");
        assertThat(copyingClient.exchangeMessages()).containsExactly("E 57P01", "closed");
        assertThat(service.events).containsExactly("copy (last)");
    }

    @Test
    void cancelNeedsTheSecretKey() throws IOException {
        byte[] key = openSession().cancelKey;
        byte[] wrongKey = key.clone();
        wrongKey[7]++;
        assertThat(connectClient().addMessage(0, Startup.CANCEL_CODE, wrongKey).exchangeMessages())
                .containsExactly("closed");
        assertThat(service.events).isEmpty();
        connectClient().addMessage(0, Startup.CANCEL_CODE, key).exchangeMessages();
        assertThat(service.events).containsExactly("cancel");
    }

    @Test
    void refusesOversizedMessagesBeforeReadingThem() throws IOException {
        RawClient stranger = connectClient();
        stranger.pending.writeInt(MessageReader.MAX_UNAUTHENTICATED_MESSAGE_BYTES + 1);
        assertThat(stranger.exchangeMessages()).containsExactly("E 08P01", "closed");
        RawClient client = openSession().addMessage('Q');
        client.pending.setInt(1, MessageReader.MAX_MESSAGE_BYTES + 1);
        assertThat(client.exchangeMessages()).containsExactly("E 08P01", "closed");
    }

    @Test
    void limitsSessionsAndUnauthenticatedConnections() throws IOException {
        restartServer(new ProtocolOptions(ADDRESS, 1, 2, LONG_TIMEOUT, LONG_TIMEOUT, null, Long.MAX_VALUE));
        openSession();
        assertThat(connectClient().logIn("admin", ScriptedService.PASSWORD, "")).endsWith("E 53300", "closed");
        for (int count = 0; count < 2; count++) {
            connectClient()
                    .addMessage(0, Startup.PROTOCOL_VERSION, "user", "admin", "")
                    .exchangeMessages();
        }
        assertThat(connectClient().exchangeMessages()).containsExactly("E 53300", "closed");
    }

    @Test
    void refusesSessionsBetweenTransactionsUntilItAcceptsThemAgain() throws IOException {
        RawClient client = openSession();
        client.addMessage('Q', "begin").exchangeMessages();
        server.setRefusingSessions(true);
        assertThat(connectClient().logIn("admin", ScriptedService.PASSWORD, "")).endsWith("E 57P03", "closed");
        assertThat(client.addMessage('Q', "commit").exchangeMessages()).endsWith("Z I");
        await().untilAsserted(() ->
                assertThat(client.addMessage('Q', "count 1").exchangeMessages()).containsExactly("E 57P01", "closed"));

        server.setRefusingSessions(false);
        assertThat(openSession().addMessage('Q', "count 1").exchangeMessages()).endsWith("Z I");
    }

    @Test
    void disconnectsAClientThatNeverLogsIn() throws IOException {
        restartServer(new ProtocolOptions(ADDRESS, 1, 1, SHORT_TIMEOUT, LONG_TIMEOUT, null, Long.MAX_VALUE));
        assertThat(connectClient().readResponse()).isEqualTo("closed");
    }

    @Test
    void disconnectsAClientThatNeverReads() throws IOException {
        restartServer(new ProtocolOptions(ADDRESS, 1, 1, LONG_TIMEOUT, SHORT_TIMEOUT, null, Long.MAX_VALUE));
        openSession().addMessage('Q', "count 100000;".repeat(1000)).sendPending();
        await().atMost(LONG_TIMEOUT).until(() -> server.getSessionCount() == 0);
    }

    @Test
    void corruptMessagesNeverCauseAnInternalError() throws IOException {
        for (int seed = 0; seed < 500; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            try (RawClient client = seed % 2 == 0 ? openSession() : connectClient()) {
                if (seed % 2 != 0) {
                    client.addMessage(0, Startup.PROTOCOL_VERSION, "user", "admin", "options", "-c a=b", "");
                    client.addMessage('p', "SCRAM-SHA-256", 9, RawClient.encodeText("n,,n=,r=x"))
                            .addMessage('p', RawClient.encodeText("c=biws,r=x,p=" + "A".repeat(43) + "="));
                } else {
                    client.addMessage('P', "s", "echo", (short) 1, 23)
                            .addMessage('B', "p", "s", (short) 1, (short) 1, (short) 1, 4, 42, (short) 1, (short) 0);
                    client.addMessage('D', 'P', "p")
                            .addMessage('E', "p", 1)
                            .addMessage('C', 'S', "s")
                            .addMessage('S')
                            .addMessage('Q', "begin;copy")
                            .addMessage('d', '1')
                            .addMessage('c');
                }
                for (int count = random.nextInt(1, 3); count > 0; count--) {
                    client.pending.getBytes()[random.nextInt(client.pending.size())] =
                            (byte) (random.nextBoolean() ? random.nextInt(3) : random.nextInt());
                }
                client.sendPending();
                client.socket.shutdownOutput();
                for (String response = client.readResponse();
                        !response.equals("closed");
                        response = client.readResponse()) {
                    assertThat(response).as("seed %d", seed).isNotEqualTo("E XX000");
                }
            }
        }
    }

    private void restartServer(ProtocolOptions options) throws IOException {
        server.close();
        server = ProtocolServer.start(service, options);
    }

    private RawClient connectClient() throws IOException {
        clients.add(new RawClient(server.getPort()));
        return clients.getLast();
    }

    private RawClient openSession() throws IOException {
        RawClient client = connectClient();
        assertThat(client.logIn("admin", ScriptedService.PASSWORD, "")).endsWith("Z I");
        return client;
    }
}
