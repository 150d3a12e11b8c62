package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves random transactions of sessions on two nodes with compactions, and checks them against a model. One thread
 * drives all sessions, so a seed determines the run. {@link ModelScripts} and {@link ModelDml} list the statements.
 */
@Tag("slow")
class SerialModelTest extends EngineTestBase {
    private static final int CLIENT_COUNT = 3;
    private static final int STEP_COUNT = 1500;

    /** With a group, writes of over 100 rows become files. */
    @Override
    TestWriteGroup getWriteGroup() {
        return new TestWriteGroup();
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("wharf.model.first_seed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("wharf.model.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void transactionsMatchModel(long seed) {
        local.execute("DROP TABLE accounts");
        Random random = new Random(seed);
        local.execute("CREATE USER reader_" + seed);
        TestSession unprivileged = openSession(1, "reader_" + seed);
        unprivileged.execute("SET read_consistency = strong");
        ModelDatabase database = new ModelDatabase(
                List.of(local, remote, openGeneralObserver()),
                unprivileged,
                new ModelScripts(random, seed % 4 == 0 ? 10 : 50));
        List<ModelClient> clients = new ArrayList<>();
        for (int index = 0; index < CLIENT_COUNT; index++) {
            clients.add(new ModelClient(database, openSession(index % 2), "client " + index, random));
        }
        try {
            for (int step = 0; step < STEP_COUNT; step++) {
                clients.get(random.nextInt(CLIENT_COUNT)).runStep();
                if (random.nextInt(40) == 0) {
                    database.appendTrace("compaction");
                    cluster.compactTables(databaseName);
                }
            }
            for (ModelClient client : clients) {
                while (client.isInTransaction()) {
                    client.runStep();
                }
            }
            database.checkFinalState();
        } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError(
                    "seed %d failed after:%n%s%n%s".formatted(seed, database.formatTrace(), failure.getMessage()),
                    failure);
        }
        assertThat(database.getEvents().elementSet())
                .anyMatch(event -> event.startsWith("concurrent commit"))
                .anyMatch(event -> event.startsWith("conflict"));
    }

    private TestSession openGeneralObserver() {
        TestSession observer = openSession(1);
        observer.execute("SET read_consistency = strong; SET enable_local_executor = off");
        return observer;
    }
}
