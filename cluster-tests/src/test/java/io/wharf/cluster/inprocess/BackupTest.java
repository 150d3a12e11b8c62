package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.ClusterStore;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.PendingPolicy;
import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.commit.Generators;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.common.ClusterFormat;
import io.wharf.data.AccessList;
import io.wharf.data.Generator;
import io.wharf.data.SequenceDefinition;
import io.wharf.maintenance.backup.BackupLocation;
import io.wharf.maintenance.backup.BackupManifest;
import io.wharf.maintenance.backup.BackupRestorer;
import io.wharf.maintenance.backup.BackupWriter;
import io.wharf.maintenance.backup.BucketLocation;
import io.wharf.maintenance.collection.GarbageCollector;
import io.wharf.maintenance.collection.StorageVerifier;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.write.Workspace;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup that succeeds restores what it promises, and no command damages another cluster's objects. */
class BackupTest extends InProcessCluster {
    private static final AccessList PRIVATE_LIST = new AccessList("loader", Map.of());

    private final InMemoryObjectStore bucket = new InMemoryObjectStore();
    private final BucketLocation location = new BucketLocation(bucket);
    private final FaultyStore source = new FaultyStore(store);
    private InProcessNode owner;
    private CounterTable counters;

    @BeforeEach
    void createTable() {
        owner = startNode("ingest-0");
        counters = owner.createCounters(DATABASE);
        counters.putCounter(1, 1);
        counters.compactTable();
    }

    @Test
    void refusesToRestoreIntoTheLocation() throws IOException {
        writeBackup(source);
        List<ObjectStore.ObjectSummary> expectedObjects = bucket.listAllObjects("");

        assertThatThrownBy(() -> new BackupRestorer(location, null).restoreBackup(bucket))
                .hasMessageContaining("holds backups");
        assertThat(bucket.listAllObjects("")).isEqualTo(expectedObjects);
    }

    @Test
    void replacesADamagedFileInTheLocation() throws IOException {
        for (BackupManifest.Copy object : writeBackup(source).listObjects()) {
            bucket.putObject(object.backupKey(), ByteString.copyFrom(new byte[(int) object.sizeBytes()]));
        }
        writeBackup(source);

        ObjectStore restored = restoreNewestBackup();
        StorageVerifier.Report report = new StorageVerifier(restored, createTableStorage(restored)).verifyCluster();
        assertThat(report.problems()).isEmpty();
        assertThat(report.objectCount()).isPositive();
    }

    @Test
    void readsOnlyASampleOfTheFilesThatTheLocationHas() throws IOException {
        addDataFiles();
        String truncatedKey = listDataKeys(writeBackup(source)).getFirst();
        bucket.putObject(truncatedKey, ByteString.copyFromUtf8("truncated"));
        List<String> readKeys = new CopyOnWriteArrayList<>();

        var _ = new BackupWriter(
                        source,
                        createTableStorage(source),
                        observeLocation(readKeys::add),
                        new BackupWriter.Options(1, 1000))
                .writeBackup();
        assertThat(readKeys).filteredOn(key -> key.contains("/data/")).hasSize(1);
        assertThat(bucket.getObject(truncatedKey).orElseThrow().content())
                .isEqualTo(store.getObject(truncatedKey).orElseThrow().content());
    }

    @Test
    void continuesAnInterruptedRestoreOfABackupWithObjectLists() throws IOException {
        addDataFiles();
        List<String> dataKeys = listDataKeys(
                new BackupWriter(source, createTableStorage(source), location, new BackupWriter.Options(0, 2))
                        .writeBackup());
        assertThat(new BackupRestorer(location, null).getManifest().listObjects())
                .isEmpty();
        InMemoryObjectStore target = new InMemoryObjectStore();
        BackupLocation failing = observeLocation(key -> {
            if (key.equals(dataKeys.get(4))) {
                throw new StoreUnavailableException("injected", null);
            }
        });
        assertThatThrownBy(() -> new BackupRestorer(failing, null).restoreBackup(target))
                .hasMessage("injected");

        List<String> readKeys = new CopyOnWriteArrayList<>();
        new BackupRestorer(observeLocation(readKeys::add), null).restoreBackup(target);
        assertThat(readKeys).contains(dataKeys.get(4)).doesNotContainAnyElementsOf(dataKeys.subList(0, 4));
        ObjectStore restored = ClusterStore.openExisting(target);
        StorageVerifier.Report report = new StorageVerifier(restored, createTableStorage(restored)).verifyCluster();
        assertThat(report.problems()).isEmpty();
        assertThat(report.objectCount()).isGreaterThan(dataKeys.size());
    }

    @Test
    void overtakenRestoreChangesNothingInTheNewCluster() throws IOException {
        writeBackup(source);
        InMemoryObjectStore target = new InMemoryObjectStore();
        BackupRestorer second = new BackupRestorer(location, null);
        Supplier<Catalog> finishOtherRestore = Suppliers.memoize(() -> {
            second.restoreBackup(target);
            Catalog catalog = new Catalog(ClusterStore.openExisting(target));
            catalog.updateAccessPolicy(policy -> policy.recordChange("later"));
            return catalog;
        });
        BackupRestorer first = new BackupRestorer(location, null);

        first.restoreBackup(target, UnaryOperator.identity(), policy -> {
            var _ = finishOtherRestore.get();
            return policy.recordChange("late");
        });
        assertThat(finishOtherRestore.get().readAccessPolicy())
                .isEqualTo(second.getManifest().policy().recordChange("later"));
    }

    @Test
    void restoresOneDatabase() throws IOException {
        var _ = owner.createCounters("other");
        writeBackup(source);
        assertThatThrownBy(() -> new BackupRestorer(location, null, Set.of("absent")))
                .hasMessageContainingAll("no database \"absent\"", "other");

        InMemoryObjectStore target = new InMemoryObjectStore();
        new BackupRestorer(location, null, Set.of("other")).restoreBackup(target);
        assertThat(new Catalog(ClusterStore.openExisting(target)).readTopology().getLiveDatabases())
                .extracting(DatabaseRecord::name)
                .containsExactly("other");
        assertThat(target.listAllObjects("")).noneMatch(object -> object.key().contains("/data/"));
    }

    private void addDataFiles() {
        for (int index = 0; index < 5; index++) {
            CounterTable table = owner.createCounters("other" + index);
            table.putCounter(index, index);
            table.compactTable();
        }
    }

    private static List<String> listDataKeys(BackupManifest manifest) {
        return manifest.listObjects().stream()
                .map(BackupManifest.Copy::key)
                .filter(key -> key.contains("/data/"))
                .toList();
    }

    private BackupLocation observeLocation(Consumer<String> readListener) {
        return Reflection.newProxy(BackupLocation.class, (_, method, arguments) -> {
            if (method.getName().equals("getFile")) {
                readListener.accept((String) arguments[0]);
            }
            return method.invoke(location, arguments);
        });
    }

    @Test
    void followsABackupThatIsDatedInTheFuture() throws IOException {
        String key = "backups/" + writeBackup(source).name() + ".json";
        bucket.putObject(
                "backups/29990101T000000.000Z.json",
                bucket.getObject(key).orElseThrow().content());

        String expectedName = writeBackup(source).name();
        assertThat(new BackupRestorer(location, null).getManifest().name()).isEqualTo(expectedName);
    }

    @Test
    void omitsADatabaseThatIsDroppedAfterItsSnapshot() throws IOException {
        catalog.updateAccessPolicy(
                policy -> policy.putAccessList("database/" + counters.database.getId(), PRIVATE_LIST));
        runAfterSnapshot(() -> {
            owner.service.dropDatabase(DATABASE);
            catalog.updateAccessPolicy(policy -> policy.removeAccessLists(_ -> true));
        });

        assertThat(writeBackup(source).databases()).isEmpty();
    }

    @Test
    void includesTheCommitThatPrecededTheRemovalOfGrantsFromThePolicy() throws IOException {
        String key = "database/" + counters.database.getId() + "/relation/7";
        catalog.updateAccessPolicy(policy -> policy.putAccessList(key, PRIVATE_LIST));
        AtomicLong migrationVersion = new AtomicLong();
        runAfterSnapshot(() -> {
            migrationVersion.set(counters.putCounter(2, 2));
            catalog.updateAccessPolicy(policy -> policy.removeAccessLists(key::equals));
        });

        assertThat(writeBackup(source).databases().getFirst().version()).isEqualTo(migrationVersion.get());
    }

    @Test
    void keepsRemovedGrantsIfThePolicyChangesAfterEachSnapshot() throws IOException {
        String prefix = "database/" + counters.database.getId() + "/relation/";
        AtomicInteger changeCount = new AtomicInteger();
        catalog.updateAccessPolicy(policy -> policy.putAccessList(prefix + 0, PRIVATE_LIST));
        source.injectAlways(Operation.LIST, "/counters/", request -> {
            String key = prefix + changeCount.incrementAndGet();
            catalog.updateAccessPolicy(_ -> AccessPolicy.EMPTY.putAccessList(key, PRIVATE_LIST));
            return request.get();
        });

        assertThat(writeBackup(source).policy().accessLists()).containsKey(prefix + (changeCount.get() - 1));
    }

    @Test
    void includesAPendingPolicyOnlyIfItsDatabaseHasCommittedIt() throws IOException {
        PendingPolicy pending = new PendingPolicy(
                "id", counters.database.getId(), null, AccessPolicy.EMPTY.putAccessList("group/etl", PRIVATE_LIST));
        catalog.updateAccessPolicy(policy -> policy.withPendingPolicy(pending));
        assertThat(writeBackup(source).policy()).isEqualTo(AccessPolicy.EMPTY);

        try (PinnedSnapshot pin = counters.database.acquireSnapshot(0, true)) {
            counters.database.commitTransaction(
                    Workspace.begin(pin.getState()).applySchemaChanges(List.of(pending.createDecision("id"))),
                    Workspace::rebase);
        }
        assertThat(writeBackup(source).policy()).isEqualTo(pending.policy());
    }

    @Test
    void holdsWholeQueryStringsThatCommitAfterEachSnapshot() throws IOException {
        catalog.putRole(new Role("admin", true, ScramVerifier.createFromPassword("secret")));
        AtomicInteger stringCount = new AtomicInteger();
        BackupManifest manifest;
        try (InProcessEngine engine = new InProcessEngine(owner)) {
            source.injectAlways(Operation.LIST, "/counters/", request -> {
                engine.executeString(
                        DATABASE,
                        "CREATE ROLE r%1$d; ALTER DATABASE %2$s SET history_retention = '%1$d h'; CREATE SCHEMA s%1$d"
                                .formatted(stringCount.incrementAndGet(), DATABASE));
                return request.get();
            });
            manifest = writeBackup(source);
        }
        int createdSchemaCount = countRestoredSchemas() - 1;
        assertThat(createdSchemaCount).isPositive();
        assertThat(manifest.policy().roles()).hasSize(1 + createdSchemaCount);
        assertThat(getRetentionHours(manifest)).isEqualTo(createdSchemaCount);
    }

    @Test
    void holdsADatabaseThatIsReplacedAfterEachSnapshot() throws IOException {
        AtomicInteger replacementCount = new AtomicInteger();
        owner.createCounters("sales0").putCounter(1, 1);
        source.injectAlways(Operation.LIST, openLog(counters).getCounterPrefix(), request -> {
            int index = replacementCount.incrementAndGet();
            String key =
                    "database/" + owner.createCounters("sales" + index).database.getId();
            owner.service.dropDatabase("sales" + (index - 1));
            catalog.updateAccessPolicy(_ -> AccessPolicy.EMPTY.putAccessList(key, PRIVATE_LIST));
            return request.get();
        });
        BackupManifest manifest = writeBackup(source);
        assertThat(manifest.databases())
                .filteredOn(database -> database.name().startsWith("sales"))
                .singleElement()
                .satisfies(database ->
                        assertThat(manifest.policy().accessLists()).containsOnlyKeys("database/" + database.id()));
        ObjectStore restored = restoreNewestBackup();
        assertThat(new StorageVerifier(restored, createTableStorage(restored))
                        .verifyCluster()
                        .problems())
                .isEmpty();
    }

    @Test
    void holdsEachCommitThatPrecedesOneOfItsRoleChanges() throws IOException {
        source.injectAlways(Operation.LIST, "/counters/", request -> {
            String key = "group/" + counters.putCounter(2, 2);
            catalog.updateAccessPolicy(_ -> AccessPolicy.EMPTY.putAccessList(key, PRIVATE_LIST));
            return request.get();
        });

        BackupManifest manifest = writeBackup(source);
        assertThat(manifest.policy().accessLists())
                .containsOnlyKeys("group/" + manifest.databases().getFirst().version());
    }

    @Test
    void holdsTheSettingOfAQueryStringThatCommitsAfterTheRootIsRead() throws IOException {
        catalog.putRole(new Role("admin", true, ScramVerifier.createFromPassword("secret")));
        try (InProcessEngine engine = new InProcessEngine(owner)) {
            engine.executeString(DATABASE, "ALTER DATABASE %s SET history_retention = '1 h'".formatted(DATABASE));
            source.injectOnce(Operation.READ, "/root", request -> {
                Object root = request.get();
                engine.executeString(
                        DATABASE,
                        "ALTER DATABASE %s SET history_retention = '2 h'; CREATE SCHEMA s".formatted(DATABASE));
                return root;
            });
            assertThat(getRetentionHours(writeBackup(source))).isEqualTo(2);
        }
        assertThat(countRestoredSchemas()).isEqualTo(2);
    }

    private static long getRetentionHours(BackupManifest manifest) {
        return Objects.requireNonNull(manifest.databases().getFirst().root().history())
                .getDuration()
                .toHours();
    }

    private int countRestoredSchemas() throws IOException {
        ObjectStore restored = restoreNewestBackup();
        return StorageVerifier.replayWholeLog(
                        new ManifestLog(restored, counters.database.getId()), createTableStorage(restored))
                .state()
                .getCatalog()
                .getSchemaNames()
                .size();
    }

    @Test
    void refusesTheLocationOfTheOriginalCluster() throws IOException {
        writeBackup(source);
        ObjectStore restored = restoreNewestBackup();
        List<ObjectStore.ObjectSummary> expectedObjects = bucket.listAllObjects("");

        assertThatThrownBy(() -> writeBackup(restored)).hasMessageContaining("another cluster");
        assertThat(bucket.listAllObjects("")).isEqualTo(expectedObjects);
    }

    @Test
    void failsIfALogEntryIsMissing() {
        owner.store.injectAlways(Operation.WRITE, "/checkpoints/", FaultyStore.LOSE_REQUEST);
        long version = counters.putCounter(2, 2);
        counters.putCounter(3, 3);
        store.deleteObject(openLog(counters).getEntryKey(version));

        assertThatThrownBy(() -> writeBackup(source)).hasMessageContaining("is missing");
    }

    @Test
    void failsAndIsNotVerifiedIfTheRootOfATrimmedLogIsMissing() {
        trimLog(owner, counters, counters.putCounter(2, 2));
        owner.stopNode();
        ManifestLog log = openLog(counters);
        store.listAllObjects(log.getEntryPrefix(), log.getEntryKey(1))
                .forEach(entry -> store.deleteObject(entry.key()));
        store.deleteObject(log.getDatabasePrefix() + "root");

        assertThat(verifyStorage().problems()).singleElement().asString().contains("is missing");
        assertThatThrownBy(() -> writeBackup(source)).hasMessageContaining("is missing");
    }

    @Test
    void failsAndIsNotVerifiedIfADigitOfACounterHasChanged() {
        assertThat(counters.database.takeCounterNumber(5)).isZero();
        String key = openLog(counters).getCounterPrefix() + 5;
        String content = store.getObject(key).orElseThrow().content().toStringUtf8();
        store.putObject(key, ByteString.copyFromUtf8(content.replace("\"limit\":32", "\"limit\":12")));

        assertThat(verifyStorage().problems()).singleElement().asString().contains(key);
        assertThatThrownBy(() -> writeBackup(source)).hasMessageContaining(key);
    }

    @Test
    void holdsNoVersionBeforeItsSnapshot() throws IOException {
        owner.store.injectAlways(Operation.WRITE, "/checkpoints/", FaultyStore.LOSE_REQUEST);
        counters.putCounter(1, 2);
        long version = counters.putCounter(1, 3);

        assertThat(writeBackup(source).listObjects())
                .noneMatch(object -> object.key().contains("/manifests/"));
        ObjectStore restored = restoreNewestBackup();
        ManifestLog log = new ManifestLog(restored, counters.database.getId());
        assertThat(log.readRoot().floorVersion()).isEqualTo(version);
        assertThat(StorageVerifier.replayWholeLog(log, createTableStorage(restored))
                        .getVersion())
                .isEqualTo(version);
    }

    @Test
    void ignoresTheDirectoryMarkersOfS3Tools() throws IOException {
        store.putObject(openLog(counters).getCounterPrefix(), ByteString.EMPTY);

        assertThat(verifyStorage().problems()).isEmpty();
        assertThat(writeBackup(source).databases()).hasSize(1);
    }

    @Test
    void givesTheManifestTheFormatVersionOfTheCluster() throws IOException {
        String key = "backups/" + writeBackup(source).name() + ".json";

        assertThat(bucket.getObject(key).orElseThrow().content().toStringUtf8())
                .startsWith("{\"formatVersion\":" + ClusterFormat.LATEST_VERSION + ",");
    }

    @Test
    void refusesALocationWithABackupOfALaterRelease() {
        bucket.putObject("backups/20300101T000000.000Z.json", ByteString.copyFromUtf8("{\"formatVersion\":999}"));

        assertThatThrownBy(() -> writeBackup(source)).hasMessageContaining("install a newer release");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "100, false", "100, true"})
    void holdsNoRowAboveASequenceThatIsLoweredAfterASnapshot(int resetCount, boolean changesPolicy) throws IOException {
        Generator generator = createSequence();
        Generators generators = counters.database.getGenerators();
        NavigableMap<Long, Long> valuesByVersion = new ConcurrentSkipListMap<>();
        Runnable lowerValue = () -> {
            long value = 1_000_000 - 1000L * valuesByVersion.size();
            valuesByVersion.put(counters.putCounter(1, value), value);
            generators.setState(generator, new Generator.State(value, true));
        };
        lowerValue.run();
        source.injectAlways(Operation.LIST, "/counters/", request -> {
            if (valuesByVersion.size() <= resetCount) {
                lowerValue.run();
            }
            if (changesPolicy) {
                catalog.updateAccessPolicy(
                        policy -> policy.putAccessList("group/" + valuesByVersion.size(), PRIVATE_LIST));
            }
            return request.get();
        });

        long version = writeBackup(source).databases().getFirst().version();

        String key = openLog(counters).getCounterPrefix() + generator.counterId();
        store.putObject(key, restoreNewestBackup().getObject(key).orElseThrow().content());
        assertThat(generators.readState(generator).lastValue())
                .isGreaterThanOrEqualTo(Objects.requireNonNull(valuesByVersion.floorEntry(version))
                        .getValue());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsNoRowAboveASequenceThatIsRaisedAndLoweredInEachPass(boolean changesPolicy) throws Exception {
        Generator generator = createSequence();
        Generators generators = counters.database.getGenerators();
        NavigableMap<Long, Long> valuesByVersion = new ConcurrentSkipListMap<>(Map.of(0L, 1L));
        AtomicInteger readCount = new AtomicInteger();
        long version;
        try (ExecutorService job = Executors.newSingleThreadExecutor()) {
            AtomicReference<Future<?>> lastStep = new AtomicReference<>(CompletableFuture.completedFuture(true));
            // The backup continues if a step waits for it.
            Consumer<Runnable> runStep = step -> {
                if (lastStep.get().isDone()) {
                    CountDownLatch end = new CountDownLatch(1);
                    lastStep.set(job.submit(() -> {
                        step.run();
                        end.countDown();
                    }));
                    var _ = Uninterruptibles.awaitUninterruptibly(end, Duration.ofMillis(500));
                }
            };
            // Each read of the counters sees the low value, and each read of the log a row with the high one.
            source.injectAlways(Operation.LIST, "/counters/", request -> {
                runStep.accept(() -> {
                    if (changesPolicy) {
                        catalog.updateAccessPolicy(
                                policy -> policy.putAccessList("group/" + readCount.incrementAndGet(), PRIVATE_LIST));
                    }
                    valuesByVersion.put(counters.putCounter(1, 1), 1L);
                    generators.setState(generator, new Generator.State(1, true));
                });
                return request.get();
            });
            source.injectAlways(Operation.LIST, openLog(counters).getCounterBoundPrefix(), request -> {
                runStep.accept(() -> {
                    generators.setState(generator, new Generator.State(1000, true));
                    valuesByVersion.put(counters.putCounter(1, 1000), 1000L);
                });
                return request.get();
            });
            version = writeBackup(source).databases().getFirst().version();
        }

        String key = openLog(counters).getCounterPrefix() + generator.counterId();
        store.putObject(key, restoreNewestBackup().getObject(key).orElseThrow().content());
        assertThat(generators.readState(generator).lastValue())
                .isGreaterThanOrEqualTo(Objects.requireNonNull(valuesByVersion.floorEntry(version))
                        .getValue());
    }

    private Generator createSequence() {
        catalog.putRole(new Role("admin", true, ScramVerifier.createFromPassword("secret")));
        try (InProcessEngine engine = new InProcessEngine(owner)) {
            engine.executeString(DATABASE, "CREATE SEQUENCE ids");
        }
        try (PinnedSnapshot snapshot = counters.database.acquireSnapshot(0, true)) {
            return Iterables.getOnlyElement(
                            Iterables.filter(snapshot.getState().getCatalog().getRelations(), SequenceDefinition.class))
                    .createGenerator();
        }
    }

    @Test
    @Tag("slow")
    void finishesIfEachFileIsCollectedBeforeItsFirstRead() throws IOException {
        GarbageCollector collector = new GarbageCollector(owner.service, Duration.ZERO);
        String dataPrefix = openLog(counters).getDataPrefix();
        Runnable replaceFiles = () -> {
            List<String> earlierKeys = listKeys(dataPrefix);
            counters.putCounter(1, 2);
            counters.compactTable();
            // These files are newer than the backup's snapshot, so no pin of it keeps them.
            Set<String> newKeys =
                    Set.copyOf(Sets.difference(Set.copyOf(listKeys(dataPrefix)), Set.copyOf(earlierKeys)));
            counters.putCounter(1, 3);
            counters.compactTable();
            waitUntil(() -> {
                collector.collectGarbage();
                return Collections.disjoint(listKeys(dataPrefix), newKeys);
            });
        };
        source.injectAlways(Operation.READ, dataPrefix, request -> {
            synchronized (replaceFiles) {
                replaceFiles.run();
            }
            return request.get();
        });

        BackupManifest manifest = writeBackup(source);

        ObjectStore restored = restoreNewestBackup();
        assertThat(new StorageVerifier(restored, createTableStorage(restored))
                        .verifyCluster()
                        .problems())
                .isEmpty();
        assertThat(bucket.listAllObjects("logs/"))
                .filteredOn(object -> object.key().endsWith(".manifest"))
                .hasSize(1);
        List<String> copiedKeys = Lists.transform(manifest.listObjects(), BackupManifest.Copy::key);
        waitUntil(() -> {
            collector.collectGarbage();
            return Collections.disjoint(listKeys(dataPrefix), copiedKeys);
        });
    }

    private void runAfterSnapshot(Runnable action) {
        source.injectOnce(Operation.LIST, "/counters/", request -> {
            action.run();
            return request.get();
        });
    }

    @CanIgnoreReturnValue
    private BackupManifest writeBackup(ObjectStore clusterStore) throws IOException {
        return new BackupWriter(clusterStore, createTableStorage(clusterStore), location).writeBackup();
    }

    private ObjectStore restoreNewestBackup() throws IOException {
        InMemoryObjectStore target = new InMemoryObjectStore();
        new BackupRestorer(location, null).restoreBackup(target);
        return ClusterStore.openExisting(target);
    }
}
