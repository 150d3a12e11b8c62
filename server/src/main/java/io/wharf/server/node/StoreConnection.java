package io.wharf.server.node;

import io.wharf.catalog.Catalog;
import io.wharf.catalog.ClusterIdentity;
import io.wharf.catalog.ClusterStatus;
import io.wharf.catalog.ClusterStore;
import io.wharf.catalog.DataBucket;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.SplitStore;
import io.wharf.common.PrivateFiles;
import io.wharf.common.UsageException;
import io.wharf.common.rpc.RpcTls;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.server.config.Configuration;
import io.wharf.store.CircuitBreakingStore;
import io.wharf.store.ObjectStore;
import io.wharf.store.ReplicatedObjectStore;
import io.wharf.store.StorageNodeStatus;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.s3.S3Config;
import io.wharf.store.s3.S3ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client of the object store that a configuration names. */
public final class StoreConnection implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StoreConnection.class);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration DATA_BUCKET_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration WAIT_REPORT_PERIOD = Duration.ofSeconds(10);

    private final RpcTransport transport;
    private final ObjectStore store;
    private final List<Runnable> closers = new CopyOnWriteArrayList<>();
    private final @Nullable S3Config dataBucketConfig;
    private final List<String> storageAddresses;
    private volatile BooleanSupplier dataBucketAvailability = () -> true;

    /** Bulk traffic counts against the share of {@code groupName}. */
    public StoreConnection(Configuration configuration, String groupName) throws IOException {
        Configuration.S3 dataS3 = configuration.storage().dataS3();
        dataBucketConfig = dataS3 == null ? null : dataS3.readClientConfig();
        storageAddresses = configuration.storage().nodes().stream()
                .filter(node -> !node.isEmpty())
                .toList();
        transport = createTransport(configuration);
        Configuration.S3 s3 = configuration.storage().s3();
        if (s3 == null) {
            ReplicatedObjectStore replicatedStore =
                    new ReplicatedObjectStore(configuration.storage().resolveAddresses(), transport, groupName);
            store = replicatedStore;
            closers.add(replicatedStore::close);
        } else {
            S3ObjectStore s3Store = openBucket(s3.readClientConfig());
            store = s3Store;
            closers.add(s3Store::close);
        }
    }

    /** Opens a connection for an administrative command. */
    public StoreConnection(Configuration configuration) throws IOException {
        this(configuration, "admin");
    }

    /** Returns a transport with the cluster's credentials. */
    static RpcTransport createTransport(Configuration configuration) throws IOException {
        return createTransport(configuration, "");
    }

    /** Returns a transport that connects only to those with the same {@code scope}. */
    static RpcTransport createTransport(Configuration configuration, String scope) throws IOException {
        Path secretFile = configuration.secretFile();
        if (secretFile == null) {
            throw new UsageException("the configuration must set secret_file");
        }
        Configuration.Tls tls = configuration.nodeTls();
        return new RpcTransport(
                "rpc",
                2,
                scope + PrivateFiles.readSecret(secretFile),
                tls == null
                        ? null
                        : RpcTls.loadPemFiles(
                                tls.certificateFile(),
                                tls.privateKeyFile(),
                                Objects.requireNonNull(tls.authorityFile())));
    }

    public static S3ObjectStore openBucket(S3Config config) {
        try {
            return S3ObjectStore.openStore(config, Catalog.TOPOLOGY_KEY);
        } catch (IllegalStateException | StoreUnavailableException exception) {
            throw new UsageException("cannot use " + config + ": " + exception.getMessage(), exception);
        }
    }

    /** Makes reads prefer the storage nodes of {@code zone}, unless it is empty. */
    void preferZone(String zone) {
        if (store instanceof ReplicatedObjectStore replicatedStore) {
            replicatedStore.preferZone(zone);
        }
    }

    /** Returns a sentence for each zone whose loss would stop storage or a compute group of {@code computeNodes}. */
    public List<String> listZoneRisks(List<NodeRecord> computeNodes) {
        List<String> risks = new ArrayList<>(
                store instanceof ReplicatedObjectStore ? getStorageNodes().listZoneRisks() : List.of());
        risks.addAll(ClusterStatus.listZoneRisks(computeNodes));
        return risks;
    }

    /** Returns the whole storage. The cluster's objects are those of a {@link ClusterStore} on it. */
    public ObjectStore getStore() {
        return store;
    }

    /** Returns the objects of {@code clusterStore} and of its data bucket, to which this sends no request. */
    public SplitStore addBucket(ObjectStore clusterStore) {
        return new SplitStore(
                clusterStore,
                new DataBucket(
                        clusterStore,
                        dataBucketConfig == null ? null : connectToBucket(dataBucketConfig, clusterStore)));
    }

    /** Records the storage nodes of {@code configuration} in the data bucket, so that its claim outlasts the removal of the first ones. */
    public static void updateBucketClaim(Configuration configuration) throws IOException {
        try (StoreConnection connection = new StoreConnection(configuration)) {
            if (connection.dataBucketConfig != null && ClusterIdentity.holdsCluster(connection.store)) {
                var _ = connection
                        .addBucket(ClusterStore.openExisting(connection.store))
                        .bucket()
                        .findStore();
            }
        }
    }

    /** Like {@link #addBucket}, and attaches the bucket if no compute node has registered yet. */
    public SplitStore addBucketToNewCluster(ObjectStore clusterStore) {
        SplitStore splitStore = addBucket(clusterStore);
        splitStore.bucket().attachToNewCluster();
        return splitStore;
    }

    boolean isDataBucketAvailable() {
        return dataBucketAvailability.getAsBoolean();
    }

    private DataBucket.Connection connectToBucket(S3Config config, ObjectStore clusterStore) {
        String clusterId = ClusterIdentity.findIdentity(clusterStore)
                .orElseThrow(() -> new UsageException("the storage holds no cluster; start a compute node first"))
                .id();
        S3ObjectStore bucket = S3ObjectStore.createUnprobed(config, "clusters/" + clusterId + "/");
        closers.add(bucket::close);
        CircuitBreakingStore breaker = new CircuitBreakingStore(bucket, "the bucket " + config, DATA_BUCKET_TIMEOUT);
        closers.add(breaker::close);
        dataBucketAvailability = breaker::isAvailable;
        return new DataBucket.Connection(
                breaker,
                bucket.getLocation(),
                storageAddresses,
                () -> openBucket(config).close());
    }

    /** Reads which cluster the storage holds, and returns its catalog. */
    public Catalog openCatalog() {
        return new Catalog(ClusterStore.openExisting(store));
    }

    /** Returns the indexes of the storage nodes that a peer has excluded, among the peers that answer in time. */
    public Set<Integer> fetchExcludedNodes() {
        return fetchStorageStatuses().values().stream()
                .flatMap(status -> status.excludedNodes().stream())
                .collect(Collectors.toSet());
    }

    /** Returns the statuses of the storage nodes that answer, by index. */
    public Map<Integer, StorageNodeStatus> fetchStorageStatuses() {
        Map<Integer, StorageNodeStatus> statuses = new TreeMap<>();
        if (store instanceof ReplicatedObjectStore replicatedStore) {
            for (int index : replicatedStore.listNodes()) {
                replicatedStore.fetchNodeStatus(index, STATUS_TIMEOUT).ifPresent(status -> statuses.put(index, status));
            }
        }
        return statuses;
    }

    public StorageNodes getStorageNodes() {
        if (!(store instanceof ReplicatedObjectStore replicatedStore)) {
            throw new UsageException("a cluster on S3 has no storage nodes");
        }
        return new StorageNodes(replicatedStore.getMembership());
    }

    RpcTransport getTransport() {
        return transport;
    }

    /** Like {@link #retryUntilAvailable}, without a result. */
    static void runUntilAvailable(Runnable action) throws IOException {
        var _ = retryUntilAvailable(() -> {
            action.run();
            return action;
        });
    }

    /** Returns the result of {@code action}, which is repeated for as long as storage is unavailable. */
    static <T> T retryUntilAvailable(Supplier<T> action) throws IOException {
        AtomicReference<T> result = new AtomicReference<>();
        AtomicReference<String> lastProblem = new AtomicReference<>();
        Polling.Condition succeeded = () -> {
            try {
                result.set(action.get());
                return true;
            } catch (StoreUnavailableException exception) {
                lastProblem.set(exception.getMessage());
                return false;
            }
        };
        while (!Polling.waitUntil(succeeded, WAIT_REPORT_PERIOD)) {
            LOG.warn("waiting for storage: {}", lastProblem.get());
        }
        return Objects.requireNonNull(result.get());
    }

    @Override
    public void close() {
        closers.reversed().forEach(Runnable::run);
        transport.close();
    }
}
