package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.engine.api.SqlSession.PreparedStatement;
import io.wharf.engine.session.QueryReplay;
import io.wharf.engine.session.RecurringQueries.Sample;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryReplayTest extends EngineTestBase {
    private static final String QUERY = "SELECT sum(balance) FROM accounts WHERE id > $1";

    /** The probability that no run is sampled is below 1e-13. */
    private static final int RUN_COUNT = 500;

    @Test
    void replaysOnlyQueriesWithoutSideEffectsAndRecordsNoHistory() {
        local.execute("CREATE SEQUENCE numbers");
        local.execute("SET timezone = 'Asia/Tokyo'");
        PreparedStatement query = local.prepare(QUERY);
        for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
            local.execute(query, 1L);
            local.execute("SELECT nextval('numbers') FROM accounts");
            local.execute("UPDATE accounts SET balance = 0 WHERE id = 3 RETURNING id");
        }
        List<Sample> samples = listSamples(0);
        assertThat(samples).extracting(Sample::sql).containsExactly(QUERY);
        assertThat(samples.getFirst().parameters()).containsExactly("1");

        QueryReplay.replayQuery(cluster.getEngine(1), samples.getFirst());

        assertThat(listSamples(1)).isEqualTo(samples);
        remote.execute("TABLE wharf_query_history");
        assertThat(
                        local.queryValue(
                                "SELECT sum(calls) FROM wharf_query_history WHERE datname = current_database() AND query LIKE 'SELECT sum(balance)%'"))
                .isEqualTo(Integer.toString(RUN_COUNT));

        local.execute("DROP TABLE accounts");
        TestSession.expectError(() -> QueryReplay.replayQuery(cluster.getEngine(1), samples.getFirst()), "42P01");
    }

    private List<Sample> listSamples(int nodeIndex) {
        return cluster.getEngine(nodeIndex).getRecurringQueries().listSamples().stream()
                .filter(sample -> sample.databaseName().equals(databaseName))
                .toList();
    }
}
