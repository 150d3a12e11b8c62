package io.wharf.common.cpu;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Reads the CPU time of processes from Linux's {@code /proc}. Unlike {@link ProcessHandle.Info}, it includes the children that have exited. */
public final class ProcessCpu {
    /** USER_HZ is 100. */
    private static final long NANOS_PER_TICK = 10_000_000;

    /** The index of utime among the fields after the command name. stime, cutime and cstime follow it. */
    private static final int FIRST_TIME_INDEX = 11;

    private static final int TIME_FIELD_COUNT = 4;

    private ProcessCpu() {}

    /** Returns the CPU time of the process {@code processId}, or 0 if it has exited. */
    public static long readNanos(long processId) {
        try {
            String line = Files.readString(Path.of("/proc/" + processId + "/stat"), StandardCharsets.ISO_8859_1);
            List<String> fields = Splitter.on(' ').splitToList(line.substring(line.lastIndexOf(')') + 2));
            return NANOS_PER_TICK
                    * fields.subList(FIRST_TIME_INDEX, FIRST_TIME_INDEX + TIME_FIELD_COUNT).stream()
                            .mapToLong(Long::parseLong)
                            .sum();
        } catch (IOException _) {
            return 0;
        }
    }

    /** Returns the CPU time of this process and all its present and past children, such as query workers. */
    public static long readNodeNanos() {
        return Stream.concat(
                        Stream.of(ProcessHandle.current()),
                        ProcessHandle.current().children())
                .mapToLong(process -> readNanos(process.pid()))
                .sum();
    }
}
