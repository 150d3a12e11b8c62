package io.wharf.bench.reference;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.model.Answer;
import io.wharf.bench.model.Observation;
import io.wharf.bench.shipments.WallClock;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** An answer, and when it was requested. {@code sendMicros} is the wall-clock time of the observation's start. */
record Response(Query query, Answer answer, Observation observation, long sendMicros) {
    /** How far the server's clock may differ from the client's. */
    private static final long MAX_CLOCK_SKEW_MICROS = 1_000_000;

    static Response runQuery(Client client, Query query) throws SQLException {
        long sendMicros = WallClock.getCurrentMicros();
        long sendTime = Clock.getNanos();
        Answer answer = client.sendRequest(connection -> Answer.runQuery(connection, query.sql(), query.parameters()));
        return new Response(
                query, answer, Observation.finishQuery(sendTime, Observation.PROMISED_STALENESS), sendMicros);
    }

    private long getMaxNowMicros() {
        return sendMicros + (observation.responseTime() - observation.sendTime()) / 1000 + MAX_CLOCK_SKEW_MICROS;
    }

    /** An empty answer has no {@code now()}. It is checked with the latest possible value, whose window is the smallest. */
    private long getNowMicros() {
        return query.returnsNow() && !answer.rows().isEmpty()
                ? getLastValue(answer.rows().getFirst())
                : getMaxNowMicros();
    }

    private static long getLastValue(long[] row) {
        return row[row.length - 1];
    }

    /** Returns what is wrong with the column {@code now()}, or null. */
    @Nullable
    String findClockProblem() {
        long nowMicros = getNowMicros();
        if (nowMicros < sendMicros - MAX_CLOCK_SKEW_MICROS || nowMicros > getMaxNowMicros()) {
            return "now() is " + (nowMicros - sendMicros) / 1000 + " ms after the client's send time";
        }
        return query.returnsNow() && answer.rows().stream().anyMatch(row -> getLastValue(row) != nowMicros)
                ? "now() differs between its rows"
                : null;
    }

    /** Requires that {@link #findClockProblem} returns null. */
    Claim createClaim(History history) {
        return query.claimFactory()
                .createClaim(
                        query.returnsNow() ? answer.removeLastColumn() : answer,
                        getNowMicros(),
                        Math.max(getMaxNowMicros(), history.getEndMicros()));
    }
}
