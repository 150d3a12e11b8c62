package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random ETL jobs among concurrent writes and compactions. Every table and every result must equal those of a run of
 * the whole job just before its commit, and 40001 is allowed only if a sent result differs from such a run's.
 */
@Tag("slow")
class EtlModelTest extends EngineTestBase {
    private static final int JOB_COUNT = 25;

    /** Every job and every concurrent round includes it, so that each later snapshot makes the job catch up. */
    private static final String CONFLICTING_WRITE = "UPDATE accounts SET balance = balance + 1";

    /** With a group, writes of over 100 rows become files. */
    @Override
    TestWriteGroup getWriteGroup() {
        return new TestWriteGroup();
    }

    @ParameterizedTest
    @MethodSource("io.wharf.engine.SerialModelTest#listSeeds")
    void jobsEqualSerialRun(long seed) {
        Random random = new Random(seed);
        local.execute(EtlScripts.SCHEMA);
        int commitCount = 0;
        for (int jobIndex = 0; jobIndex < JOB_COUNT; jobIndex++) {
            local.execute(EtlScripts.RELOAD);
            Job job = new Job(random);
            try {
                commitCount += job.tryCommit() ? 1 : 0;
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError(
                        "seed %d failed after:%n%s".formatted(seed, String.join("\n", job.trace)), failure);
            }
        }
        assertThat(commitCount).isGreaterThan(JOB_COUNT / 3);
    }

    private final class Job {
        final List<String> trace = new ArrayList<>();
        final List<String> statements = new ArrayList<>();
        final List<Supplier<String>> results = new ArrayList<>();
        final Random random;
        final EtlScripts scripts;
        final boolean sendsResults;

        Job(Random random) {
            this.random = random;
            scripts = new EtlScripts(random);
            sendsResults = random.nextInt(4) == 0;
        }

        boolean tryCommit() {
            List<String> script = new ArrayList<>(List.of(CONFLICTING_WRITE));
            script.addAll(scripts.generateJob());
            // At READ COMMITTED, each further statement is a further round.
            script.addAll(List.of("SELECT 1", "SELECT 2"));
            trace.add("BEGIN ISOLATION LEVEL " + (random.nextBoolean() ? "READ COMMITTED" : "REPEATABLE READ"));
            local.execute(trace.getLast());
            List<String> expected;
            try {
                for (String sql : script) {
                    runStatement(sql);
                    writeConcurrently();
                }
                expected = runSerially();
                local.execute("COMMIT");
            } catch (WharfException error) {
                local.execute("ROLLBACK");
                List<String> serial = runSerially();
                if (!serial.isEmpty()
                        && !(sendsResults
                                && error.getSqlState() == SqlState.SERIALIZATION_FAILURE
                                && !serial.subList(0, results.size()).equals(readResults()))) {
                    throw error;
                }
                return false;
            }
            List<String> actual = new ArrayList<>(readResults());
            actual.addAll(readTables());
            assertThat(actual).containsExactlyElementsOf(expected);
            return true;
        }

        private void runStatement(String sql) {
            trace.add(sql);
            statements.add(sql);
            Supplier<TestSession.Result> result = local.executeWithheld(sql);
            results.add(Suppliers.memoize(() -> formatResult(result.get())));
            if (sendsResults) {
                trace.add("    sent " + results.getLast().get().length() + " characters");
            }
        }

        private void writeConcurrently() {
            remote.execute(CONFLICTING_WRITE);
            for (int remainingCount = random.nextInt(sendsResults ? 2 : 8); remainingCount > 0; remainingCount--) {
                String sql = scripts.generateConcurrentWrite();
                trace.add("    concurrently: " + sql);
                remote.execute(sql);
            }
            if (random.nextInt(8) == 0) {
                trace.add("    compaction");
                cluster.compactTables(databaseName);
            }
        }

        /** Returns the results and then the rows of a run on the newest snapshot, or nothing if it fails. */
        private List<String> runSerially() {
            List<String> lines = new ArrayList<>();
            remote.execute("BEGIN");
            try {
                statements.forEach(sql -> lines.add(formatResult(remote.execute(sql))));
                lines.addAll(readTables());
            } catch (WharfException error) {
                assertThat(error.getSqlState()).as(error.getMessage()).isEqualTo(SqlState.UNIQUE_VIOLATION);
                lines.clear();
            }
            remote.execute("ROLLBACK");
            return lines;
        }

        private List<String> readResults() {
            return results.stream().map(Supplier::get).toList();
        }
    }

    private List<String> readTables() {
        return EtlScripts.TABLE_NAMES.stream()
                .flatMap(name -> remote.query("TABLE " + name).stream().sorted().map(row -> name + ":" + row))
                .toList();
    }

    private static String formatResult(TestSession.Result result) {
        return result.tag() + result.rows().stream().sorted().toList();
    }
}
