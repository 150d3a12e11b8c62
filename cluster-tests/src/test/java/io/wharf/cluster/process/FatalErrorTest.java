package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.Programs;
import io.wharf.common.FatalErrors;
import io.wharf.server.node.NodeRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process with a node's JVM options and runtime exits after an error that may have left any of its threads inconsistent. */
class FatalErrorTest {
    /** Causes the error that its first argument names, and exits with 0 if it survives for 10 s. */
    static final class FaultyNode {
        static void main(String[] arguments) throws IOException, InterruptedException {
            var _ = new NodeRuntime(Path.of(arguments[1]), null);
            Runnable exhaustDirectMemory =
                    () -> ByteBuffer.allocateDirect(1 << 30).clear();
            switch (arguments[0]) {
                case "heap" -> {
                    var _ = CompletableFuture.supplyAsync(() -> new byte[1 << 30]);
                }
                case "thread" -> new Thread(exhaustDirectMemory).start();
                default -> {
                    var _ = Executors.newSingleThreadScheduledExecutor()
                            .scheduleWithFixedDelay(FatalErrors.guardTask(exhaustDirectMemory), 0, 1, TimeUnit.SECONDS);
                }
            }
            Thread.sleep(Duration.ofSeconds(10));
            Runtime.getRuntime().halt(0);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"heap", "thread", "timer"})
    void exitsAfterAnOutOfMemoryError(String trigger, @TempDir Path directory) {
        Programs.Result result = Programs.runProgram(
                List.of(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@../bin/jvm.options",
                        "-Xmx128m",
                        FaultyNode.class.getName(),
                        trigger,
                        directory.toString()),
                Map.of("CLASSPATH", System.getProperty("java.class.path")),
                "");
        assertThat(result.exitCode()).as(result.toString()).isEqualTo(3);
        assertThat(result.toString()).contains("OutOfMemoryError");
    }
}
