package io.wharf.server.local;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The resources that this process may use.
 *
 * @param coreIds the cores of the affinity mask; empty if processes cannot usefully be pinned
 */
public record Machine(List<Integer> coreIds, long memoryBytes) {
    private static final Path PROCESS_STATUS = Path.of("/proc/self/status");
    private static final String AFFINITY_FIELD = "Cpus_allowed_list:";

    public static Machine readMachine() throws IOException {
        List<Integer> coreIds = List.of();
        if (hasProgram("taskset") && Files.exists(PROCESS_STATUS)) {
            coreIds = Files.readAllLines(PROCESS_STATUS).stream()
                    .filter(line -> line.startsWith(AFFINITY_FIELD))
                    .flatMap(line -> parseCoreList(
                            line.substring(AFFINITY_FIELD.length()).strip())
                            .stream())
                    .toList();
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

    /** Parses a list such as {@code 0-3,8}. */
    static List<Integer> parseCoreList(String list) {
        return Arrays.stream(list.split(",", -1))
                .filter(range -> !range.isEmpty())
                .map(range -> range.split("-", -1))
                .flatMap(bounds -> IntStream.rangeClosed(
                                Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
                        .boxed())
                .toList();
    }
}
