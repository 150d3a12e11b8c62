package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.store.simulation.StoreSimulation.Summary;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The properties {@code wharf.simulation.seeds} and {@code wharf.simulation.firstSeed} select the seeds. */
@Tag("slow")
class StoreSimulationTest {
    private static final long FIRST_SEED = Long.getLong("wharf.simulation.firstSeed", 0);
    private static final long SEED_COUNT = Long.getLong("wharf.simulation.seeds", 100);
    private static final int MAX_PLANTED_BUG_SEED_COUNT = 3000;

    /** The search for a bug that few seeds find starts here. Update a seed when a change of the protocol moves it. */
    private static final Map<PlantedBug, Long> KNOWN_FAILING_SEEDS = Map.of(
            PlantedBug.NO_FENCE,
            589L,
            PlantedBug.NO_EXCLUSION_CHECK,
            894L,
            PlantedBug.NO_FINAL_COPY,
            96L,
            PlantedBug.NO_VERSION_CHECK,
            84L,
            PlantedBug.NO_ATTESTATION,
            24L,
            PlantedBug.NO_EXCLUSION_RECORD,
            162L);

    static Summary runSeed(long seed, PlantedBug bug, boolean hasPartialDiskFaults) {
        return runSimulation(seed, new StoreSimulation(seed, bug, hasPartialDiskFaults));
    }

    /** Runs the loop on a virtual thread too, which makes switching to its coroutines cheap. */
    private static Summary runSimulation(long seed, StoreSimulation simulation) {
        try {
            return CompletableFuture.supplyAsync(simulation::runSimulation, Thread::startVirtualThread)
                    .join();
        } catch (CompletionException e) {
            throw new AssertionError(
                    "seed " + seed + " failed; repeat it with -Dwharf.simulation.firstSeed=" + seed
                            + " -Dwharf.simulation.seeds=1",
                    e.getCause());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staysLinearizableAndRecovers(boolean hasPartialDiskFaults) {
        List<Summary> summaries = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .parallel()
                .mapToObj(seed -> runSeed(seed, PlantedBug.NONE, hasPartialDiskFaults))
                .toList();
        System.out.printf(
                "%d seeds: %d operations, %d disk faults, %d restarts under exclusion, %d map changes, %d faults during moves, %d progress checks%n",
                SEED_COUNT,
                summaries.stream().mapToLong(Summary::operationCount).sum(),
                summaries.stream().mapToLong(Summary::diskFaultCount).sum(),
                summaries.stream().mapToLong(Summary::restartsUnderExclusion).sum(),
                summaries.stream().mapToLong(Summary::mapChangeCount).sum(),
                summaries.stream().mapToLong(Summary::faultsDuringMoves).sum(),
                summaries.stream().mapToLong(Summary::progressCheckCount).sum());
        assertThat(summaries.stream()
                        .mapToLong(Summary::operationCount)
                        .average()
                        .orElseThrow())
                .isGreaterThan(20);
    }

    @Test
    void staysLinearizableWhenIntactDisksAreTrusted() {
        LongStream operationCounts = LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEED_COUNT, 2))
                .parallel()
                .map(seed -> {
                    StoreSimulation simulation = new StoreSimulation(seed, PlantedBug.NONE, seed % 2 == 0);
                    simulation.enableTrustedStarts();
                    return runSimulation(seed, simulation).operationCount();
                });
        assertThat(operationCounts.average().orElseThrow()).isGreaterThan(20);
    }

    @Test
    void staysLinearizableWithBatchesOfDeletes() {
        LongStream operationCounts = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .parallel()
                .map(seed -> runSimulation(seed, new StoreSimulation(seed, PlantedBug.NONE, seed % 2 == 0, true))
                        .operationCount());
        assertThat(operationCounts.average().orElseThrow()).isGreaterThan(20);
    }

    @Test
    void staysLinearizableWithZonesAndReplacedNodes() {
        LongStream operationCounts = LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEED_COUNT, 2))
                .parallel()
                .map(seed -> {
                    StoreSimulation simulation = new StoreSimulation(seed, PlantedBug.NONE, seed % 2 == 0, true);
                    simulation.enableAutomaticPlacement();
                    return runSimulation(seed, simulation).operationCount();
                });
        assertThat(operationCounts.average().orElseThrow()).isGreaterThan(20);
    }

    @Test
    void staysLinearizableWhenZonesFailDuringHandovers() {
        LongStream operationCounts = LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEED_COUNT, 2))
                .parallel()
                .map(seed -> {
                    StoreSimulation simulation = new StoreSimulation(seed, PlantedBug.NONE, seed % 2 == 0, true);
                    simulation.enableZoneLosses();
                    return runSimulation(seed, simulation).operationCount();
                });
        assertThat(operationCounts.average().orElseThrow()).isGreaterThan(20);
    }

    /** The simulation itself checks linearizability, and that the store serves again within 5 s. */
    @Test
    void passesTheSeedOfALateResumption() {
        assertThat(runSeed(4_027_093, PlantedBug.NONE, true).operationCount()).isPositive();
    }

    @Test
    void passesTheSeedOfARedirectedMoveAndOneBadDisk() {
        StoreSimulation simulation = new StoreSimulation(22_112, PlantedBug.NONE, true, true);
        simulation.enableAutomaticPlacement();

        assertThat(runSimulation(22_112, simulation).operationCount()).isPositive();
    }

    /** A node refuses to rejoin because of a write's first attempt, and the second is acknowledged. */
    @Test
    void passesTheSeedOfAWriteRetriedAfterATrustedPairing() {
        StoreSimulation simulation = new StoreSimulation(1018, PlantedBug.NONE, true);
        simulation.enableTrustedStarts();

        assertThat(runSimulation(1018, simulation).operationCount()).isPositive();
    }

    /** A node with an old disk reaches only a peer that has adopted the trusted history, and has not caught up. */
    @Test
    void passesTheSeedOfAnOldDiskDuringAnAdoption() {
        StoreSimulation simulation = new StoreSimulation(700_813, PlantedBug.NONE, false, true);
        simulation.enableTrustedStarts();

        assertThat(runSimulation(700_813, simulation).operationCount()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsRunOfSameSeed(boolean hasPartialDiskFaults) {
        assertThat(runSeed(7, PlantedBug.NONE, hasPartialDiskFaults))
                .isEqualTo(runSeed(7, PlantedBug.NONE, hasPartialDiskFaults));
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void findsPlantedBug(PlantedBug bug) {
        long firstSeed = KNOWN_FAILING_SEEDS.getOrDefault(bug, 0L);
        OptionalLong failingSeed = LongStream.range(firstSeed, firstSeed + MAX_PLANTED_BUG_SEED_COUNT)
                .filter(seed -> violatesLinearizability(seed, bug))
                .findFirst();
        System.out.println(bug + " is found by seed " + failingSeed);
        assertThat(failingSeed).isPresent();
    }

    private static boolean violatesLinearizability(long seed, PlantedBug bug) {
        try {
            var _ = runSeed(seed, bug, false);
            return false;
        } catch (AssertionError e) {
            return e.getCause() instanceof StoreSimulation.LinearizabilityError;
        }
    }
}
