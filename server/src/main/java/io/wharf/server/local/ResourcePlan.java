package io.wharf.server.local;

import io.wharf.common.CoreLists;
import io.wharf.server.config.Configuration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Divides a machine's cores and memory among the groups of a local cluster, in proportion to their weights. */
final class ResourcePlan {
    /** With fewer cores than this for each group, sharing all of them is faster than dividing them. */
    private static final int MIN_CORES_PER_GROUP = 2;

    private static final long MIN_HEAP_MB = 1024;
    private static final long MAX_HEAP_MB = 30 * 1024;

    private final Configuration.Local settings;
    private final ClusterLayout layout;
    private final Machine machine;
    private final List<String> groupNames;

    ResourcePlan(Configuration.Local settings, ClusterLayout layout, Machine machine) {
        this.settings = settings;
        this.layout = layout;
        this.machine = machine;
        groupNames = layout.nodes().stream()
                .filter(node -> !node.isWitness())
                .map(LocalNode::group)
                .distinct()
                .toList();
    }

    /** Returns half of a node's share of memory. A compute node's queries may use as much again outside the heap. */
    long computeHeapMb(String groupName) {
        Configuration.Group group = settings.getGroup(groupName);
        if (group.heapMb() > 0) {
            return group.heapMb();
        }
        long budgetMb = (machine.memoryBytes() >> 20) * settings.memoryPercent() / 100;
        long totalWeight = groupNames.stream()
                .mapToLong(name -> settings.getGroup(name).weight())
                .sum();
        return Math.clamp(
                budgetMb
                        * group.weight()
                        / totalWeight
                        / layout.listGroupNodes(groupName).size()
                        / 2,
                MIN_HEAP_MB,
                MAX_HEAP_MB);
    }

    /** Returns the cores that the nodes of a group share, or none if they may use all. */
    List<Integer> computeCoreIds(String groupName) {
        List<Integer> configuredCoreIds =
                CoreLists.parseCoreList(settings.getGroup(groupName).cores());
        if (!configuredCoreIds.isEmpty()) {
            return configuredCoreIds;
        }
        List<Integer> freeCoreIds = new ArrayList<>(machine.coreIds());
        groupNames.forEach(name -> freeCoreIds.removeAll(
                CoreLists.parseCoreList(settings.getGroup(name).cores())));
        List<String> sharingGroupNames = groupNames.stream()
                .filter(name -> settings.getGroup(name).cores().isEmpty())
                .toList();
        if (!settings.pinCores() || freeCoreIds.size() < MIN_CORES_PER_GROUP * sharingGroupNames.size()) {
            return List.of();
        }
        int[] coreCounts = apportionCores(sharingGroupNames, freeCoreIds.size());
        int groupIndex = sharingGroupNames.indexOf(groupName);
        int firstIndex = Arrays.stream(coreCounts, 0, groupIndex).sum();
        return freeCoreIds.subList(firstIndex, firstIndex + coreCounts[groupIndex]);
    }

    /** Gives each group one core, and each further core to the group with the most weight for each core that it has. */
    private int[] apportionCores(List<String> names, int coreCount) {
        int[] coreCounts = new int[names.size()];
        Arrays.fill(coreCounts, 1);
        Comparator<Integer> byWeightPerCore = Comparator.comparingDouble(
                index -> settings.getGroup(names.get(index)).weight() / (coreCounts[index] + 0.5));
        for (int assignedCount = names.size(); assignedCount < coreCount; assignedCount++) {
            coreCounts[
                    IntStream.range(0, names.size())
                            .boxed()
                            .max(byWeightPerCore)
                            .orElseThrow()]++;
        }
        return coreCounts;
    }
}
