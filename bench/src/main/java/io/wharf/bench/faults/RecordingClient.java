package io.wharf.bench.faults;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Run;
import io.wharf.bench.model.Observation;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records each attempt of a request with its reply. It opens a new session when one is lost. One thread uses it. */
final class RecordingClient implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordingClient.class);

    /** Above the longest pause plus the time that a node takes to resolve an unknown outcome. */
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(60);

    /** pgjdbc names even plain statements, and closes them only after a garbage collection, so they would reach the session's limit. */
    private static final int REQUESTS_PER_DEALLOCATION = 500;

    private static final Set<String> CONFLICT_STATES = Set.of("40001", "23505");
    private static final Set<String> EXPECTED_STATES = Set.of("40001", "23505", "72000", "53100");

    private final Run run;
    private final Group group;
    private final History history;
    private final Ledger ledger;
    private final OutcomeLookups lookups;
    private final SplittableRandom random;
    private @Nullable Connection connection;
    private int writerId;
    private long sessionId;
    private long sessionStartTime;
    private boolean strong;
    private int requestCount;
    private @Nullable Write lastOwnWrite;
    private @Nullable SQLException lastFailure;

    RecordingClient(
            Run run, Group group, History history, Ledger ledger, OutcomeLookups lookups, SplittableRandom random) {
        this.run = run;
        this.group = group;
        this.history = history;
        this.ledger = ledger;
        this.lookups = lookups;
        this.random = random;
    }

    /** Sends a write, unless the node cannot be reached. */
    void sendWrite(WriteKind kind) {
        Call call = runCall(true, () -> attemptWrite(kind));
        if (kind != WriteKind.MERGE) {
            history.calls.add(call);
        }
    }

    /** Reads a snapshot, and returns whether that succeeded. */
    @CanIgnoreReturnValue
    boolean sendRead() {
        history.calls.add(runCall(false, this::attemptRead));
        return lastFailure == null;
    }

    private Call runCall(boolean isWrite, Runnable attempt) {
        long startTime = Clock.getNanos();
        Optional<SQLException> failure = runAttempt(attempt);
        if (failure.filter(Client::isSessionEnd).isPresent()) {
            failure = runAttempt(attempt);
        }
        return new Call(
                group,
                isWrite,
                new Interval(startTime, Clock.getNanos()),
                failure.filter(exception -> !CONFLICT_STATES.contains(String.valueOf(exception.getSQLState())))
                        .isPresent());
    }

    private Optional<SQLException> runAttempt(Runnable attempt) {
        lastFailure = null;
        attempt.run();
        return Optional.ofNullable(lastFailure);
    }

    private void attemptWrite(WriteKind kind) {
        Connection current;
        try {
            current = openSession();
        } catch (SQLException exception) {
            handleFailure("connection", exception);
            return;
        }
        if (writerId == 0) {
            writerId = history.createWriterId();
        }
        Ledger.Change change = Ledger.createChange(kind, history.createId(), writerId, random);
        long sendTime = Clock.getNanos();
        try {
            ledger.sendChange(current, change);
            lastOwnWrite = recordWrite(change, sendTime, Write.Outcome.ACKNOWLEDGED, "");
        } catch (SQLException exception) {
            boolean unknown = Client.isOutcomeUnknown(exception);
            recordWrite(
                    change,
                    sendTime,
                    unknown ? Write.Outcome.UNKNOWN : Write.Outcome.REFUSED,
                    String.valueOf(exception.getSQLState()));
            if (unknown) {
                writerId = 0;
                lookups.startLookup(history, change.writeId(), exception);
            }
            handleFailure(kind.name(), exception);
        }
    }

    private void attemptRead() {
        long sendTime = Clock.getNanos();
        try {
            Snapshot snapshot = Ledger.readSnapshot(openSession());
            long visibleTime =
                    Math.max(sessionStartTime, strong ? sendTime : sendTime - Observation.PROMISED_STALENESS.toNanos());
            history.reads.add(
                    new Read(sessionId, group, sendTime, Clock.getNanos(), visibleTime, lastOwnWrite, snapshot, ""));

        } catch (SQLException exception) {
            history.reads.add(
                    new Read(sessionId, group, sendTime, Clock.getNanos(), 0, null, null, describeFailure(exception)));
            handleFailure("read", exception);
        }
    }

    /** Ends the session. The next request opens another. */
    @Override
    public void close() {
        try (Connection _ = connection) {
            connection = null;
        } catch (SQLException exception) {
            LOGGER.debug("the node had already closed the connection", exception);
        }
    }

    @CanIgnoreReturnValue
    private Write recordWrite(Ledger.Change change, long sendTime, Write.Outcome outcome, String sqlState) {
        Write write = new Write(
                change.writeId(),
                change.writerId(),
                change.kind(),
                change.firstKey(),
                ledger.computeEffect(change),
                sendTime,
                Clock.getNanos(),
                outcome,
                sqlState);
        history.writes.add(write);
        return write;
    }

    private Connection openSession() throws SQLException {
        if (connection == null) {
            sessionId = history.createId();
            sessionStartTime = Clock.getNanos();
            lastOwnWrite = null;
            strong = false;
            connection = run.target().connect(group, history.database);
            connection.setNetworkTimeout(Runnable::run, (int) REPLY_TIMEOUT.toMillis());
            requestCount = 0;
            if (random.nextInt(4) == 0) {
                executeSql(connection, "SET read_consistency = 'strong'");
                strong = true;
            }
        }
        if (++requestCount % REQUESTS_PER_DEALLOCATION == 0) {
            executeSql(connection, "DEALLOCATE ALL");
        }
        return connection;
    }

    /** Reports an error that the interface does not list, and makes the client ready for its next request. */
    private void handleFailure(String request, SQLException exception) {
        lastFailure = exception;
        if (!Client.isRefusal(exception)
                && !Client.isSessionEnd(exception)
                && !Client.isOutcomeUnknown(exception)
                && !Client.isConnectFailure(exception)
                && !EXPECTED_STATES.contains(String.valueOf(exception.getSQLState()))) {
            run.findings().reportFailure(request + " " + exception.getSQLState(), describeFailure(exception));
        }
        try {
            if (!(connection instanceof BaseConnection current)
                    || current.isClosed()
                    || Client.isSessionEnd(exception)
                    || String.valueOf(exception.getSQLState()).startsWith("08")) {
                close();
            } else if (current.getTransactionState() != TransactionState.IDLE) {
                executeSql(current, "ROLLBACK");
            }
        } catch (SQLException _) {
            close();
        }
    }

    private static void executeSql(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static String describeFailure(SQLException exception) {
        return exception.getSQLState() + " " + exception.getMessage();
    }
}
