package io.wharf.executor.worker;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.wharf.common.SqlState;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Set;

/** Builds the command of a worker process from the Java installation and class path of this process. */
public final class WorkerCommand {
    private static final int OUT_OF_HEAP_STATUS = 3;
    private static final int SIGNAL_STATUS_BASE = 128;
    private static final long MAX_INITIAL_HEAP_BYTES = 768L << 20;
    private static final PinnedClassPath CLASS_PATH = new PinnedClassPath(System.getProperty("java.class.path"));

    private final WorkerSettings settings;
    private final Path crashFile;

    public WorkerCommand(WorkerSettings settings, Path crashFile) {
        this.settings = settings;
        this.crashFile = crashFile;
    }

    /** Returns the SQLSTATE of a statement whose worker has exited with {@code status}. */
    public static SqlState classifyExit(int status) {
        return status == OUT_OF_HEAP_STATUS || status == ResidentMemoryMonitor.EXIT_STATUS
                ? SqlState.OUT_OF_MEMORY
                : SqlState.SYSTEM_ERROR;
    }

    public static String describeExit(int status, WorkerSettings settings) {
        if (status == OUT_OF_HEAP_STATUS) {
            return "ran out of memory in its heap of " + (settings.heapBytes() >> 20) + " MiB";
        }
        if (status == ResidentMemoryMonitor.EXIT_STATUS) {
            return "exceeded its limit of " + (ResidentMemoryMonitor.getLimitBytes(settings) >> 20)
                    + " MiB of resident memory";
        }
        return status > SIGNAL_STATUS_BASE
                ? "was terminated by signal " + (status - SIGNAL_STATUS_BASE)
                : "crashed with exit status " + status;
    }

    Process startProcess(Path workingDirectory) throws IOException {
        return createBuilder(QueryWorker.class, workingDirectory)
                .redirectErrorStream(true)
                .start();
    }

    public ProcessBuilder createBuilder(Class<?> mainClass, Path workingDirectory) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                // The serial collector enlarges its young generation only in a full collection, and pages count once
                // touched.
                "-Xms" + (Math.min(settings.heapBytes(), MAX_INITIAL_HEAP_BYTES) >> 20) + "m",
                "-Xmx" + (settings.heapBytes() >> 20) + "m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:ErrorFile=" + crashFile.toAbsolutePath(),
                "-XX:TieredStopAtLevel="
                        + ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                                .getVMOption("TieredStopAtLevel")
                                .getValue(),
                "-Djava.io.tmpdir=.",
                mainClass.getName(),
                // Only identifies the process in a process list.
                settings.name());
        // These options are for the node. A second collector or a debugger's port would prevent the start.
        builder.environment().keySet().removeAll(Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        builder.environment().put("CLASSPATH", CLASS_PATH.resolveClassPath(workingDirectory));
        return builder.directory(workingDirectory.toFile());
    }
}
