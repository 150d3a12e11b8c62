package io.wharf.server.local;

import com.sun.management.OperatingSystemMXBean;
import io.wharf.common.CoreLists;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * The resources that this process may use.
 *
 * @param coreIds the cores of the affinity mask; empty if processes cannot usefully be pinned
 */
public record Machine(List<Integer> coreIds, long memoryBytes) {

    public static Machine readMachine() throws IOException {
        List<Integer> coreIds = List.of();
        if (hasProgram("taskset") && Files.exists(CoreLists.PROCESS_STATUS)) {
            coreIds = CoreLists.readAllowedCores();
        }
        // Under a container's CPU quota, the mask lists more cores than the process can keep busy.
        boolean hasQuota = coreIds.size() > Runtime.getRuntime().availableProcessors();
        return new Machine(
                hasQuota ? List.of() : coreIds,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
    }

    static boolean hasProgram(String name) {
        return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, name)));
    }
}
