package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares jobs of {@link JobGrammar} that catch up with a whole run just before their commit. Many of their statements find no row. */
@Tag("slow")
class RandomJobModelTest extends EngineTestBase {
    private static final int JOB_COUNT = 40;
    private static final String CONFLICTING_WRITE = "UPDATE accounts SET balance = balance + 1";
    private static final List<String> TABLE_QUERIES =
            List.of("TABLE a", "TABLE b", "TABLE c", "TABLE n", "TABLE accounts");

    @ParameterizedTest
    @MethodSource("io.wharf.engine.SerialModelTest#listSeeds")
    void jobsEqualSerialRun(long seed) throws IOException {
        Random random = new Random(seed);
        JobGrammar grammar = new JobGrammar(random);
        local.execute("""
        CREATE TABLE a (id int PRIMARY KEY, k int, v bigint);
        CREATE TABLE b (id bigint PRIMARY KEY, k bigint, v bigint);
        CREATE TABLE c (id int, k int, v bigint, PRIMARY KEY (id, k));
        CREATE TABLE n (id int, k int, v bigint)""");
        int commitCount = 0;
        for (int jobIndex = 0; jobIndex < JOB_COUNT; jobIndex++) {
            local.execute("""
        TRUNCATE a, b, c, n;
        INSERT INTO a SELECT g, nullif(g * 7 % 4, 0), nullif(g * 7 % 10, 9) FROM generate_series(1, 8) g;
        INSERT INTO b SELECT g, g * 11 % 5, nullif(g * 3 % 10, 9) FROM generate_series(3, 10) g;
        INSERT INTO c SELECT id / 2, id % 3, v FROM a;
        INSERT INTO n SELECT nullif(id * 2 / 3, 1), k, v FROM a""");
            List<String> trace = new ArrayList<>();
            try {
                commitCount += tryCommitJob(grammar, random, trace) ? 1 : 0;
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError(
                        "seed %d failed after:%n%s".formatted(seed, String.join("\n", trace)), failure);
            }
        }
        assertThat(commitCount).isGreaterThan(JOB_COUNT / 2);
    }

    private boolean tryCommitJob(JobGrammar grammar, Random random, List<String> trace) {
        List<String> statements = new ArrayList<>(List.of(CONFLICTING_WRITE));
        for (int remainingCount = 1 + random.nextInt(3); remainingCount > 0; remainingCount--) {
            statements.addAll(List.of(grammar.generateText("step").split(";", -1)));
        }
        List<String> concurrentWrites = statements.stream()
                .map(_ -> String.join(
                        ";",
                        CONFLICTING_WRITE,
                        grammar.generateText("small_write"),
                        grammar.generateText("small_write")))
                .toList();
        trace.add("BEGIN ISOLATION LEVEL " + (random.nextBoolean() ? "READ COMMITTED" : "REPEATABLE READ"));
        remote.execute(trace.getLast());
        List<Supplier<TestSession.Result>> results = new ArrayList<>();
        List<String> expected;
        try {
            for (int index = 0; index < statements.size(); index++) {
                trace.add(statements.get(index) + "\n    concurrently: " + concurrentWrites.get(index));
                results.add(remote.executeWithheld(statements.get(index)));
                local.execute(concurrentWrites.get(index));
            }
            local.execute("BEGIN");
            expected = formatResults(
                    Stream.concat(statements.stream(), TABLE_QUERIES.stream()).map(local::execute));
            local.execute("ROLLBACK");
            remote.execute("COMMIT");
        } catch (WharfException error) {
            remote.execute("ROLLBACK");
            local.execute("ROLLBACK");
            if (error.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
                throw error;
            }
            return false;
        }
        assertThat(formatResults(Stream.concat(
                        results.stream().map(Supplier::get),
                        TABLE_QUERIES.stream().map(local::execute))))
                .containsExactlyElementsOf(expected);
        return true;
    }

    private static List<String> formatResults(Stream<TestSession.Result> results) {
        return results.map(
                        result -> result.tag() + result.rows().stream().sorted().toList())
                .toList();
    }
}
