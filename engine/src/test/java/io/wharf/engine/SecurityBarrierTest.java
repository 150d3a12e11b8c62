package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.wharf.common.WharfException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each view returns the rows 2 and 3 of {@code contracts}. Every predicate fails on the hidden row 1. */
@Tag("slow")
class SecurityBarrierTest extends EngineTestBase {
    private static final List<String> PREDICATES = List.of(
            "v.contract::int = 20",
            "v.id < 3 AND v.contract::int > 0",
            "v.amount * 1000 = 2000",
            "v.amount::smallint = 2",
            "(v.id = 2 AND v.contract::int > 0) OR (v.id = 1 AND v.contract::int < 0)",
            "CASE WHEN v.contract = 'secret' THEN 1 / (v.id - 1) ELSE v.id END = 2",
            "v.contract LIKE 'se\\' OR v.id = 2",
            "v.contract::int IN (SELECT id * 10 FROM probes WHERE id < 3)",
            "EXISTS (SELECT FROM probes p WHERE p.id < 3 AND p.id * 10 = v.contract::int)",
            "(SELECT v.contract::int) = 20");

    private static final List<String> STATEMENTS = List.of(
            "SELECT id FROM v WHERE %s",
            "SELECT id FROM (SELECT * FROM v) v WHERE %s",
            "SELECT v.id FROM probes JOIN v ON v.id = probes.id AND (%s)",
            "SELECT v.id FROM probes, v WHERE v.id = probes.id AND (%s)",
            "SELECT sum(v.id) FROM probes LEFT JOIN v ON v.id = probes.id WHERE %s",
            "SELECT id FROM probes WHERE EXISTS (SELECT FROM v WHERE v.id = probes.id AND (%s))",
            "SELECT id FROM v GROUP BY id, contract, amount HAVING %s",
            "WITH w AS (SELECT * FROM v) SELECT id FROM w v WHERE %1$s UNION SELECT id FROM w v WHERE %1$s",
            "UPDATE probes SET note = 'x' FROM v WHERE v.id = probes.id AND (%s) RETURNING probes.id",
            "MERGE INTO probes USING v ON v.id = probes.id AND (%s) WHEN MATCHED THEN UPDATE SET note = 'y' RETURNING probes.id");

    /** These fail for any row, or for the dates of the hidden row, which are at the ends of their ranges. */
    private static final List<String> FAILING_PREDICATES = List.of(
            "id > 1 / $1",
            "id <> 1 / $1",
            "1 / $1 > 0",
            "id IN (7, 1 / $1) OR id < 2",
            "id <> 1 / (SELECT $1)",
            "id <> (SELECT id FROM probes)",
            "id NOT IN (SELECT id / $1 FROM probes)",
            "id <> 1 / (random() * $1)::int",
            "date_trunc('fortnight', created) IS NULL",
            "extract(hour FROM due) = 1",
            "created AT TIME ZONE 'Nowhere' IS NULL",
            "due::timestamp <> '2020-01-01 12:00'",
            "due > timestamp '2020-01-01 12:00'",
            "due <> created",
            "created < now()",
            "created - interval '1 day' <> '2020-01-01'",
            "(CASE WHEN contract = 'secret' THEN date '300000-01-01' END)::timestamp IS NULL",
            "date_trunc('year', created) < '2020-01-01'");

    private static final List<String> HIDDEN_ROW_STATEMENTS = List.of(
            "SELECT id FROM v WHERE contract = 'secret' AND (%s)",
            "SELECT id FROM (SELECT *, %s AS flag FROM v) v WHERE contract = 'secret' AND flag",
            "SELECT (SELECT max(id) FROM v WHERE contract = 'secret' AND id <> 1 / (n - 1) AND (%s)) FROM probes p(n)");

    @BeforeEach
    void createTables() {
        local.execute("""
                CREATE TABLE contracts (id int PRIMARY KEY, team text, contract text, amount int);
                INSERT INTO contracts VALUES (1, 'hidden', 'secret', 2000000000), (2, 'open', '20', 2), (3, 'open', '30', 3);
                CREATE TABLE teams (name text PRIMARY KEY, is_public bool);
                INSERT INTO teams VALUES ('hidden', false), ('open', true);
                CREATE TABLE probes (id int PRIMARY KEY, note text);
                INSERT INTO probes VALUES (1), (2), (3)""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM contracts WHERE team = 'open'",
                "SELECT id, contract, amount FROM contracts WHERE initcap(team) = 'Open'",
                "SELECT * FROM contracts WHERE team = 'open' OR random() > 2",
                "SELECT * FROM contracts JOIN teams ON name = team AND is_public",
                "SELECT id, contract, amount FROM contracts, teams WHERE name = team AND is_public",
                "SELECT * FROM contracts WHERE team IN (SELECT name FROM teams WHERE is_public)",
                "SELECT * FROM contracts WHERE NOT EXISTS (SELECT FROM teams WHERE name = team AND NOT is_public)",
                "SELECT DISTINCT id, contract, amount FROM contracts JOIN teams ON name = team WHERE is_public",
                "SELECT id, contract, amount FROM contracts GROUP BY 1, 2, 3 HAVING max(team) = 'open'",
                "SELECT * FROM contracts EXCEPT SELECT * FROM contracts WHERE team = 'hidden'",
                "SELECT * FROM contracts WHERE id = 3 UNION ALL SELECT c.* FROM contracts c JOIN teams ON name = team AND is_public AND id < 3",
                "SELECT id, contract::int::text AS contract, amount FROM contracts JOIN teams ON name = team AND is_public"
            })
    void evaluatesNoFalliblePredicateOnHiddenRows(String definition) {
        String readerName = "reader_of_" + databaseName;
        local.execute("CREATE VIEW v AS " + definition);
        local.execute("CREATE USER " + readerName);
        local.execute("GRANT ALL ON v, probes TO " + readerName);
        TestSession reader = openSession(0, readerName);
        for (String setting : List.of("on", "off")) {
            reader.execute("SET enable_local_executor = " + setting);
            for (String statement : STATEMENTS) {
                PREDICATES.forEach(predicate -> assertReturnsRowTwo(reader, statement.formatted(predicate), setting));
            }
            assertReturnsRowTwo(
                    reader, "SELECT v.id FROM v JOIN probes p ON p.id = v.contract::int / 10 WHERE p.id = 2", setting);
            assertReturnsRowTwo(reader, "SELECT id FROM v WHERE contract = '20'", setting);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM contracts WHERE initcap(team) = 'Open'",
                "SELECT * FROM contracts JOIN teams ON name = team AND (is_public OR id < 0)",
                "SELECT * FROM contracts WHERE NOT EXISTS (SELECT FROM teams WHERE name = team AND NOT is_public)",
                "SELECT id, contract, due, created FROM contracts GROUP BY 1, 2, 3, 4 HAVING max(team) = 'open'",
                "SELECT id + 0 AS id, contract, due, created FROM contracts WHERE initcap(team) = 'Open'",
                "SELECT max(id + 0) AS id, contract, due, created FROM contracts GROUP BY 2, 3, 4 HAVING max(team) = 'open'"
            })
    void raisesErrorsIndependentlyOfHiddenRows(String definition) {
        local.execute("""
                ALTER TABLE contracts ADD due date DEFAULT '2020-01-01', ADD created timestamp DEFAULT '2020-01-01';
                UPDATE contracts SET due = '300000-01-01', created = '4714-11-24 BC' WHERE id = 1""");
        local.execute("CREATE VIEW v AS " + definition);
        List<String> withHiddenRow = listOutcomes();
        local.execute("DELETE FROM contracts WHERE id = 1");
        List<String> withoutHiddenRow = listOutcomes();
        assertThat(withHiddenRow)
                .filteredOn(outcome -> !withoutHiddenRow.contains(outcome))
                .isEmpty();
    }

    /** Returns the rows or the error of each statement that selects only the hidden row and has a failing predicate. */
    private List<String> listOutcomes() {
        List<String> outcomes = new ArrayList<>();
        for (String setting : List.of("on; SET TimeZone = 'Asia/Tokyo'", "off", "off; SET TimeZone = 'UTC'")) {
            local.execute("SET enable_local_executor = " + setting);
            for (String statement : HIDDEN_ROW_STATEMENTS) {
                for (String predicate : FAILING_PREDICATES) {
                    String sql = statement.formatted(predicate);
                    local.execute("DEALLOCATE ALL; PREPARE probe(int) AS " + sql);
                    String outcome;
                    try {
                        outcome = local.query("EXECUTE probe(0)").toString();
                    } catch (WharfException error) {
                        outcome = error.getSqlState().toString();
                    }
                    outcomes.add("%s with enable_local_executor = %s: %s".formatted(sql, setting, outcome));
                }
            }
        }
        return outcomes;
    }

    private static void assertReturnsRowTwo(TestSession reader, String sql, String setting) {
        assertThatCode(() -> assertThat(reader.query(sql)).containsExactly("2"))
                .as("%s with enable_local_executor = %s", sql, setting)
                .doesNotThrowAnyException();
    }
}
