package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each view returns the rows 2 and 3 of {@code contracts}. Every predicate fails on the hidden row 1. */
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

    private static void assertReturnsRowTwo(TestSession reader, String sql, String setting) {
        assertThatCode(() -> assertThat(reader.query(sql)).containsExactly("2"))
                .as("%s with enable_local_executor = %s", sql, setting)
                .doesNotThrowAnyException();
    }
}
