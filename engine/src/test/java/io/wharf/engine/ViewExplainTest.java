package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ViewExplainTest extends EngineTestBase {
    @Test
    void showsNothingThatDependsOnHiddenRows() {
        local.execute("CREATE USER analyst");
        local.execute("""
                CREATE VIEW totals AS SELECT id, sum(balance) AS total FROM accounts GROUP BY id;
                CREATE VIEW small_totals AS SELECT * FROM totals WHERE total < 150;
                GRANT SELECT ON small_totals TO analyst""");
        TestSession analyst = openSession(0, "analyst");
        List<String> expected = explainView(analyst);
        local.execute("INSERT INTO accounts VALUES (3, 300), (4, 400)");
        assertThat(explainView(analyst)).isEqualTo(expected).contains("Rows: 1");

        local.execute("GRANT SELECT ON totals, accounts TO analyst");
        assertThat(explainView(analyst)).anyMatch(line -> line.contains("actual rows=4"));
    }

    private static List<String> explainView(TestSession session) {
        List<String> lines = new ArrayList<>();
        for (String setting : List.of("on", "off")) {
            session.execute("SET enable_local_executor = " + setting);
            lines.addAll(session.query("EXPLAIN SELECT * FROM small_totals"));
            lines.addAll(session.query("EXPLAIN ANALYZE SELECT * FROM small_totals"));
        }
        return lines.stream().map(line -> line.replaceAll("[0-9.]+ ms", "")).toList();
    }
}
