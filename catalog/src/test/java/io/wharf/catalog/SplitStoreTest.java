package io.wharf.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.wharf.common.ClusterFormat;
import io.wharf.common.WharfException;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStore.ObjectPage;
import io.wharf.store.StoreUnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitStoreTest {
    private static final String DATA_PREFIX = "databases/id/data/";
    private static final String FILE_KEY = DATA_PREFIX + "file";
    private static final String CHUNK_KEY = "databases/id/checkpoints/chunk";
    private static final ByteString CONTENT = ByteString.copyFromUtf8("content");

    private static final class ObservedStore extends InMemoryObjectStore {
        Runnable afterRead = () -> {};
        boolean refusesPuts;

        @Override
        public Optional<StoredObject> getObject(String key) {
            Optional<StoredObject> object = super.getObject(key);
            afterRead.run();
            return object;
        }

        @Override
        @SuppressWarnings("UnsynchronizedOverridesSynchronized") // afterRead waits for threads that use this store.
        public ObjectPage listObjects(String prefix, String startAfterKey, int maxKeyCount) {
            ObjectPage page = super.listObjects(prefix, startAfterKey, maxKeyCount);
            afterRead.run();
            return page;
        }

        @Override
        public String putObject(String key, ByteString content) {
            if (refusesPuts) {
                throw new StoreUnavailableException("outage", null);
            }
            return super.putObject(key, content);
        }
    }

    private final ObservedStore logStore = new ObservedStore();
    private final ObservedStore bucket = new ObservedStore();
    private final Catalog catalog = new Catalog(logStore);
    private final SplitStore store = createStore(bucket, "a:1", "b:1");

    @Test
    void storesOnlyDataObjectsInTheBucket() {
        store.bucket().attachToNewCluster();
        List<String> keys = List.of(FILE_KEY, CHUNK_KEY, "databases/id/root");
        keys.forEach(key -> store.putObject(key, CONTENT));
        assertThat(listKeys(bucket)).containsExactly(CHUNK_KEY, FILE_KEY);
        assertThat(listKeys(logStore)).containsExactly("databases/id/root");
        store.deleteObjects(keys);
        assertThat(listKeys(bucket)).isEmpty();
        assertThat(listKeys(logStore)).isEmpty();
    }

    @Test
    void keepsOnlyCheckpointsInTheLogStoreDuringAnOutage() {
        store.bucket().attachToNewCluster();
        bucket.refusesPuts = true;
        store.putObject(CHUNK_KEY, CONTENT);
        assertThatThrownBy(() -> store.putObject(FILE_KEY, CONTENT)).isInstanceOf(StoreUnavailableException.class);
        assertThat(listKeys(logStore)).containsExactly(CHUNK_KEY);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void findsAnObjectThatMovesBetweenTwoRequests(int precedingRequestCount) {
        store.bucket().registerReader(createCluster(ClusterFormat.LATEST_VERSION));
        store.putObject(FILE_KEY, CONTENT);
        AtomicInteger requestCount = new AtomicInteger();
        logStore.afterRead = () -> {
            if (requestCount.incrementAndGet() == precedingRequestCount) {
                assertThat(DataMover.moveData(createStore(bucket, "a:1")).getCount())
                        .isOne();
            }
        };
        bucket.afterRead = logStore.afterRead;
        for (int round = 0; round < 2; round++) {
            assertThat(store.listAllObjects(DATA_PREFIX)).hasSize(1);
            assertThat(store.getObject(FILE_KEY)).isPresent();
        }
        assertThat(listKeys(logStore)).isEmpty();
    }

    @Test
    void listsTheUnionOfBothStoresInPages() {
        store.bucket().attachToNewCluster();
        Random random = new Random(1);
        TreeSet<String> expectedKeys = new TreeSet<>();
        for (int round = 0; round < 200; round++) {
            String key = DATA_PREFIX + random.nextInt(150);
            expectedKeys.add(key);
            (random.nextBoolean() ? logStore : bucket).putObject(key, CONTENT);
            List<String> keys = new ArrayList<>();
            ObjectPage page;
            do {
                page = store.listObjects(DATA_PREFIX, keys.isEmpty() ? "" : keys.getLast(), random.nextInt(1, 9));
                page.objects().forEach(object -> keys.add(object.key()));
            } while (page.truncated());
            assertThat(keys).containsExactlyElementsOf(expectedKeys);
        }
    }

    @Test
    void neverReportsAnObjectAbsentForLackOfTheRightBucket() {
        SplitStore unconfigured = new SplitStore(logStore, new DataBucket(logStore, null));
        assertThat(unconfigured.getObject(FILE_KEY)).isEmpty();
        store.bucket().attachToNewCluster();
        assertThatThrownBy(() -> unconfigured.getObject(FILE_KEY)).hasMessageContaining("must set storage.data_s3");
        assertThatThrownBy(() -> createStore(new InMemoryObjectStore(), "a:1").listAllObjects(DATA_PREFIX))
                .hasMessageContaining("does not hold this cluster's data");
    }

    @Test
    void refusesACopyOfTheStorageNodesUntilItClaimsTheBucket() {
        store.bucket().attachToNewCluster();
        store.putObject(FILE_KEY, CONTENT);
        assertThat(createStore(bucket, "b:1", "c:1").getObject(FILE_KEY)).isPresent();
        assertThat(createStore(bucket, "c:1", "d:1").getObject(FILE_KEY)).isPresent();
        SplitStore copy = createStore(bucket, "x:1", "y:1");
        assertThatThrownBy(() -> copy.deleteObject(FILE_KEY)).hasMessageContaining("claim-bucket");
        copy.bucket().transferClaim();
        assertThat(copy.getObject(FILE_KEY)).isPresent();
    }

    @Test
    void runningProcessKeepsTheBucketWhileAllStorageNodesAreReplaced() {
        store.bucket().attachToNewCluster();
        store.putObject(FILE_KEY, CONTENT);
        assertThat(createStore(bucket, "a:1", "x:1").getObject(FILE_KEY)).isPresent();
        assertThat(createStore(bucket, "x:1", "y:1").getObject(FILE_KEY)).isPresent();

        store.bucket().maintainGeneration();

        store.putObject(FILE_KEY + "2", CONTENT);
        assertThat(createStore(bucket, "y:1").getObject(FILE_KEY + "2")).isPresent();
    }

    @Test
    void keepsAddedStorageNodesInTheClaimAfterAStartWithAnOutdatedConfiguration() {
        store.bucket().attachToNewCluster();
        store.putObject(FILE_KEY, CONTENT);
        assertThat(createStore(bucket, "b:1", "x:1").getObject(FILE_KEY)).isPresent();

        assertThat(createStore(bucket, "a:1", "b:1").getObject(FILE_KEY)).isPresent();

        assertThat(createStore(bucket, "x:1").getObject(FILE_KEY)).isPresent();
    }

    @ParameterizedTest
    @ValueSource(strings = {"x:1", "a:1"})
    void refusesToAttachACopyToTheBucketOfItsOriginal(String address) {
        store.bucket().registerReader(createCluster(ClusterFormat.LATEST_VERSION));
        store.putObject(FILE_KEY, CONTENT);
        SplitStore copy = copyCluster(address);
        assertThat(DataMover.moveData(store).getCount()).isOne();

        assertThatThrownBy(() -> DataMover.moveData(copy)).hasMessageContaining("another storage.data_s3.key_prefix");

        copy.deleteObject(FILE_KEY);
        assertThat(createStore(bucket, "a:1").getObject(FILE_KEY)).isPresent();
    }

    @Test
    void movesNothingThatARunningNodeCouldNotRead() {
        NodeRecord node = createCluster(ClusterFormat.PREVIOUS_VERSION);
        assertThatThrownBy(() -> DataMover.moveData(store)).hasMessageContaining(node.getNodeId());
        store.bucket().attachToNewCluster();
        store.putObject(FILE_KEY, CONTENT);
        assertThat(bucket.listAllObjects("")).isEmpty();
    }

    @Test
    void movesNothingThatAnEvictedNodeCouldNotRead() {
        NodeRecord node = createCluster(ClusterFormat.LATEST_VERSION);
        catalog.updateTopology(topology -> topology.evictNodes(List.of(node), _ -> false));

        assertThatThrownBy(() -> DataMover.moveData(store)).hasMessageContaining(node.getNodeId());

        DataBucket unconfigured = new DataBucket(logStore, null);
        unconfigured.maintainGeneration();
        assertThat(unconfigured.isMisconfigured()).isFalse();
        assertThat(DataMover.moveData(store, Set.of(node.getNodeId())).getCount())
                .isZero();
        assertThatThrownBy(unconfigured::maintainGeneration).hasMessageContaining("must set storage.data_s3");
        assertThat(unconfigured.isMisconfigured()).isTrue();
        assertThat(store.bucket().isMisconfigured()).isFalse();
    }

    @Test
    void refusesAnOutdatedCopyWithTheSameAddresses() {
        store.bucket().attachToNewCluster();
        store.putObject(FILE_KEY, CONTENT);
        SplitStore copy = copyCluster("a:1");
        SplitStore runningCopy = copyCluster("a:1");
        assertThat(runningCopy.getObject(FILE_KEY)).isPresent();
        store.bucket().advanceGeneration();

        assertThatThrownBy(() -> copy.deleteObject(FILE_KEY)).hasMessageContaining("outdated copy");
        assertThatThrownBy(runningCopy.bucket()::advanceGeneration).hasMessageContaining("outdated copy");
        assertThatThrownBy(() -> runningCopy.deleteObject(FILE_KEY)).hasMessageContaining("outdated copy");
        assertThat(createStore(bucket, "a:1").getObject(FILE_KEY)).isPresent();

        copy.bucket().transferClaim();
        assertThat(copy.getObject(FILE_KEY)).isPresent();
        assertThatThrownBy(() -> createStore(bucket, "a:1").getObject(FILE_KEY)).hasMessageContaining("outdated copy");
    }

    @Test
    void usesNoBucketThatIsTemporarilyEmpty() {
        store.bucket().attachToNewCluster();
        store.putObject(FILE_KEY, CONTENT);
        Map<String, ByteString> objects = readObjects(bucket);
        for (Runnable request : List.<Runnable>of(
                () -> store.putObject(FILE_KEY + "2", CONTENT),
                () -> store.getObject(FILE_KEY),
                () -> store.getRange(FILE_KEY, 0, 1),
                () -> store.listAllObjects(DATA_PREFIX),
                () -> store.deleteObject(FILE_KEY),
                store.bucket()::advanceGeneration)) {
            replaceObjects(Map.of());
            assertThatThrownBy(request::run).isInstanceOf(StoreUnavailableException.class);
            assertThat(readObjects(bucket)).isEmpty();
            replaceObjects(objects);
            assertThat(store.getObject(FILE_KEY)).isPresent();
        }
    }

    @Test
    void acknowledgesNoWriteIfTheBucketWasReplacedAfterItsCheck() {
        store.bucket().attachToNewCluster();
        store.putObject(FILE_KEY, CONTENT);
        bucket.afterRead = () -> {
            bucket.afterRead = () -> {};
            replaceObjects(Map.of());
        };
        store.putObject(CHUNK_KEY, CONTENT);
        assertThat(listKeys(logStore)).containsExactly(CHUNK_KEY);
    }

    @Test
    void refusesAnOldReplicaOfTheBucket() {
        store.bucket().attachToNewCluster();
        Map<String, ByteString> oldObjects = readObjects(bucket);
        store.bucket().advanceGeneration();
        store.bucket().advanceGeneration();
        replaceObjects(oldObjects);

        assertThatThrownBy(() -> store.putObject(FILE_KEY, CONTENT)).isInstanceOf(StoreUnavailableException.class);
        assertThatThrownBy(createStore(bucket, "a:1").bucket()::advanceGeneration)
                .hasMessageContaining("claim-bucket");
        store.bucket().transferClaim();
        store.putObject(FILE_KEY, CONTENT);
    }

    @Test
    void refusesAReplicaThatLacksOnlyTheLastFile() {
        store.bucket().attachToNewCluster();
        store.putObject(FILE_KEY, CONTENT);
        Map<String, ByteString> replica = readObjects(bucket);
        store.putObject(FILE_KEY + "2", CONTENT);
        Map<String, ByteString> original = readObjects(bucket);
        replaceObjects(replica);

        assertThatThrownBy(() -> store.putObject(FILE_KEY + "3", CONTENT))
                .isInstanceOf(StoreUnavailableException.class);
        assertThatThrownBy(() -> createStore(bucket, "a:1").getObject(FILE_KEY + "2"))
                .hasMessageContaining("outdated copy");
        replaceObjects(original);
        store.putObject(FILE_KEY + "3", CONTENT);
    }

    /** The replica is from just before the upload, and replaces the bucket between any two requests. */
    @Test
    void neverAcceptsBothAnUploadAndAReplicaThatLacksIt() {
        store.bucket().attachToNewCluster();
        for (int precedingReadCount = 1; ; precedingReadCount++) {
            store.bucket().transferClaim();
            Map<String, ByteString> replica = readObjects(bucket);
            String key = FILE_KEY + precedingReadCount;
            AtomicInteger remainingReadCount = new AtomicInteger(precedingReadCount);
            bucket.afterRead = () -> {
                if (remainingReadCount.decrementAndGet() == 0) {
                    replaceObjects(replica);
                }
            };
            Throwable failure = catchThrowable(() -> store.putObject(key, CONTENT));
            bucket.afterRead = () -> {};
            if (remainingReadCount.get() > 0) {
                return;
            } else if (failure != null) {
                assertThat(failure).isInstanceOf(StoreUnavailableException.class);
            } else if (bucket.getObject(key).isEmpty()) {
                assertThatThrownBy(() -> store.getObject(key)).isInstanceOf(StoreUnavailableException.class);
            }
        }
    }

    /** A node replaces the token between any two requests of the command. */
    @Test
    void claimsTheBucketBesideARunningNode() {
        store.bucket().attachToNewCluster();
        for (int precedingReadCount = 1; ; precedingReadCount++) {
            AtomicInteger remainingReadCount = new AtomicInteger(precedingReadCount);
            bucket.afterRead = () -> {
                if (remainingReadCount.decrementAndGet() == 0) {
                    store.bucket().advanceGeneration();
                }
            };
            createStore(bucket, "a:1").bucket().transferClaim();
            bucket.afterRead = () -> {};
            store.putObject(FILE_KEY, CONTENT);
            if (remainingReadCount.get() > 0) {
                return;
            }
        }
    }

    /** The second copy starts between any two requests of the first. */
    @Test
    void givesTheBucketToOneOfTwoCopiesThatStartTogether() {
        store.bucket().attachToNewCluster();
        Map<String, ByteString> objects = readObjects(bucket);
        for (int precedingReadCount = 1; ; precedingReadCount++) {
            replaceObjects(objects);
            List<SplitStore> copies = List.of(copyCluster("a:1"), copyCluster("a:1"));
            AtomicInteger remainingReadCount = new AtomicInteger(precedingReadCount);
            bucket.afterRead = () -> {
                if (remainingReadCount.decrementAndGet() == 0) {
                    var _ = succeeds(copies.getLast().bucket()::advanceGeneration);
                }
            };
            var _ = succeeds(copies.getFirst().bucket()::advanceGeneration);
            bucket.afterRead = () -> {};
            if (remainingReadCount.get() > 0) {
                return;
            }
            assertThat(copies)
                    .as("the copies that can delete, after %d reads", precedingReadCount)
                    .filteredOn(copy -> succeeds(() -> copy.deleteObject(FILE_KEY)))
                    .hasSize(1);
        }
    }

    @Test
    void refusesEveryProcessOfACopyThatHasLostTheBucket() {
        store.bucket().attachToNewCluster();
        store.putObject(FILE_KEY, CONTENT);
        copyCluster("a:1").bucket().transferClaim();

        assertThatThrownBy(() -> store.deleteObjects(List.of(FILE_KEY))).hasMessageContaining("outdated copy");
        assertThat(listKeys(bucket)).containsExactly(FILE_KEY);
    }

    private static boolean succeeds(Runnable request) {
        try {
            request.run();
            return true;
        } catch (WharfException | StoreUnavailableException refusal) {
            assertThat(refusal).hasMessageContaining("outdated copy");
            return false;
        }
    }

    private static Map<String, ByteString> readObjects(ObjectStore source) {
        return source.listAllObjects("").stream()
                .collect(Collectors.toMap(
                        ObjectStore.ObjectSummary::key,
                        object -> source.getObject(object.key()).orElseThrow().content()));
    }

    private void replaceObjects(Map<String, ByteString> objects) {
        readObjects(bucket).keySet().forEach(bucket::deleteObject);
        objects.forEach(bucket::putObject);
    }

    private SplitStore copyCluster(String address) {
        ObjectStore copiedLogStore = new InMemoryObjectStore();
        readObjects(logStore).forEach(copiedLogStore::putObject);
        return new SplitStore(
                copiedLogStore,
                new DataBucket(
                        copiedLogStore, new DataBucket.Connection(bucket, "s3://data/", List.of(address), () -> {})));
    }

    private NodeRecord createCluster(int formatVersion) {
        NodeRecord node = catalog.updateTopology(topology -> topology.withFormatVersion(formatVersion)
                        .registerNode(new NodeAddress("etl-0", "etl", "127.0.0.1", 1, 2), 7))
                .nodes()
                .get("etl-0");
        catalog.updateTopology(topology -> topology.createDatabase("id", "wharf", node));
        return node;
    }

    private SplitStore createStore(ObjectStore bucketStore, String... storageAddresses) {
        return new SplitStore(
                logStore,
                new DataBucket(
                        logStore,
                        new DataBucket.Connection(bucketStore, "s3://data/", List.of(storageAddresses), () -> {})));
    }

    private static List<String> listKeys(ObjectStore source) {
        return source.listAllObjects("databases/").stream()
                .map(ObjectStore.ObjectSummary::key)
                .toList();
    }
}
