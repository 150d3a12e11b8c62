package io.wharf.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The properties {@code wharf.simulation.seeds} and {@code wharf.simulation.firstSeed} select the seeds, and {@code
 * wharf.simulation.trace} prints every step.
 */
class CommitSimulationTest {
    private static final long FIRST_SEED = Long.getLong("wharf.simulation.firstSeed", 0);
    private static final long SEED_COUNT = Long.getLong("wharf.simulation.seeds", 30);
    private static final int SEEDS_PER_EVENT_RUN = 10;
    private static final int MAX_PLANTED_BUG_SEED_COUNT = 500;
    private static final ClassLoader LOADER = new SimulationClassLoader();

    @TempDir
    private Path directory;

    @Test
    void keepsEveryPromiseAndRecovers() throws ReflectiveOperationException {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            runSeed(LOADER, seed, PlantedBug.NONE);
        }
    }

    @Test
    void keepsEveryPromiseWithPartialRowsAndProjections() throws ReflectiveOperationException {
        for (long seed = -1; seed >= -SEED_COUNT / 3; seed--) {
            runSeed(LOADER, seed, PlantedBug.NONE);
        }
    }

    @Test
    void processesEachChangeOfAStreamOnce() throws ReflectiveOperationException {
        for (long index = FIRST_SEED; index < FIRST_SEED + SEED_COUNT / 3; index++) {
            runSeed(LOADER, (CommitSimulation.MIN_STREAM_SEED + index) * (index % 3 == 2 ? -1 : 1), PlantedBug.NONE);
        }
    }

    /** A new class loader has other identity hashes, and initializes its classes during the run. */
    @Test
    void repeatsTheRunOfTheSameSeed() throws ReflectiveOperationException {
        ClassLoader newLoader = new SimulationClassLoader();
        Set<Long> traceHashes = new HashSet<>();
        for (long seed = 0; seed < 2; seed++) {
            long traceHash = runSeed(LOADER, seed, PlantedBug.NONE);
            assertThat(runSeed(newLoader, seed, PlantedBug.NONE)).isEqualTo(traceHash);
            assertThat(traceHashes.add(traceHash)).isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void findsPlantedBug(PlantedBug bug) throws ReflectiveOperationException {
        for (long seed = 0; seed < MAX_PLANTED_BUG_SEED_COUNT; seed++) {
            try {
                runSeed(LOADER, seed, bug);
            } catch (AssertionError e) {
                System.out.println(
                        bug + " is found by seed " + seed + " " + e.getCause().getMessage());
                runSeed(LOADER, seed, PlantedBug.NONE);
                return;
            }
        }
        throw new AssertionError(bug + " passed " + MAX_PLANTED_BUG_SEED_COUNT + " seeds");
    }

    @ParameterizedTest
    @EnumSource
    void boundsTheWriteGap(FailoverEvent event) throws ReflectiveOperationException {
        long maxGapNanos = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + Math.ceilDiv(SEED_COUNT, SEEDS_PER_EVENT_RUN); seed++) {
            maxGapNanos = Math.max(maxGapNanos, runSeed(LOADER, FailoverSimulation.class, seed, event));
        }
        System.out.println(event + " has a write gap of up to "
                + Duration.ofNanos(maxGapNanos).toMillis() + " ms");
    }

    @CanIgnoreReturnValue
    private long runSeed(ClassLoader loader, long seed, PlantedBug bug) throws ReflectiveOperationException {
        return runSeed(loader, CommitSimulation.class, seed, bug);
    }

    private long runSeed(ClassLoader loader, Class<?> simulation, long seed, Enum<?> variant)
            throws ReflectiveOperationException {
        try {
            return (Long) loader.loadClass(simulation.getName())
                    .getMethod("runSeed", long.class, String.class, Path.class)
                    .invoke(null, seed, variant.name(), directory);
        } catch (InvocationTargetException e) {
            throw new AssertionError(
                    "seed %d failed; repeat it with -Dwharf.simulation.firstSeed=%d -Dwharf.simulation.seeds=1"
                            .formatted(seed, seed),
                    e.getCause());
        }
    }
}
