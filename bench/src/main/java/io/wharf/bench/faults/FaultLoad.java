package io.wharf.bench.faults;

import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The clients of a run, each on its own thread. */
final class FaultLoad implements AutoCloseable {
    /** A client that sends a request every {@code interval}, or as soon as it can. Without a kind, it only reads. */
    record Role(
            History history,
            Ledger ledger,
            Group group,
            @Nullable WriteKind kind,
            Duration interval) {}

    /** On average, a writer reads this often, directly after a write. */
    private static final Duration WRITER_READ_INTERVAL = Duration.ofSeconds(2);

    private static final int READS_PER_SESSION = 50;

    private final List<CompletableFuture<Void>> tasks = new ArrayList<>();
    private volatile boolean stopped;

    FaultLoad(Run run, List<Role> roles, OutcomeLookups lookups) {
        SplittableRandom seeds = new SplittableRandom(run.seed());
        for (Role role : roles) {
            tasks.add(Tasks.startConcurrently(List.of(seeds.split()), random -> {
                try (RecordingClient client =
                        new RecordingClient(run, role.group, role.history, role.ledger, lookups, random)) {
                    sendRequests(client, role, random);
                }
            }));
        }
    }

    /** Waits for the replies to the running requests. */
    @Override
    public void close() {
        stopped = true;
        tasks.forEach(CompletableFuture::join);
    }

    private void sendRequests(RecordingClient client, Role role, SplittableRandom random) {
        long nextReadTime = 0;
        while (!stopped) {
            long nextTime = Clock.getNanos() + (long) (role.interval.toNanos() * random.nextDouble(0.5, 1.5));
            if (role.kind != null) {
                client.sendWrite(role.kind);
            }
            if (role.kind == null || Clock.getNanos() > nextReadTime) {
                client.sendRead();
                nextReadTime = Clock.getNanos() + random.nextLong(2 * WRITER_READ_INTERVAL.toNanos());
                if (random.nextInt(READS_PER_SESSION) == 0) {
                    client.close();
                }
            }
            Clock.sleep(Duration.ofNanos(nextTime - Clock.getNanos()));
        }
    }
}
