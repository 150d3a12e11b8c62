package io.wharf.executor.worker;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Set;

/** Builds the command of a worker process from the Java installation and class path of this process. */
final class WorkerCommand {
    private static final long MAX_INITIAL_HEAP_BYTES = 768L << 20;
    private static final PinnedClassPath CLASS_PATH = new PinnedClassPath(System.getProperty("java.class.path"));

    private final WorkerSettings settings;
    private final Path crashFile;

    WorkerCommand(WorkerSettings settings, Path crashFile) {
        this.settings = settings;
        this.crashFile = crashFile;
    }

    Process startProcess(Path workingDirectory) throws IOException {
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
                QueryWorker.class.getName(),
                // Only identifies the process in a process list.
                settings.name());
        // These options are for the node. A second collector or a debugger's port would prevent the start.
        builder.environment().keySet().removeAll(Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        builder.environment().put("CLASSPATH", CLASS_PATH.resolveClassPath(workingDirectory));
        return builder.directory(workingDirectory.toFile())
                .redirectErrorStream(true)
                .start();
    }
}
