package io.wharf.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.catalog.TaskRecord.Attempt;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreFullException;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a background task that ends its node from ending one node after another. A node records each attempt in the store before it
 * starts. After two exits without a success between them, the task is suspended. An ordinary kill looks the same, so a suspended task is
 * retried after a delay that grows with each exit, and that is short only on a node that was restarted after such an exit. Thread-safe.
 */
public final class TaskAttempts {
    /** Returns whether {@code failure} is the error 55000 of a suspended task. The caller tries the task again later, such as each second. */
    public static boolean isSuspension(RuntimeException failure) {
        return failure instanceof WharfException error && error.getCause() instanceof Suspension;
    }

    private static final class Suspension extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** The time since which this process has refrained from a task with {@code exits}. */
    private record Observation(List<Attempt> exits, long sinceNanos) {}

    private static final Logger LOG = LoggerFactory.getLogger(TaskAttempts.class);
    private static final String KEY_PREFIX = "catalog/task-attempts/";
    private static final int SUSPENDING_EXIT_COUNT = 2;
    private static final Duration RESTARTED_NODE_DELAY = Duration.ofSeconds(10);
    private static final Duration OTHER_NODE_DELAY = Duration.ofMinutes(10);
    private static final Duration MAX_DELAY = Duration.ofHours(6);
    private static final int BACKOFF_FACTOR = 4;

    /** A node with this multiple of the heap of all that exited retries at once. */
    private static final double LARGER_HEAP_FACTOR = 1.5;

    /** A node that refrains from a task confirms so this often. A task that no node wants any longer is not reported. */
    private static final Duration CONFIRMATION_INTERVAL = Duration.ofSeconds(30);

    private static final Duration CONFIRMATION_EXPIRY = CONFIRMATION_INTERVAL.multipliedBy(6);
    private static final Duration RECORD_RETENTION = Duration.ofDays(7);

    /** Tasks that have been running at an exit take turns for up to this long, so that the next exit counts only against its cause. */
    private static final Duration TURN_TIMEOUT = Duration.ofSeconds(5);

    private final ObjectStore store;
    private final JsonObjects objects;
    private final Supplier<NodeRecord> node;
    private final Supplier<Topology> topology;
    private final Ticker ticker;
    private final long heapBytes;
    private final Semaphore turnPermit = new Semaphore(1, true);
    private final Cache<String, Observation> observations =
            Caffeine.newBuilder().expireAfterAccess(MAX_DELAY).build();

    public TaskAttempts(ObjectStore store, Supplier<NodeRecord> node, Supplier<Topology> topology, Ticker ticker) {
        this(store, node, topology, ticker, Runtime.getRuntime().maxMemory());
    }

    TaskAttempts(
            ObjectStore store, Supplier<NodeRecord> node, Supplier<Topology> topology, Ticker ticker, long heapBytes) {
        this.store = store;
        this.objects = new JsonObjects(store);
        this.node = node;
        this.topology = topology;
        this.ticker = ticker;
        this.heapBytes = heapBytes;
    }

    /**
     * Runs {@code task}, or throws an error for which {@link #isSuspension} holds. Its return forgets the earlier exits, and an exception
     * keeps them. It costs three requests to the store.
     *
     * @param name is part of an object key, and the same on every node. One thread of a process at a time may use it
     * @param description a noun phrase, such as "the flush of table t in database d"
     */
    public <T> T runTask(String name, String description, Supplier<T> task) {
        String key = KEY_PREFIX + name;
        boolean hasExits = !objects.readValue(key, TaskRecord.class)
                .map(record -> checkSuspension(key, record))
                .orElse(List.of())
                .isEmpty();
        boolean hasTurn = hasExits && Uninterruptibles.tryAcquireUninterruptibly(turnPermit, TURN_TIMEOUT);
        try {
            recordAttempt(key, description, hasExits);
            T result;
            try {
                result = task.get();
            } catch (RuntimeException failure) {
                withdrawAttempt(key, hasExits);
                throw failure;
            }
            observations.invalidate(key);
            withdrawAttempt(key, false);
            return result;
        } finally {
            if (hasTurn) {
                turnPermit.release();
            }
        }
    }

    /** Forgets the exits of the task {@code name}, such as after the operator has changed what it does. */
    public void resetTask(String name) {
        store.deleteObject(KEY_PREFIX + name);
    }

    /** Returns a sentence for each task that a node currently refrains from. */
    static List<String> listSuspensions(ObjectStore store) {
        long minMillis = System.currentTimeMillis() - CONFIRMATION_EXPIRY.toMillis();
        return store.listAllObjects(KEY_PREFIX).stream()
                .flatMap(object -> new JsonObjects(store).readValue(object.key(), TaskRecord.class).stream())
                .filter(record -> record.suspended() && record.updatedMillis() >= minMillis)
                .map(TaskRecord::describeSuspension)
                .map(text -> Character.toUpperCase(text.charAt(0)) + text.substring(1) + ".")
                .toList();
    }

    /** Deletes the records of the tasks that no node has wanted for a week, such as those of dropped tables. */
    static void deleteExpiredRecords(ObjectStore store) {
        long minMillis = System.currentTimeMillis() - RECORD_RETENTION.toMillis();
        for (ObjectStore.ObjectSummary object : store.listAllObjects(KEY_PREFIX)) {
            new JsonObjects(store)
                    .readValue(object.key(), TaskRecord.class)
                    .filter(record -> record.updatedMillis() < minMillis)
                    .ifPresent(_ -> store.deleteObject(object.key()));
        }
    }

    /** Returns the attempts of {@code stored} whose processes have exited, unless they suspend the task. */
    private List<Attempt> checkSuspension(String key, TaskRecord stored) {
        TaskRecord record = stored.retainExits(this::isExit);
        List<Attempt> exits = record.attempts();
        if (exits.size() < SUSPENDING_EXIT_COUNT) {
            return exits;
        }
        Observation previous = observations.getIfPresent(key);
        Observation current =
                previous != null && previous.exits.equals(exits) ? previous : new Observation(exits, ticker.read());
        observations.put(key, current);
        Duration remainingDelay = chooseDelay(exits).minusNanos(ticker.read() - current.sinceNanos);
        if (!remainingDelay.isPositive()) {
            return exits;
        }
        String message = "%s; this node retries it in %d s"
                .formatted(record.describeSuspension(), Math.ceilDiv(remainingDelay.toMillis(), 1000));
        long nowMillis = System.currentTimeMillis();
        if (!record.suspended() || Math.abs(nowMillis - record.updatedMillis()) > CONFIRMATION_INTERVAL.toMillis()) {
            LOG.error("{}", message);
            var _ = objects.updateValue(
                    key,
                    TaskRecord.class,
                    TaskRecord.EMPTY,
                    latest -> latest.equals(stored) ? record.markSuspended(nowMillis) : latest);
        }
        throw new WharfException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message, new Suspension());
    }

    private Duration chooseDelay(List<Attempt> exits) {
        if (exits.stream().allMatch(exit -> heapBytes >= LARGER_HEAP_FACTOR * exit.heapBytes())) {
            return Duration.ZERO;
        }
        boolean isRestarted =
                exits.stream().anyMatch(exit -> exit.nodeId().equals(node.get().getNodeId()));
        if (!isRestarted && topology.get().getUpNodes().size() <= 1) {
            return MAX_DELAY;
        }
        double seconds = (isRestarted ? RESTARTED_NODE_DELAY : OTHER_NODE_DELAY).toSeconds()
                * Math.pow(BACKOFF_FACTOR, exits.size() - SUSPENDING_EXIT_COUNT);
        return Duration.ofSeconds((long) Math.min(seconds, (double) MAX_DELAY.toSeconds()));
    }

    private boolean isExit(Attempt attempt) {
        return !attempt.isMadeBy(node.get()) && attempt.hasExited(topology.get());
    }

    private void recordAttempt(String key, String description, boolean hasExits) {
        NodeRecord self = node.get();
        Attempt attempt = new Attempt(self.getNodeId(), self.incarnation(), self.processToken(), heapBytes, false);
        long nowMillis = System.currentTimeMillis();
        try {
            if (hasExits) {
                var _ = objects.updateValue(
                        key,
                        TaskRecord.class,
                        TaskRecord.EMPTY,
                        record -> record.retainExits(this::isExit).addAttempt(attempt, description, nowMillis));
            } else {
                objects.writeValue(key, TaskRecord.EMPTY.addAttempt(attempt, description, nowMillis));
            }
        } catch (StoreFullException exception) {
            // The task may be what frees the space.
            LOG.debug("cannot record an attempt of {}: {}", description, exception.getMessage());
        }
    }

    /** An attempt that remains counts as one exit at most, and only if this process later ends abruptly. */
    private void withdrawAttempt(String key, boolean keepsExits) {
        try {
            if (keepsExits) {
                var _ = objects.updateValue(
                        key, TaskRecord.class, TaskRecord.EMPTY, record -> record.retainExits(this::isExit));
            } else {
                store.deleteObject(key);
            }
        } catch (StoreUnavailableException | WharfException exception) {
            LOG.debug("cannot withdraw the attempt in {}: {}", key, exception.getMessage());
        }
    }
}
