package io.wharf.bench.faults;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Run;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks up the transaction ids of 40003 errors in the background, and records the answers. */
final class OutcomeLookups implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(OutcomeLookups.class);
    private static final Pattern TRANSACTION_ID = Pattern.compile("transaction_id=(\\S+)");
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

    private final Run run;
    private final List<Group> groups;
    private final ExecutorService threads = Executors.newCachedThreadPool();

    OutcomeLookups(Run run, List<Group> groups) {
        this.run = run;
        this.groups = groups;
    }

    /** Does nothing for other errors than 40003, such as a lost connection. */
    void startLookup(History history, long writeId, SQLException exception) {
        if (!"40003".equals(exception.getSQLState())) {
            return;
        }
        Matcher matcher = TRANSACTION_ID.matcher(String.valueOf(exception.getMessage()));
        if (matcher.find()) {
            threads.execute(() -> lookUpOutcome(history, writeId, matcher.group(1)));
        } else {
            run.findings().reportFailure("40003", "no transaction id in: " + exception.getMessage());
        }
    }

    /** Waits for the running lookups. */
    @Override
    public void close() {
        threads.close();
    }

    private void lookUpOutcome(History history, long writeId, String transactionId) {
        long deadline = Clock.getNanos() + LOOKUP_TIMEOUT.toNanos();
        for (long attempt = writeId; Clock.getNanos() < deadline; attempt++) {
            try (Connection connection =
                            run.target().connect(groups.get(Math.floorMod(attempt, groups.size())), history.database);
                    PreparedStatement statement = Client.prepareStatement(
                            connection, "SELECT wharf_transaction_status(?)", List.of(transactionId));
                    ResultSet rows = statement.executeQuery()) {
                if (rows.next() && !rows.getString(1).equals("unknown")) {
                    history.lookups.put(writeId, rows.getString(1).equals("committed"));
                    return;
                }
            } catch (SQLException exception) {
                LOGGER.debug("the lookup of {} failed", transactionId, exception);
            }
            Clock.sleep(RETRY_INTERVAL);
        }
    }
}
