package io.wharf.commit.replica;

import com.google.common.base.Ticker;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import io.wharf.catalog.NodePins;
import io.wharf.commit.log.LogFollower;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.StateLimit;
import io.wharf.commit.log.StoredEntry;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.SharedRefresh;
import io.wharf.common.FatalErrors;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's one copy of a database's state, and the snapshots of it that are open. The local owner, pushed entries and
 * storage all advance the same head.
 */
public final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    /** How long a head confirmation stays valid. This bounds staleness when pushes do not arrive. */
    private static final Duration CONFIRMATION_VALIDITY = Duration.ofSeconds(3);

    /** At this age a read renews the confirmation in the background, so that steady readers never wait. */
    private static final Duration CONFIRMATION_RENEWAL_AGE = Duration.ofSeconds(2);

    /** The age of the confirmation that a relay may answer with, so that all its subscribers share one. */
    private static final Duration RELAYED_CONFIRMATION_AGE = Duration.ofSeconds(1);
    /** Limits the head checks that are sent to a relay while they do not renew the confirmation. */
    private static final Duration RELAY_CHECK_INTERVAL = Duration.ofMillis(500);

    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration PUSH_TIMEOUT = Duration.ofMillis(20);
    private static final long MAX_QUEUED_PUSH_BYTES = 64 << 20;

    private final String databaseId;
    private final LogFollower follower;
    private final Runnable pinPublisher;
    private final Ticker ticker;
    private final SharedRefresh confirmation;
    private final SharedRefresh relayCheck;
    private final Executor pushExecutor;
    private final AtomicLong queuedPushBytes = new AtomicLong();
    private final Set<Long> writtenTableIds = ConcurrentHashMap.newKeySet();
    private volatile boolean loaded;
    private volatile boolean relaying;
    private volatile StandbyRole standbyRole = StandbyRole.NONE;
    /** Asks the relay for a confirmed version, and blocks briefly. Null without a subscription at a relay. */
    private volatile @Nullable Supplier<OptionalLong> relayHeadSource;

    private volatile long usedAtNanos;

    // The last version that the subscription delivered or began at, and when.
    private volatile long subscribedVersion;
    private volatile long subscriptionActiveAtNanos;

    /** The number of open snapshots by version. Every statement changes one, so that takes no lock. */
    private final Map<Long, AtomicInteger> snapshotCounts = new ConcurrentHashMap<>();

    private final Multiset<Long> pastVersions = ConcurrentHashMultiset.create();

    /** The replica loads on first use, after {@code pinPublisher} has made its standing pin durable. */
    Replica(
            String databaseId,
            CommitEnvironment environment,
            Executor executor,
            Runnable pinPublisher,
            StateLimit limit) {
        this.databaseId = databaseId;
        this.follower =
                new LogFollower(new ManifestLog(environment.store(), databaseId), environment.tableStorage(), limit);
        this.pinPublisher = pinPublisher;
        this.ticker = environment.ticker();
        this.confirmation = new SharedRefresh(this::readHead, executor, ticker);
        this.relayCheck = new SharedRefresh(this::confirmThroughRelay, executor, ticker);
        this.pushExecutor = MoreExecutors.newSequentialExecutor(executor);
        this.usedAtNanos = ticker.read();
    }

    public String getDatabaseId() {
        return databaseId;
    }

    public LogFollower getFollower() {
        return follower;
    }

    public LogHead getHead() {
        return follower.getHead();
    }

    /** Waits until the head includes every commit that was acknowledged before this call, or throws 57P03. */
    public void confirmHead() {
        // Reading the slots of a busy local owner would download its entries, and race with their puts.
        if (!follower.awaitNextLocalPut()) {
            awaitConfirmation(Duration.ZERO);
        }
    }

    /** Waits until the head includes every commit that was acknowledged {@code maxAge} ago, or throws 57P03. */
    public void awaitConfirmation(Duration maxAge) {
        confirmation.awaitRefresh(maxAge, loaded ? CONFIRMATION_TIMEOUT : LOAD_TIMEOUT);
    }

    /** Ensures that the head is at most 3 s behind the log. It rarely waits. */
    public void boundStaleness() {
        if (confirmation.isFresh(CONFIRMATION_RENEWAL_AGE)) {
            return;
        }
        if (relayHeadSource == null) {
            confirmation.requestRefresh(CONFIRMATION_RENEWAL_AGE);
        } else if (confirmation.isFresh(CONFIRMATION_VALIDITY)) {
            relayCheck.requestRefresh(RELAY_CHECK_INTERVAL);
        } else {
            relayCheck.awaitRefresh(RELAY_CHECK_INTERVAL, CONFIRMATION_TIMEOUT);
        }
        awaitConfirmation(CONFIRMATION_VALIDITY);
    }

    /** Waits until the head has reached the durable {@code version}: briefly for its push, then through storage. */
    public void awaitVersion(long version) {
        if (getHead().getVersion() < version && !follower.awaitVersion(version, PUSH_TIMEOUT)) {
            confirmHead();
        }
    }

    /** Installs a head of the local owner. Its put, begun at {@code putStartNanos}, also confirmed the head. */
    public void publishOwnedHead(LogHead head, long putStartNanos) {
        follower.installHead(head);
        confirmation.recordSuccess(putStartNanos);
    }

    /** Returns the head, whose version stays pinned until {@link #releaseSnapshot}. */
    public LogHead pinHead() {
        while (true) {
            LogHead head = getHead();
            AtomicInteger count = snapshotCounts.computeIfAbsent(head.getVersion(), _ -> new AtomicInteger());
            count.incrementAndGet();
            // getPins reads the head and then the counts, so it sees this count unless the head has moved by now.
            if (getHead().getVersion() == head.getVersion()) {
                return head;
            }
            count.decrementAndGet();
        }
    }

    public void releaseSnapshot(long version) {
        Objects.requireNonNull(snapshotCounts.get(version)).decrementAndGet();
    }

    /** Pins {@code version}, which the head may have passed long ago, and returns the action that releases it. */
    public Runnable pinPastVersion(long version) {
        pastVersions.add(version);
        return () -> pastVersions.remove(version);
    }

    /** Makes the node's current pins durable, or throws 57P03. */
    public void publishPins() {
        pinPublisher.run();
    }

    /** Records that this node writes {@code tableId}, so that it prefetches the table's new key indexes. */
    public void recordWrite(long tableId) {
        if (!writtenTableIds.contains(tableId)) {
            writtenTableIds.add(tableId);
        }
    }

    boolean hasWritten(long tableId) {
        return writtenTableIds.contains(tableId);
    }

    /** Returns a head that includes every commit that was acknowledged 1 s before this call. It loads the replica. */
    CompletableFuture<LogHead> confirmForSubscriber() {
        return confirmation.requestRefresh(RELAYED_CONFIRMATION_AGE).thenApply(_ -> getHead());
    }

    void setRelayHeadSource(@Nullable Supplier<OptionalLong> source) {
        relayHeadSource = source;
    }

    /** Returns whether other nodes follow the database through this one. */
    boolean isRelaying() {
        return relaying;
    }

    void setRelaying(boolean hasSubscribers) {
        relaying = hasSubscribers;
    }

    public StandbyRole getStandbyRole() {
        return standbyRole;
    }

    /** A replica with a role is kept while it is idle. */
    public void setStandbyRole(StandbyRole role) {
        standbyRole = role;
    }

    /** Makes the replica look unused for {@code duration}. */
    void backdateUse(Duration duration) {
        usedAtNanos = ticker.read() - duration.toNanos();
    }

    public boolean isLoaded() {
        return loaded;
    }

    /** A refused statement is no use, so a replica that is over the limit becomes idle and is forgotten. */
    void recordUse() {
        if (!follower.isOverLimit()) {
            usedAtNanos = ticker.read();
        }
    }

    /** Returns whether no snapshot is open and nothing has used the replica for {@code duration}. */
    boolean isIdle(Duration duration) {
        return !wasUsedWithin(duration)
                && pastVersions.isEmpty()
                && snapshotCounts.values().stream().allMatch(count -> count.get() == 0);
    }

    Duration getIdleDuration(long nowNanos) {
        return Duration.ofNanos(nowNanos - usedAtNanos);
    }

    boolean wasUsedWithin(Duration duration) {
        return ticker.read() - usedAtNanos < duration.toNanos();
    }

    /** Every later snapshot has at least the head's version, so the result also covers those. */
    NodePins.DatabasePins getPins() {
        long headVersion = getHead().getVersion();
        snapshotCounts
                .entrySet()
                .removeIf(entry ->
                        entry.getKey() < headVersion && entry.getValue().get() == 0);
        return new NodePins.DatabasePins(
                headVersion,
                Stream.concat(snapshotCounts.keySet().stream(), pastVersions.elementSet().stream())
                        .filter(version -> version < headVersion)
                        .distinct()
                        .sorted()
                        .toList());
    }

    /** Records that the owner or the relay pushes every version after {@code version}, and reads storage up to it. */
    void startSubscription(long version) {
        recordSubscriptionActivity(version);
        if (getHead().getVersion() < version) {
            confirmation.requestRefresh(Duration.ZERO);
        }
    }

    /** Returns whether storage has shown versions that no push has delivered for some time, as on a half-open connection. */
    boolean hasMissedPushes() {
        return getHead().getVersion() > subscribedVersion
                && ticker.read() - subscriptionActiveAtNanos > CONFIRMATION_VALIDITY.toNanos();
    }

    void recordSubscriptionActivity(long version) {
        subscriptionActiveAtNanos = ticker.read();
        subscribedVersion = version;
    }

    /** Queues a pushed entry without blocking. When the queue is full, the entry is dropped and later read from storage. */
    void receiveEntry(ByteString content) {
        if (!loaded || follower.isOverLimit() || queuedPushBytes.get() > MAX_QUEUED_PUSH_BYTES) {
            return;
        }
        queuedPushBytes.addAndGet(content.size());
        pushExecutor.execute(() -> {
            try {
                StoredEntry entry = StoredEntry.decodeEntry(content, "a pushed log entry");
                recordSubscriptionActivity(entry.getVersion());
                follower.applyEntry(entry);
            } catch (RuntimeException e) {
                LOG.warn("cannot apply a pushed entry of database {}: {}", databaseId, e.toString());
            } catch (Error e) {
                // An Error would stop the sequential executor until the next push.
                FatalErrors.reportFailure(e);
            } finally {
                queuedPushBytes.addAndGet(-content.size());
            }
        });
    }

    /** The relay's confirmation began at most 1 s before the request reached it, and so before it was sent. */
    private void confirmThroughRelay() {
        long startNanos = ticker.read();
        Supplier<OptionalLong> source = relayHeadSource;
        OptionalLong version = source == null ? OptionalLong.empty() : source.get();
        if (version.isPresent() && follower.awaitVersion(version.getAsLong(), PUSH_TIMEOUT)) {
            confirmation.recordSuccess(startNanos - RELAYED_CONFIRMATION_AGE.toNanos());
        } else {
            confirmation.requestRefresh(CONFIRMATION_RENEWAL_AGE);
        }
    }

    private void readHead() {
        if (!loaded) {
            pinPublisher.run();
            follower.readToEnd();
            // The time of a long load must not count as idle.
            if (standbyRole == StandbyRole.NONE) {
                recordUse();
            }
            loaded = true;
            return;
        }
        if (queuedPushBytes.get() > 0) {
            // Storage would send the queued entries a second time.
            CompletableFuture.runAsync(() -> {}, pushExecutor)
                    .completeOnTimeout(null, CONFIRMATION_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        }
        follower.readToEnd();
    }
}
