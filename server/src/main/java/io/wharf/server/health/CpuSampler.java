package io.wharf.server.health;

import com.google.common.base.Splitter;
import io.wharf.common.CoreLists;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes {@link CpuSample}s from Linux's {@code /proc}. One thread uses it. */
final class CpuSampler {
    private static final Duration STEP = Duration.ofMillis(50);

    /** A shorter delay of a timer is ordinary scheduling. */
    private static final long MIN_PAUSE_NANOS = Duration.ofMillis(40).toNanos();

    private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();
    private static final Splitter FIELDS = Splitter.on(' ').trimResults().omitEmptyStrings();

    // The fields of a core in /proc/stat. Those after steal repeat earlier ones.
    private static final int IDLE_FIELD = 4;
    private static final int IO_WAIT_FIELD = 5;
    private static final int STEAL_FIELD = 8;

    private record CoreTicks(long idle, long total) {}

    private record ThreadTimes(long runNanos, long waitNanos) {}

    /** It covers the query workers too, by process id. */
    private record OwnTimes(Map<Long, Long> cpuNanosByProcess, Map<Path, ThreadTimes> timesByThread) {}

    private Map<Integer, CoreTicks> lastTicks = readCoreTicks();

    /** It takes milliseconds to read, so it is kept only while the cores are saturated. */
    private @Nullable OwnTimes lastOwnTimes;

    CpuSampler() throws IOException {}

    /** Blocks for at least {@code interval}. */
    CpuSample takeSample(Duration interval) throws IOException, InterruptedException {
        double pausedShare = measurePausedShare(interval);
        Map<Integer, CoreTicks> ticks = readCoreTicks();
        long idleTicks = 0;
        long totalTicks = 0;
        for (int core : CoreLists.readAllowedCores()) {
            CoreTicks current = ticks.get(core);
            CoreTicks last = lastTicks.get(core);
            if (current != null && last != null) {
                idleTicks += current.idle - last.idle;
                totalTicks += current.total - last.total;
            }
        }
        lastTicks = ticks;
        double idleShare = totalTicks <= 0 ? 1 : (double) idleTicks / (double) totalTicks;
        OwnTimes earlier = lastOwnTimes;
        OwnTimes later = idleShare < CpuSample.SATURATED_IDLE_SHARE ? readOwnTimes() : null;
        lastOwnTimes = later;
        if (earlier == null || later == null) {
            return new CpuSample(pausedShare, idleShare, 0, 0);
        }
        long ownNanos = later.cpuNanosByProcess.entrySet().stream()
                .mapToLong(entry -> entry.getValue() - earlier.cpuNanosByProcess.getOrDefault(entry.getKey(), 0L))
                .sum();
        double ownShare = (double) ownNanos / (double) (totalTicks * TICK_NANOS);
        return new CpuSample(
                pausedShare, idleShare, Math.max(0, 1 - idleShare - ownShare), computeWaitRatio(earlier, later));
    }

    private static double measurePausedShare(Duration interval) throws InterruptedException {
        long startNanos = System.nanoTime();
        long nowNanos = startNanos;
        long pausedNanos = 0;
        while (nowNanos - startNanos < interval.toNanos()) {
            long dueNanos = nowNanos + STEP.toNanos();
            Thread.sleep(STEP);
            nowNanos = System.nanoTime();
            pausedNanos += nowNanos - dueNanos >= MIN_PAUSE_NANOS ? nowNanos - dueNanos : 0;
        }
        return (double) pausedNanos / (double) (nowNanos - startNanos);
    }

    private static double computeWaitRatio(OwnTimes earlier, OwnTimes later) {
        long runNanos = 1;
        long waitNanos = 0;
        for (Map.Entry<Path, ThreadTimes> entry : later.timesByThread.entrySet()) {
            ThreadTimes last = earlier.timesByThread.getOrDefault(entry.getKey(), entry.getValue());
            runNanos += entry.getValue().runNanos - last.runNanos;
            waitNanos += entry.getValue().waitNanos - last.waitNanos;
        }
        return (double) waitNanos / (double) runNanos;
    }

    private static Map<Integer, CoreTicks> readCoreTicks() throws IOException {
        Map<Integer, CoreTicks> ticksByCore = new HashMap<>();
        for (String line : Files.readAllLines(Path.of("/proc/stat"), StandardCharsets.ISO_8859_1)) {
            if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                List<String> fields = FIELDS.splitToList(line);
                ticksByCore.put(
                        Integer.parseInt(fields.getFirst().substring("cpu".length())),
                        new CoreTicks(
                                Long.parseLong(fields.get(IDLE_FIELD)) + Long.parseLong(fields.get(IO_WAIT_FIELD)),
                                fields.subList(1, STEAL_FIELD + 1).stream()
                                        .mapToLong(Long::parseLong)
                                        .sum()));
            }
        }
        return ticksByCore;
    }

    private static OwnTimes readOwnTimes() throws IOException {
        Map<Long, Long> cpuNanosByProcess = new HashMap<>();
        Stream.concat(
                        Stream.of(ProcessHandle.current()),
                        ProcessHandle.current().children())
                .forEach(process -> process.info()
                        .totalCpuDuration()
                        .ifPresent(duration -> cpuNanosByProcess.put(process.pid(), duration.toNanos())));
        Map<Path, ThreadTimes> timesByThread = new HashMap<>();
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                try {
                    List<String> fields = FIELDS.splitToList(Files.readString(thread.resolve("schedstat")));
                    timesByThread.put(
                            thread, new ThreadTimes(Long.parseLong(fields.get(0)), Long.parseLong(fields.get(1))));
                } catch (IOException _) {
                    // The thread has ended.
                }
            }
        }
        return new OwnTimes(cpuNanosByProcess, timesByThread);
    }
}
