package io.wharf.catalog;

import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.AsyncRangeReader;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects of one cluster. Requests fail with {@link StoreUnavailableException} while the storage has another
 * {@link ClusterIdentity} or has lost it, so a process that outlives its cluster's storage serves nothing.
 */
public final class ClusterStore implements ObjectStore, AsyncRangeReader {
    /** A request is sent, and its result is returned, only if the storage had the identity at most this long before. */
    public static final Duration CONFIRMATION_VALIDITY = Duration.ofSeconds(3);

    private static final Logger LOG = LoggerFactory.getLogger(ClusterStore.class);
    private static final Duration BACKGROUND_CONFIRMATION_AGE = Duration.ofSeconds(1);
    private static final int MAX_KEYS_PER_IDENTITY_CHECK = 32;

    private final ObjectStore storage;
    private final Optional<String> clusterId;
    private final String keyPrefix;
    private final Ticker ticker;
    private final AtomicBoolean confirming = new AtomicBoolean();
    private volatile long confirmedAtNanos;
    private volatile boolean mismatched;

    private ClusterStore(ObjectStore storage, Optional<ClusterIdentity> identity, Ticker ticker) {
        this.storage = storage;
        this.clusterId = identity.map(ClusterIdentity::id);
        this.keyPrefix = identity.map(ClusterIdentity::getKeyPrefix).orElse("");
        this.ticker = ticker;
        this.confirmedAtNanos = ticker.read() - CONFIRMATION_VALIDITY.toNanos();
    }

    public ClusterStore(ObjectStore storage, ClusterIdentity identity, Ticker ticker) {
        this(storage, Optional.of(identity), ticker);
    }

    /** Opens the cluster in {@code storage} without a write. Throws 55000 if its restore is incomplete. */
    public static ClusterStore openExisting(ObjectStore storage) {
        Optional<ClusterIdentity> identity = ClusterIdentity.findIdentity(storage);
        if (identity.isPresent() && identity.get().state() == ClusterIdentity.State.RESTORING) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the storage holds an incomplete restore; wait for wharf restore to finish, or run it again");
        }
        return new ClusterStore(storage, identity, Ticker.systemTicker());
    }

    /** Like {@link #openExisting}, after drawing an identity if {@code storage} has none. */
    public static ClusterStore openOrCreate(ObjectStore storage) {
        ClusterIdentity.createIfAbsent(storage);
        return openExisting(storage);
    }

    public ObjectStore getStorage() {
        return storage;
    }

    /** Returns {@link ClusterIdentity#getKeyPrefix}. */
    public String getKeyPrefix() {
        return keyPrefix;
    }

    @Override
    public String putObject(String key, ByteString content) {
        return runRequest(() -> storage.putObject(qualifyKey(key), content));
    }

    @Override
    public void putFile(String key, Path sourceFile) {
        checkIdentity();
        storage.putFile(qualifyKey(key), sourceFile);
        checkIdentity();
    }

    @Override
    public Optional<String> putObjectIfAbsent(String key, ByteString content) {
        return runRequest(() -> storage.putObjectIfAbsent(qualifyKey(key), content));
    }

    @Override
    public Optional<String> putObjectIfMatch(String key, String expectedEtag, ByteString content) {
        return runRequest(() -> storage.putObjectIfMatch(qualifyKey(key), expectedEtag, content));
    }

    @Override
    public Optional<StoredObject> getObject(String key) {
        return runRequest(() -> storage.getObject(qualifyKey(key)));
    }

    @Override
    public Optional<ByteString> getRange(String key, long offset, int length) {
        return runRequest(() -> storage.getRange(qualifyKey(key), offset, length));
    }

    @Override
    public Optional<List<ByteString>> getRanges(String key, List<Range> ranges) {
        return runRequest(() -> storage.getRanges(qualifyKey(key), ranges));
    }

    @Override
    public List<ClockReading> readClocks() {
        return storage.readClocks();
    }

    @Override
    public boolean tryStartReplicaReads(List<ObjectRange> ranges, RangeConsumer consumer) {
        return isRecentlyConfirmed()
                && storage instanceof AsyncRangeReader reader
                && reader.tryStartReplicaReads(
                        ranges.stream()
                                .map(range -> new ObjectRange(qualifyKey(range.key()), range.offset(), range.length()))
                                .toList(),
                        consumer);
    }

    @Override
    public boolean tryStartRead(String key, List<Range> ranges, Consumer<@Nullable List<ByteString>> callback) {
        return isRecentlyConfirmed()
                && storage instanceof AsyncRangeReader reader
                && reader.tryStartRead(qualifyKey(key), ranges, callback);
    }

    @Override
    public boolean getFile(String key, Path targetFile) {
        return runRequest(() -> storage.getFile(qualifyKey(key), targetFile));
    }

    @Override
    public ObjectPage listObjects(String prefix, String startAfterKey, int maxKeyCount) {
        ObjectPage page = runRequest(() -> storage.listObjects(
                keyPrefix + prefix, startAfterKey.isEmpty() ? "" : keyPrefix + startAfterKey, maxKeyCount));
        return new ObjectPage(
                page.objects().stream()
                        .map(object ->
                                new ObjectSummary(object.key().substring(keyPrefix.length()), object.sizeBytes()))
                        .toList(),
                page.truncated());
    }

    @Override
    public Optional<String> findUrl(String key) {
        return storage.findUrl(qualifyKey(key));
    }

    @Override
    public void deleteObject(String key) {
        checkIdentity();
        storage.deleteObject(qualifyKey(key));
    }

    @Override
    public void deleteObjects(List<String> keys) {
        for (List<String> batch : Lists.partition(keys, MAX_KEYS_PER_IDENTITY_CHECK)) {
            checkIdentity();
            storage.deleteObjects(batch.stream().map(this::qualifyKey).toList());
        }
    }

    @Override
    public long getThrottledRequestCount() {
        return storage.getThrottledRequestCount();
    }

    private boolean isRecentlyConfirmed() {
        return !mismatched && ticker.read() - confirmedAtNanos < BACKGROUND_CONFIRMATION_AGE.toNanos() * 2;
    }

    private String qualifyKey(String key) {
        return key.equals(ClusterIdentity.KEY) ? key : keyPrefix + key;
    }

    private <T> T runRequest(Supplier<T> request) {
        checkIdentity();
        T result = request.get();
        checkIdentity();
        return result;
    }

    private void checkIdentity() {
        long ageNanos = ticker.read() - confirmedAtNanos;
        if (mismatched || ageNanos >= CONFIRMATION_VALIDITY.toNanos()) {
            confirmIdentity();
        } else if (ageNanos >= BACKGROUND_CONFIRMATION_AGE.toNanos() && confirming.compareAndSet(false, true)) {
            Thread.ofPlatform().name("cluster-identity").daemon().start(this::confirmInBackground);
        }
    }

    private void confirmInBackground() {
        try {
            confirmIdentity();
        } catch (RuntimeException e) {
            LOG.debug("cannot confirm the identity of the cluster", e);
        } finally {
            confirming.set(false);
        }
    }

    private void confirmIdentity() {
        long startNanos = ticker.read();
        Optional<ClusterIdentity> stored = ClusterIdentity.findIdentity(storage);
        // A cluster that was opened without an identity gets one from its first compute node.
        boolean matches = clusterId.isPresent()
                ? clusterId.equals(stored.map(ClusterIdentity::id))
                : stored.isEmpty() || stored.get().state() == ClusterIdentity.State.CREATED;
        if (!matches) {
            String message =
                    "this process belongs to cluster %s, but its storage now holds %s; restart the process to use that storage"
                            .formatted(
                                    clusterId.orElse("without an id"),
                                    stored.map(identity -> "cluster " + identity.id())
                                            .orElse("no cluster"));
            if (!mismatched) {
                LOG.error("{}", message);
            }
            mismatched = true;
            throw new StoreUnavailableException(message, null);
        }
        mismatched = false;
        confirmedAtNanos = startNanos;
    }
}
