package io.wharf.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.sql.parser.Parser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Unsupported, oversized and malformed statements get a clear error. */
class RefusalTest {
    private static final int LARGE_COUNT = 50_000;
    private static final List<String> MUTATION_SEEDS = List.of(
            "WITH RECURSIVE r ( n ) AS ( SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3 ) SELECT DISTINCT ON ( n ) n , 'a' FROM r ORDER BY 1 LIMIT $1",
            "SELECT a , count ( * ) FILTER ( WHERE b LIKE ANY ( ARRAY [ 'x' ] ) ) , sum ( a ) OVER ( ORDER BY a ROWS 1 PRECEDING ) FROM t GROUP BY ROLLUP ( a , b ) HAVING true",
            "SELECT * , CASE a WHEN 1 THEN nullif ( b , '' ) END , ( a , b ) IN ( SELECT * FROM t ) FROM t JOIN t u USING ( a , b ) , LATERAL generate_series ( 1 , a ) g",
            "SELECT 't' :: regclass , pg_get_userbyid ( 1 ) , unnest ( '{1}' :: int [ ] ) , interval '1' day , trim ( BOTH E'\\n' FROM $2 ) , 1.5e3 BETWEEN - 1 AND 0x1F",
            "INSERT INTO t ( a , b ) VALUES ( 1 , DEFAULT ) ON CONFLICT ( a ) DO UPDATE SET ( b ) = ROW ( excluded . b ) WHERE t . a > 0 RETURNING old . *",
            "MERGE INTO t USING ( VALUES ( 1 ) ) s ( k ) ON a = k WHEN MATCHED AND k > 1 THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES ( k ) RETURNING merge_action ( )",
            "CREATE TABLE u ( a numeric ( 5 , 2 ) DEFAULT 1 NOT NULL , LIKE t INCLUDING ALL , PRIMARY KEY ( a ) )",
            "CREATE TABLE u CLONE t FOR VERSION AS OF 1 + $1",
            "SELECT * FROM t FOR SYSTEM_TIME AS OF now ( ) u JOIN t USING ( a )",
            "RESTORE TABLE t TO VERSION AS OF 1",
            "INSERT INTO t VALUES ( 1 , 'a'::text ) , ( -2.5 , NULL ) , ( 3 , 'b''c'::text )",
            "ALTER TABLE t ADD COLUMN c date DEFAULT '2020-01-01' , DROP COLUMN b , ALTER a SET DEFAULT 1",
            "COPY t ( a ) FROM STDIN WITH ( FORMAT csv , HEADER , FORCE_NULL ( a ) , DELIMITER ';' )");

    private final TestCatalog catalog = new TestCatalog("CREATE TABLE t (a int PRIMARY KEY, b text)");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CREATE TABLE u (a int REFERENCES t MATCH PARTIAL) | MATCH PARTIAL
            CREATE TABLE u (a int, CONSTRAINT c FOREIGN KEY (a, PERIOD b) REFERENCES t) | PERIOD
            CREATE TABLE u (a int PRIMARY KEY DEFERRABLE) | deferrable
            CREATE TABLE u (a numeric(50, 2)) | numeric(50,2)
            CREATE TABLE u (a text COLLATE "en_US") | en_US
            CREATE TABLE u (a int) PARTITION BY HASH (a) | partitioning
            CREATE TEMP TABLE u (a int) ON COMMIT DELETE ROWS | ON COMMIT
            CREATE DATABASE d ENCODING 'LATIN1' | ENCODING LATIN1
            CREATE DATABASE d TEMPLATE wharf | TEMPLATE wharf
            CREATE DATABASE d IS_TEMPLATE true | IS_TEMPLATE true
            SELECT * FROM t FOR UPDATE SKIP LOCKED | SKIP LOCKED
            SELECT * FROM (SELECT * FROM t FOR UPDATE) s | FOR UPDATE
            SELECT t FROM t | whole-row
            SELECT a AS x, a AS y FROM t GROUP BY x, ROLLUP (y) | two output names
            SELECT ARRAY[[1]] | multidimensional
            SELECT * FROM other.public.t | cross-database
            SELECT (WITH d AS (DELETE FROM t RETURNING a) SELECT 1) | data-modifying
            COPY t FROM 'rows.csv' | file
            """)
    void unsupportedFeatureIsNamed(String sql, String feature) {
        assertThatThrownBy(() -> catalog.bindStatement(sql))
                .hasMessageContaining(feature)
                .extracting("sqlState")
                .isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
    }

    static Stream<String> listComplexStatements() {
        return Stream.of(
                "SELECT " + "(".repeat(LARGE_COUNT) + "1" + ")".repeat(LARGE_COUNT),
                "(".repeat(LARGE_COUNT) + "SELECT 1" + ")".repeat(LARGE_COUNT),
                "SELECT " + "NOT ".repeat(LARGE_COUNT) + "true",
                "SELECT 1" + " + 1".repeat(LARGE_COUNT),
                "SELECT 1" + "::int".repeat(LARGE_COUNT) + "::regclass",
                "SELECT 1" + " UNION SELECT 1".repeat(LARGE_COUNT),
                "SELECT 1 FROM t" + " CROSS JOIN t".repeat(LARGE_COUNT),
                "SELECT " + "(".repeat(60) + "true" + " BETWEEN false AND true)".repeat(60),
                "SELECT " + "nullif(".repeat(60) + "a" + ", 1)".repeat(60) + " FROM t",
                "SELECT 1 FROM t GROUP BY CUBE (" + "a, ".repeat(40) + "b)");
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listComplexStatements")
    void complexStatementIsRefused(String sql) {
        assertThatThrownBy(() -> catalog.bindStatement(sql))
                .extracting("sqlState")
                .isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
    }

    @Test
    void flatListsHaveNoDepthLimit() {
        assertThat(catalog.bindStatement("SELECT 1 FROM t WHERE a IN (0" + ", 1".repeat(LARGE_COUNT) + ")"
                                + " OR a = 2".repeat(LARGE_COUNT))
                        .readTableIds())
                .hasSize(1);
    }

    @Test
    void errorPositionCountsCodePointsInTheWholeText() {
        assertThatThrownBy(() -> Parser.parseStatements("SELECT '\uD83D\uDEA2'; SELECT FROM FROM"))
                .hasMessage("syntax error at or near \"FROM\"")
                .extracting("position")
                .isEqualTo(25);
        assertThatThrownBy(() -> catalog.bindStatement("SELECT a + 'x' FROM t"))
                .extracting("position")
                .isEqualTo(12);
    }

    @Test
    void mutatedStatementsFailOnlyWithSqlErrors() {
        Random random = new Random(1);
        List<String> vocabulary = MUTATION_SEEDS.stream()
                .flatMap(seed -> Arrays.stream(seed.split(" ")))
                .toList();
        for (int iteration = 0; iteration < 40_000; iteration++) {
            List<String> words = new ArrayList<>(List.of(
                    MUTATION_SEEDS.get(iteration % MUTATION_SEEDS.size()).split(" ", -1)));
            for (int mutationCount = 1 + random.nextInt(2); mutationCount > 0; mutationCount--) {
                int index = 1 + random.nextInt(words.size() - 1);
                String word = vocabulary.get(random.nextInt(vocabulary.size()));
                switch (random.nextInt(4)) {
                    case 0 -> words.remove(index);
                    case 1 -> words.add(index, word);
                    case 2 -> words.set(index, word);
                    default -> words.set(index, word.substring(0, random.nextInt(word.length())));
                }
            }
            String sql = String.join(" ", words);
            Throwable error = catchThrowable(() -> catalog.bindStatement(sql));
            assertThat(error == null || error instanceof WharfException)
                    .as("%s: %s", sql, error)
                    .isTrue();
        }
    }
}
