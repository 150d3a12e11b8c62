package io.wharf.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.CoreLists;
import io.wharf.executor.general.GeneralExecutorSettings;
import io.wharf.server.config.Configuration;
import io.wharf.server.config.ConfigurationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResourcePlanTest {
    private static final List<String> GROUPS =
            List.of("storage", "ingest", "etl", "dashboards", "science", "dev", "maintenance");

    @TempDir
    Path directory;

    @Test
    void dividesTheAffinityMaskByWeight() throws IOException {
        ResourcePlan plan = createPlan("", "8-39", 128);
        assertThat(GROUPS.stream().flatMap(group -> plan.computeCoreIds(group).stream()))
                .isEqualTo(CoreLists.parseCoreList("8-39"));
        assertThat(GROUPS.stream().map(group -> plan.computeCoreIds(group).size()))
                .containsExactly(4, 7, 5, 10, 2, 1, 3);
    }

    @Test
    void configuredCoresAreExclusive() throws IOException {
        ResourcePlan plan = createPlan("local.groups.etl.cores = '0-1,5'", "0-15", 128);
        assertThat(plan.computeCoreIds("etl")).containsExactly(0, 1, 5);
        assertThat(GROUPS.stream().flatMap(group -> plan.computeCoreIds(group).stream()))
                .containsExactlyInAnyOrderElementsOf(CoreLists.parseCoreList("0-15"));
    }

    @Test
    void smallMachineSharesItsCoresAndFitsItsMemory() throws IOException {
        ResourcePlan plan = createPlan("", "0-1", 24);
        assertThat(plan.computeCoreIds("dashboards")).isEmpty();
        assertThat(createLayout().nodes().stream()
                        .mapToLong(node -> plan.computeHeapMb(node.group()))
                        .sum())
                .isBetween(9 * 1024L, 14 * 1024L);
    }

    @ParameterizedTest
    @ValueSource(longs = {24, 32, 64, 128, 1024})
    void heapsAndQueryWorkersFitTheMachine(long memoryGib) throws IOException {
        ResourcePlan plan = createPlan("", "0-1", memoryGib);
        long totalBytes = 0;
        for (LocalNode node : createLayout().nodes()) {
            long heapBytes = plan.computeHeapMb(node.group()) << 20;
            totalBytes += heapBytes + (node.isStorage() ? 0 : computeWorkerBytes(heapBytes, memoryGib << 30));
        }
        assertThat(totalBytes).isLessThan(memoryGib << 30);
    }

    @ParameterizedTest
    @CsvSource({"1, 4", "6, 24", "16, 24", "22, 24", "32, 128"})
    void singleNodeFitsItsMachine(long heapGib, long memoryGib) {
        assertThat(computeWorkerBytes(heapGib << 30, memoryGib << 30)).isLessThan((memoryGib - heapGib) << 30);
    }

    private long computeWorkerBytes(long heapBytes, long machineBytes) {
        return GeneralExecutorSettings.createDefault(
                        directory, 2, GeneralExecutorSettings.computeDefaultMemoryBytes(heapBytes, machineBytes))
                .computeTotalBytes();
    }

    @Test
    void nodesGetDistinctPortsAfterTheBasePort() {
        ClusterLayout layout = createLayout();
        assertThat(layout.getNode("ingest-0").sqlPort()).isEqualTo(5441);
        ClusterLayout changed = layout.growGroups(Map.of("etl", 2)).movePorts(6000);
        assertThat(changed.nodes().stream().flatMap(node -> node.listPorts().stream()))
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.rangeClosed(6001, 6027).boxed().toList());
        assertThat(changed.nodes().getLast().id()).isEqualTo("etl-1");
    }

    private static ClusterLayout createLayout() {
        Map<String, Integer> nodeCounts = new LinkedHashMap<>();
        GROUPS.forEach(group -> nodeCounts.put(group, group.equals("storage") ? 3 : 1));
        return ClusterLayout.createEmpty("password", LocalCluster.DEFAULT_BASE_PORT)
                .growGroups(nodeCounts);
    }

    private ResourcePlan createPlan(String configurationText, String coreList, long memoryGib) throws IOException {
        Configuration configuration = ConfigurationFile.readConfiguration(
                Files.writeString(directory.resolve("wharf.toml"), configurationText));
        return new ResourcePlan(
                configuration.local(), createLayout(), new Machine(CoreLists.parseCoreList(coreList), memoryGib << 30));
    }
}
