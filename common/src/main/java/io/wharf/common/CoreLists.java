package io.wharf.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Lists of CPU cores in Linux's notation. */
public final class CoreLists {
    public static final Path PROCESS_STATUS = Path.of("/proc/self/status");

    private static final String AFFINITY_FIELD = "Cpus_allowed_list:";

    private CoreLists() {}

    /** Returns the cores of this process's affinity mask. */
    public static List<Integer> readAllowedCores() throws IOException {
        return Files.readAllLines(PROCESS_STATUS).stream()
                .filter(line -> line.startsWith(AFFINITY_FIELD))
                .flatMap(line ->
                        parseCoreList(line.substring(AFFINITY_FIELD.length()).strip()).stream())
                .toList();
    }

    /** Parses a list such as {@code 0-3,8}. */
    public static List<Integer> parseCoreList(String list) {
        return Arrays.stream(list.split(",", -1))
                .filter(range -> !range.isEmpty())
                .map(range -> range.split("-", -1))
                .flatMap(bounds -> IntStream.rangeClosed(
                                Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
                        .boxed())
                .toList();
    }
}
