package io.wharf.catalog;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The bucket that holds the data objects of a cluster whose log is on storage nodes. The catalog records whether the cluster has
 * attached one, which is permanent. A process uses its configured bucket only after finding the cluster's claim in it, and
 * only while the catalog knows its {@link BucketToken}. Thread-safe.
 */
public final class DataBucket {
    private static final String ATTACHMENT_KEY = "catalog/data-bucket";
    private static final String READER_PREFIX = "catalog/data-bucket-readers/";
    private static final String CLAIM_KEY = "claim";
    private static final String CATALOG_GENERATION_KEY = "catalog/data-bucket-generation";
    private static final String BUCKET_GENERATION_KEY = "generation";

    /**
     * A process's access to the bucket.
     *
     * @param store the keys of this cluster alone
     * @param location the bucket's name and prefix
     * @param storageAddresses the configured storage nodes, which tell a cluster from a copy of its disks
     * @param probe throws if the bucket is unfit for a cluster
     */
    public record Connection(ObjectStore store, String location, List<String> storageAddresses, Runnable probe) {}

    private record Attachment(String location) {}

    private record Claim(List<String> storageAddresses) {
        /** Does not change a claim that another copy of the cluster has meanwhile taken. */
        Claim addAddresses(List<String> addresses) {
            return Collections.disjoint(storageAddresses, addresses)
                    ? this
                    : new Claim(Stream.concat(storageAddresses.stream(), addresses.stream())
                            .distinct()
                            .toList());
        }
    }

    /**
     * Rises first in the catalog and then in the bucket, so only an outdated copy of the catalog has a lower one than the bucket. Nodes
     * of cluster format 4 know no token, and raise and check only this.
     */
    private record Generation(long number) {
        static final Generation INITIAL = new Generation(0);
    }

    private record Reader(int processToken, String location) {}

    private final ObjectStore logStore;
    private final Catalog catalog;
    private final JsonObjects catalogObjects;
    private final @Nullable Connection connection;
    private volatile Optional<Attachment> attachment = Optional.empty();
    private volatile boolean hasBeenVerified;

    /** Why the last check failed, or empty. */
    private volatile String refusal = "";

    /** The token at the last {@link #advanceGeneration} or {@link #maintainGeneration}, or null before the first. */
    private volatile @Nullable String lastToken;

    /** The bucket's generation at that time. */
    private volatile long lastGeneration;

    /** {@code connection} is null if the process has no bucket configured. */
    public DataBucket(ObjectStore logStore, @Nullable Connection connection) {
        this.logStore = logStore;
        this.catalog = new Catalog(logStore);
        this.catalogObjects = new JsonObjects(logStore);
        this.connection = connection;
    }

    public boolean isConfigured() {
        return connection != null;
    }

    /** Returns why this process may not use the bucket that it used earlier, or an empty string. */
    public String getRefusal() {
        return refusal;
    }

    /**
     * Returns empty only if no bucket was attached before the call. Throws 55000 if this process has another bucket, or none. A
     * bucket that was once accepted, and then fails a check, is unavailable until it passes again.
     */
    public Optional<ObjectStore> findStore() {
        return findAttachment().map(_ -> {
            if (!hasBeenVerified || !refusal.isEmpty()) {
                var _ = verifyBucket();
            }
            return new CheckedBucketStore(getConnection().store(), this);
        });
    }

    /** Attaches the configured bucket, if there is one and the cluster has no topology yet. */
    public void attachToNewCluster() {
        if (connection != null
                && catalog.readTopology().equals(Topology.EMPTY)
                && findAttachment().isEmpty()) {
            writeAttachment(connection);
        }
    }

    /** Records that the process of {@code node} has the bucket configured, which {@link #attachToRunningCluster} requires. */
    public void registerReader(NodeRecord node) {
        if (connection != null && findAttachment().isEmpty()) {
            catalogObjects.writeValue(getReaderKey(node), new Reader(node.processToken(), connection.location()));
        }
    }

    /** Makes all nodes write new data objects to the configured bucket. Throws 55000 if a node that may be running, and is not in {@code ignoredNodeIds}, could not read them. */
    public void attachToRunningCluster(Set<String> ignoredNodeIds) {
        if (findAttachment().isPresent()) {
            return;
        }
        Connection configured = getConnection();
        Topology topology = catalog.readTopology();
        List<String> nodeIds = topology.nodes().values().stream()
                .filter(node -> node.isUp() || (node.mayBeRunning() && !ignoredNodeIds.contains(node.getNodeId())))
                .filter(node -> !catalogObjects
                        .readValue(getReaderKey(node), Reader.class)
                        .equals(Optional.of(new Reader(node.processToken(), configured.location()))))
                .map(NodeRecord::getNodeId)
                .toList();
        if (!nodeIds.isEmpty()) {
            throw createStateError(
                    "restart the nodes %s with %s as storage.data_s3 first, or pass --ignore-node for one whose process has exited"
                            .formatted(nodeIds, configured.location()));
        }
        writeAttachment(configured);
    }

    /** Gives the attached bucket to the configured storage nodes, on the operator's word that the former ones no longer run. */
    public void transferClaim() {
        findAttachment().ifPresent(attached -> {
            var _ = readClaim(getConnection(), attached);
            writeClaim(getConnection());
            createToken().adoptToken();
            raiseGeneration(getConnection(), readBucketGeneration(getConnection()));
        });
    }

    /** Outdates all existing copies of the storage disks. Throws as {@link #findStore} does if this is such a copy. */
    public void advanceGeneration() {
        if (findAttachment().isPresent()) {
            var _ = verifyBucket();
            raiseGeneration(getConnection(), 0);
        }
    }

    /** Checks the bucket, and advances its generation unless another process has done so since the previous call. */
    public void maintainGeneration() {
        if (findAttachment().isPresent()) {
            String token = verifyBucket();
            // An upload replaces only the token, and a node of cluster format 4 raises only the generation.
            long generation = readBucketGeneration(getConnection());
            if (lastToken == null || token.equals(lastToken) || generation == lastGeneration) {
                raiseGeneration(getConnection(), 0);
            } else {
                lastToken = token;
                lastGeneration = generation;
            }
        }
    }

    /** Returns whether the cluster is known to have attached a bucket that this process does not have configured. */
    public boolean isMisconfigured() {
        return !hasBeenVerified
                && attachment
                        .filter(attached ->
                                connection == null || !attached.location().equals(connection.location()))
                        .isPresent();
    }

    /** A process changes no object before it has outdated the other copies, which may have started at the same time. */
    void prepareChange() {
        if (lastToken == null) {
            advanceGeneration();
        } else {
            checkToken();
        }
    }

    /** After this call, the catalog knows the token of no replica of the bucket from before it. */
    void outdateReplicas() {
        checkToken();
        BucketToken token = createToken();
        token.confirmToken(token.replaceToken().orElseThrow(() -> convertRefusal(createTokenError())));
    }

    void checkToken() {
        if (createToken().findKnownToken().orElse(BucketToken.ABSENT).equals(BucketToken.ABSENT)) {
            var _ = verifyBucket();
        }
    }

    /** Runs all checks, and returns the bucket's token. */
    private String verifyBucket() {
        Connection configured = getConnection();
        try {
            checkGeneration(configured);
            Claim claim = readClaim(configured, findAttachment().orElseThrow());
            // A running process keeps its first addresses while storage nodes are replaced. The token shows a copy's
            // claim.
            if (!hasBeenVerified) {
                verifyClaim(configured, claim);
            }
            String token = createToken().findKnownToken().orElseThrow(this::createTokenError);
            hasBeenVerified = true;
            refusal = "";
            return token;
        } catch (WharfException error) {
            throw convertRefusal(error);
        }
    }

    private RuntimeException convertRefusal(WharfException error) {
        if (!hasBeenVerified || error.getSqlState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
            return error;
        }
        refusal = String.valueOf(error.getMessage());
        return new StoreUnavailableException(refusal, error);
    }

    private BucketToken createToken() {
        return new BucketToken(logStore, getConnection().store());
    }

    private WharfException createTokenError() {
        return createStateError(
                "%s has a token that the storage disks do not know, so either they or the bucket are an outdated copy. If both are the right ones, and no other copy of the disks runs, run wharf cluster claim-bucket, and then wharf verify"
                        .formatted(getConnection().location()));
    }

    /** The token comes first, so that a copy that has lost the bucket cannot outdate its holder. */
    private void raiseGeneration(Connection configured, long minNumber) {
        lastToken = createToken().replaceToken().orElseThrow(() -> convertRefusal(createTokenError()));
        Generation generation = catalogObjects.updateValue(
                CATALOG_GENERATION_KEY,
                Generation.class,
                Generation.INITIAL,
                stored -> new Generation(Math.max(stored.number(), minNumber) + 1));
        lastGeneration = new JsonObjects(configured.store())
                .updateValue(
                        BUCKET_GENERATION_KEY,
                        Generation.class,
                        Generation.INITIAL,
                        stored -> stored.number() < generation.number() ? generation : stored)
                .number();
    }

    private void checkGeneration(Connection configured) {
        long bucketNumber = readBucketGeneration(configured);
        long catalogNumber = catalogObjects
                .readValue(CATALOG_GENERATION_KEY, Generation.class)
                .orElse(Generation.INITIAL)
                .number();
        if (catalogNumber < bucketNumber) {
            throw createStateError(
                    "%s has generation %d, but the storage disks have %d, so they are an outdated copy and must not share it. %s"
                            .formatted(
                                    configured.location(),
                                    bucketNumber,
                                    catalogNumber,
                                    attachment.isPresent()
                                            ? "If the original no longer runs, run wharf cluster claim-bucket, and then wharf verify"
                                            : "Choose another storage.data_s3.key_prefix"));
        }
    }

    private static long readBucketGeneration(Connection configured) {
        return new JsonObjects(configured.store())
                .readValue(BUCKET_GENERATION_KEY, Generation.class)
                .orElse(Generation.INITIAL)
                .number();
    }

    private Optional<Attachment> findAttachment() {
        Optional<Attachment> known = attachment;
        if (known.isEmpty()) {
            known = catalogObjects.readValue(ATTACHMENT_KEY, Attachment.class);
            attachment = known;
        }
        return known;
    }

    private Connection getConnection() {
        if (connection == null) {
            throw createStateError("the configuration must set storage.data_s3"
                    + attachment
                            .map(attached -> ", because the cluster keeps its data in " + attached.location())
                            .orElse(""));
        }
        return connection;
    }

    /** Of concurrent calls with different buckets, only the winner's keeps its claim. */
    private void writeAttachment(Connection configured) {
        configured.probe().run();
        checkNoForeignClaim(configured);
        checkGeneration(configured);
        writeClaim(configured);
        Attachment absent = new Attachment("");
        Attachment proposed = new Attachment(configured.location());
        if (!catalogObjects
                .updateValue(
                        ATTACHMENT_KEY, Attachment.class, absent, stored -> stored.equals(absent) ? proposed : stored)
                .equals(proposed)) {
            configured.store().deleteObject(CLAIM_KEY);
        } else {
            raiseGeneration(configured, 0);
        }
    }

    /** A copy of the storage disks from before the attachment has the same cluster id, and therefore the same keys in the bucket. */
    private static void checkNoForeignClaim(Connection configured) {
        Optional<Claim> claim = new JsonObjects(configured.store()).readValue(CLAIM_KEY, Claim.class);
        if (claim.isPresent() && Collections.disjoint(claim.get().storageAddresses(), configured.storageAddresses())) {
            throw createStateError(
                    "%s belongs to a copy of this cluster on the storage nodes %s; choose another storage.data_s3.key_prefix"
                            .formatted(configured.location(), claim.get().storageAddresses()));
        }
    }

    private static void verifyClaim(Connection configured, Claim claim) {
        List<String> addresses = claim.storageAddresses();
        if (Collections.disjoint(addresses, configured.storageAddresses())) {
            throw createStateError(
                    "the data in %s belongs to the storage nodes %s, and a copy of their disks must not share it. If they have moved to %s, run wharf cluster claim-bucket"
                            .formatted(configured.location(), addresses, configured.storageAddresses()));
        }
        if (!addresses.containsAll(configured.storageAddresses())) {
            // The configuration may predate add-node, so it removes no address.
            var _ = new JsonObjects(configured.store())
                    .updateValue(
                            CLAIM_KEY,
                            Claim.class,
                            claim,
                            stored -> stored.addAddresses(configured.storageAddresses()));
        }
    }

    private static Claim readClaim(Connection configured, Attachment attached) {
        return new JsonObjects(configured.store())
                .readValue(CLAIM_KEY, Claim.class)
                .orElseThrow(() -> createStateError(
                        "storage.data_s3 names %s, which does not hold this cluster's data; the cluster stored it in %s"
                                .formatted(configured.location(), attached.location())));
    }

    private static void writeClaim(Connection configured) {
        new JsonObjects(configured.store()).writeValue(CLAIM_KEY, new Claim(configured.storageAddresses()));
    }

    private static String getReaderKey(NodeRecord node) {
        return Catalog.createKey(READER_PREFIX, node.getNodeId());
    }

    private static WharfException createStateError(String message) {
        return new WharfException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
    }
}
