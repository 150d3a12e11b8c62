package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static io.wharf.table.TestDatabase.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.wharf.common.FormatFeature;
import io.wharf.common.SqlState;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.proto.Fold;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.ChangeCheck;
import io.wharf.table.state.CommitPreview;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableDifference;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.write.Changes;
import io.wharf.table.write.CommitEncoder;
import io.wharf.table.write.FoldWriter;
import io.wharf.table.write.KeyChanges;
import io.wharf.table.write.StatementChanges;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.TableWriter.RepeatedKeyPolicy;
import io.wharf.table.write.Workspace;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Random interleaved transactions, rewrites, folds, clones and checkpoints, compared after each step with a map from key to value. Every
 * written value is unique, so the value identifies the row version.
 */
final class ModelSimulation {
    private static final int KEY_COUNT = 400;
    private static final int SPILL_INTERVAL = 13;

    /** A way to spell the model's key numbers as SQL values. */
    record KeyShape(List<SqlType> types, LongFunction<List<Object>> createKey) {}

    /**
     * @param newKeys those that the transaction has inserted and its base lacks, also if it has deleted them again
     * @param discardedKeys those whose changes a catch-up has discarded. The workspace may still require their absence
     */
    private record Transaction(
            Workspace workspace,
            Map<Long, Long> baseRows,
            Map<Long, Long> rows,
            Set<Long> newKeys,
            Set<Long> discardedKeys) {
        Transaction(Workspace workspace, Map<Long, Long> baseRows, Map<Long, Long> rows) {
            this(workspace, baseRows, rows, Set.of(), Set.of());
        }

        Set<Long> findWrittenKeys() {
            return findDifferingKeys(baseRows, rows);
        }
    }

    /** Its previous result is for another step of the same transaction, or for any other transaction. */
    private final CommitEncoder sharedEncoder = new CommitEncoder();

    private final TestDatabase database;
    private final KeyShape shape;
    private final Random random;
    private final TableDefinition table;
    private final List<Transaction> transactions = new ArrayList<>();
    private final List<TransactionChanges> rewrites = new ArrayList<>();
    private final List<TransactionChanges> folds = new ArrayList<>();
    private Map<Long, Long> committedRows = Map.of();
    private DatabaseState follower;
    private Checkpoint checkpoint;
    private long nextValue;
    private int stepCount;
    private int storedSetStepCount;
    private DatabaseState earlier;
    private Map<Long, Long> earlierRows = Map.of();

    ModelSimulation(TestDatabase database, KeyShape shape, long seed) {
        this.database = database;
        this.shape = shape;
        random = new Random(seed);
        table = TestDatabase.defineTable(TABLE_ID, "model", shape.types);
        database.createTable(table);
        checkpoint = Checkpoint.write(database.head, null);
        restartFollower();
        earlier = database.head;
    }

    /** Returns the number of steps after which the table had stored sets. */
    int getStoredSetStepCount() {
        return storedSetStepCount;
    }

    void runStep() {
        if (random.nextInt(4) == 0) {
            prepareFold();
        }
        if (random.nextInt(4) == 0) {
            commitMaintenance(folds);
        }
        if (random.nextInt(20) == 0) {
            checkClone();
        }
        if (random.nextInt(4) == 0) {
            raceWithDelete();
        }
        if (random.nextInt(4) == 0) {
            checkDifference();
        }
        storedSetStepCount += database.head.getTableState(TABLE_ID).getTree().hasStoredSets() ? 1 : 0;
        int action = random.nextInt(100);
        if (action < 25) {
            commitTransaction(runStatement(beginTransaction()));
        } else if (action < 33 || (action < 78 && transactions.isEmpty())) {
            transactions.add(runStatement(beginTransaction()));
        } else if (action < 78) {
            continueTransaction(transactions.remove(random.nextInt(transactions.size())));
        } else if (action < 84) {
            publishChanges(Changes.createSealTail(TABLE_ID));
        } else if (action < 91) {
            prepareRewrite();
        } else if (action < 98) {
            commitMaintenance(rewrites);
        } else {
            writeCheckpoint();
        }

        if (++stepCount % SPILL_INTERVAL == 0) {
            follower = follower.spillTails(0);
        }
        assertContent(database.head, committedRows);
        assertThat(database.scanTable(follower)).isEqualTo(database.scanTable(database.head));
    }

    private void writeCheckpoint() {
        checkpoint = Checkpoint.write(random.nextBoolean() ? follower : database.head, checkpoint);
        restartFollower();
        if (random.nextBoolean()) {
            // A takeover.
            database.head = follower;
        }
    }

    /** Commits a delete after a few other events. It inserts no key and has few conflicts, so no other rule hides a missing one. */
    private void raceWithDelete() {
        long key = random.nextInt(KEY_COUNT);
        Transaction transaction = stageDelete(key);
        for (int count = random.nextInt(4); count > 0; count--) {
            switch (random.nextInt(6)) {
                case 0, 1 -> commitTransaction(stageDelete(random.nextBoolean() ? key : random.nextInt(KEY_COUNT)));
                case 2, 3 -> {
                    prepareFold();
                    commitMaintenance(folds);
                }
                case 4 -> {
                    prepareRewrite();
                    commitMaintenance(rewrites);
                }
                default -> writeCheckpoint();
            }
        }
        commitTransaction(transaction);
    }

    /** Deletes {@code key}, and sometimes enough other keys for an upload. */
    private Transaction stageDelete(long key) {
        List<Long> keys = LongStream.concat(
                        LongStream.of(key), random.longs(random.nextInt(3) == 0 ? 8 : 0, 0, KEY_COUNT))
                .boxed()
                .toList();
        Workspace workspace = database.beginTransaction();
        long[] addresses = workspace.getSnapshot().getTable(TABLE_ID).findKeys(createKeys(keys));
        Map<Long, Long> rows = new HashMap<>(committedRows);
        keys.forEach(rows::remove);
        try (TableWriter writer = workspace.openWriter(TABLE_ID, RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            writer.deleteRows(addresses, addresses.length);
            return new Transaction(writer.finish(), committedRows, rows);
        }
    }

    private void restartFollower() {
        follower = Checkpoint.readState(database.storage, TestDatabase.PREFIX, checkpoint.getRoot());
        if (random.nextBoolean()) {
            checkpoint = Checkpoint.fromRoot(checkpoint.getRoot());
        }
        assertContent(follower, committedRows);
        assertThat(follower.listObjects()).containsExactlyInAnyOrderElementsOf(database.head.listObjects());
    }

    private Transaction beginTransaction() {
        return new Transaction(
                Workspace.begin(random.nextBoolean() ? database.head : follower), committedRows, committedRows);
    }

    private void continueTransaction(Transaction transaction) {
        if (findConflicts(transaction).isEmpty()
                && transaction.discardedKeys.stream()
                        .anyMatch(key -> committedRows.containsKey(key)
                                && !transaction.baseRows.containsKey(key)
                                && !transaction.rows.containsKey(key))) {
            // A conflict on such a key is allowed but not required.
            transactions.add(discardConflicts(transaction));
            return;
        }
        assertThat(transaction.workspace.toChanges(sharedEncoder)).isEqualTo(transaction.workspace.toChanges());
        switch (random.nextInt(7)) {
            case 0, 1 -> transactions.add(runStatement(transaction));
            case 2 -> {
                // A rollback to a savepoint: the later statement must not see the discarded one.
                runStatement(transaction);
                transactions.add(runStatement(transaction));
            }
            case 3 -> {
                if (findConflicts(transaction).isEmpty()) {
                    transactions.add(moveToHead(transaction, transaction.workspace.rebase(database.head), Set.of()));
                } else {
                    assertFails(SqlState.SERIALIZATION_FAILURE, () -> transaction.workspace.rebase(database.head));
                }
            }
            case 4, 5 -> transactions.add(discardConflicts(transaction));
            default -> commitTransaction(transaction);
        }
    }

    private Transaction runStatement(Transaction transaction) {
        int keyCount = 1 + random.nextInt(random.nextInt(4) == 0 ? 160 : 12);
        long startKey = random.nextInt(KEY_COUNT);
        boolean consecutive = random.nextBoolean();
        List<Long> keys = LongStream.range(0, keyCount)
                .map(index -> consecutive ? (startKey + index) % KEY_COUNT : random.nextInt(KEY_COUNT))
                .boxed()
                .toList();
        int kind = random.nextInt(10);
        Map<Long, Long> rows = new HashMap<>(transaction.rows);
        try (TableWriter writer = transaction.workspace.openWriter(
                TABLE_ID, kind == 0 ? RepeatedKeyPolicy.SKIP : RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            if (kind >= 2) {
                long[] addresses =
                        transaction.workspace.getSnapshot().getTable(TABLE_ID).findKeys(createKeys(keys));
                writer.deleteRows(addresses, addresses.length);
                keys.forEach(rows::remove);
            }
            List<Long> insertedKeys = kind < 2
                    ? keys
                    : keys.stream()
                            .distinct()
                            .filter(_ -> kind > 4 || (kind == 4 && random.nextBoolean()))
                            .toList();
            if (appendRows(writer, insertedKeys, rows, kind == 0) && kind != 0) {
                assertFails(SqlState.UNIQUE_VIOLATION, writer::finish);
                return transaction;
            }
            Workspace written = writer.finish();
            database.head.prefetchDeletes(written.toChanges());
            assertContent(written.getSnapshot(), rows);
            assertContent(transaction.workspace.getSnapshot(), transaction.rows);
            return new Transaction(
                    written,
                    transaction.baseRows,
                    rows,
                    Sets.union(transaction.newKeys, Sets.difference(rows.keySet(), transaction.baseRows.keySet()))
                            .immutableCopy(),
                    transaction.discardedKeys);
        }
    }

    /** Appends in several batches, and returns whether a key was present already. */
    private boolean appendRows(TableWriter writer, List<Long> keys, Map<Long, Long> rows, boolean skipsPresentKeys) {
        boolean anyPresent = false;
        for (List<Long> batchKeys : Lists.partition(keys, 25)) {
            List<List<Object>> batch = new ArrayList<>();
            BitSet present = new BitSet();
            for (long key : batchKeys) {
                present.set(batch.size(), rows.putIfAbsent(key, ++nextValue) != null);
                batch.add(createRow(key, nextValue));
            }
            assertThat(writer.appendRows(RowBatch.of(table.getColumnTypes(), batch)))
                    .isEqualTo(skipsPresentKeys ? present : new BitSet());
            anyPresent |= !present.isEmpty();
        }
        return anyPresent;
    }

    private Set<Long> findConflicts(Transaction transaction) {
        Set<Long> conflicts = transaction.findWrittenKeys();
        conflicts.addAll(transaction.newKeys);
        conflicts.retainAll(findDifferingKeys(transaction.baseRows, committedRows));
        return conflicts;
    }

    private Transaction discardConflicts(Transaction transaction) {
        Set<Long> changedKeys = findDifferingKeys(transaction.baseRows, committedRows);
        StatementChanges changes =
                new StatementChanges(Workspace.begin(transaction.workspace.getBase()), transaction.workspace, TABLE_ID);
        assertSameKeys(
                changes.findChangedKeys(database.beginTransaction(), true).listAllKeys(), changedKeys);
        KeyChanges unread = changes.findChangedKeys(database.beginTransaction(), false);
        assertSameKeys(unread.contendedKeys(), Sets.intersection(changedKeys, transaction.findWrittenKeys()));
        assertSameKeys(
                unread.otherKeys(),
                Sets.difference(Sets.intersection(changedKeys, committedRows.keySet()), transaction.findWrittenKeys()));
        Set<Long> discardedKeys = new HashSet<>(random.nextBoolean() ? changedKeys : findConflicts(transaction));
        random.longs(5, 0, KEY_COUNT).forEach(discardedKeys::add);
        assertThat(changes.findWrittenKeys(createKeys(discardedKeys)).cardinality())
                .isEqualTo(transaction.findWrittenKeys().stream()
                        .filter(discardedKeys::contains)
                        .count());
        return moveToHead(
                transaction, changes.moveOnto(database.beginTransaction(), createKeys(discardedKeys)), discardedKeys);
    }

    private Transaction moveToHead(Transaction transaction, Workspace rebased, Set<Long> discardedKeys) {
        Map<Long, Long> rows = applyToCommittedRows(transaction, discardedKeys);
        assertContent(rebased.getSnapshot(), rows);
        return new Transaction(
                rebased,
                committedRows,
                rows,
                Sets.difference(transaction.newKeys, discardedKeys).immutableCopy(),
                Sets.union(
                                transaction.discardedKeys,
                                Sets.intersection(
                                        Sets.union(transaction.newKeys, transaction.findWrittenKeys()), discardedKeys))
                        .immutableCopy());
    }

    private Map<Long, Long> applyToCommittedRows(Transaction transaction, Set<Long> discardedKeys) {
        Map<Long, Long> rows = new HashMap<>(committedRows);
        transaction.findWrittenKeys().stream()
                .filter(key -> !discardedKeys.contains(key))
                .forEach(key -> rows.compute(key, (_, _) -> transaction.rows.get(key)));
        return rows;
    }

    private void commitTransaction(Transaction transaction) {
        checkPreview(transaction);
        database.evictStoredSets();
        if (random.nextBoolean()) {
            database.head.prefetchDeletes(transaction.workspace.toChanges());
        }

        if (!findConflicts(transaction).isEmpty()) {
            assertFails(SqlState.SERIALIZATION_FAILURE, () -> database.commitWorkspace(transaction.workspace));
            return;
        }
        DatabaseState previousHead = database.head;
        TransactionChanges changes = database.commitWorkspace(transaction.workspace);
        if (!database.storage.getClusterFormat().allowsFeature(FormatFeature.DELETE_RUNS)) {
            assertThat(changes.getFormatVersion()).isLessThan(FormatVersions.LATEST_TRANSACTION_CHANGES);
        }
        Map<Long, Long> rows = applyToCommittedRows(transaction, Set.of());
        if (random.nextInt(8) == 0) {
            // A fenced owner discards a state that never became durable.
            assertContent(database.head, rows);
            database.head = previousHead;
        } else {
            assertContent(previousHead, committedRows);
            committedRows = rows;
            database.evictStoredSets();
            follower = follower.applyChanges(changes);
        }
    }

    /** A preview may omit deletes, but its masks must be consistent. */
    private void checkPreview(Transaction transaction) {
        DatabaseSnapshot preview =
                CommitPreview.applyFiles(database.head, Changes.createAnnouncement(transaction.workspace.toChanges()));
        if (random.nextInt(4) == 0) {
            assertThat(countLiveRows(preview))
                    .isEqualTo(database.scanTable(preview).size());
        }
    }

    private static long countLiveRows(DatabaseSnapshot snapshot) {
        return snapshot.getTable(TABLE_ID).getSegments().stream()
                .mapToLong(segment ->
                        segment.data().getRowCount() - segment.deletions().getDeletedCount())
                .sum();
    }

    private void prepareRewrite() {
        RowIdSpace space = RowIdSpace.COMMITTED.get(random.nextInt(RowIdSpace.COMMITTED.size()));
        List<Segment> segments = follower.getTable(TABLE_ID).getSegments().stream()
                .filter(segment -> RowIdSpace.findSpace(segment) == space)
                .filter(segment -> !(segment.data() instanceof MemoryRows rows) || rows.isSealed())
                .toList();
        if (!segments.isEmpty()) {
            int startIndex = random.nextInt(segments.size());
            rewrites.add(Changes.rewriteSegments(
                    follower, TABLE_ID, segments.subList(startIndex, random.nextInt(startIndex, segments.size()) + 1)));
        }
    }

    private void prepareFold() {
        List<TableSegment> files = follower.getTableState(TABLE_ID).getTree().listSegments().stream()
                .filter(segment -> segment.getRows() instanceof StoredFile && random.nextInt(3) == 0)
                .toList();
        if (!files.isEmpty() && database.storage.getClusterFormat().allowsFeature(FormatFeature.DELETE_RUNS)) {
            folds.add(FoldWriter.writeFold(follower, TABLE_ID, files));
        }
    }

    /** Commits one of {@code prepared}, which may be many steps old, and then submits it again as after a lost reply. */
    private void commitMaintenance(List<TransactionChanges> prepared) {
        if (prepared.isEmpty()) {
            return;
        }
        TransactionChanges changes = prepared.remove(random.nextInt(prepared.size()));
        database.evictStoredSets();
        ChangeCheck check = database.head.checkChanges(changes);
        if (check instanceof ChangeCheck.Revalidate) {
            prepared.add(Changes.rebaseRewrites(follower, changes));
            assertThat(database.head.checkChanges(prepared.getLast())).isInstanceOf(ChangeCheck.Valid.class);
        } else if (check instanceof ChangeCheck.Valid) {
            publishChanges(changes);
            boolean isIdempotent = changes.getFoldsCount() > 0
                    && changes.getFolds(0).getFilesList().stream().noneMatch(Fold.File::hasLayer);
            assertThat(database.head.checkChanges(changes))
                    .isInstanceOf(isIdempotent ? ChangeCheck.Valid.class : ChangeCheck.Conflict.class);
        }
    }

    private void publishChanges(TransactionChanges changes) {
        database.evictStoredSets();
        database.commitChanges(changes);
        follower = follower.applyChanges(changes);
    }

    /** Replaces the rows of a transaction's table by a clone of themselves, and discards the result. */
    private void checkClone() {
        Transaction source = runStatement(beginTransaction());
        Workspace clone = source.workspace
                .applySchemaChanges(List.of(new SchemaChange.TruncateTable(TABLE_ID)))
                .cloneRows(TABLE_ID, source.workspace, TABLE_ID);
        TransactionChanges changes = clone.toChanges();
        database.evictStoredSets();
        DatabaseState cloned = database.head.applyChanges(changes);
        assertContent(cloned, source.rows);
        assertThat(Changes.listObjects(changes)).containsAll(cloned.listObjects());
    }

    private void checkDifference() {
        if (TableDifference.containsLineage(database.head, earlier.getTable(TABLE_ID))) {
            TableDifference difference =
                    TableDifference.findDifference(earlier.getTable(TABLE_ID), database.head.getTable(TABLE_ID));
            assertThat(readValues(database.head, difference.added()))
                    .isEqualTo(Sets.difference(Set.copyOf(committedRows.values()), Set.copyOf(earlierRows.values())));
            assertThat(readValues(earlier, difference.removed()))
                    .isEqualTo(Sets.difference(Set.copyOf(earlierRows.values()), Set.copyOf(committedRows.values())));
        }
        earlier = database.head;
        earlierRows = committedRows;
    }

    private Set<Object> readValues(DatabaseState state, List<TableDifference.SegmentPositions> segments) {
        Map<Long, List<Object>> rows = database.scanTable(state);
        return segments.stream()
                .flatMap(segment -> segment.positions()
                        .intStream()
                        .mapToObj(position -> Objects.requireNonNull(
                                        rows.get(segment.segment().data().getFirstRowId() + position))
                                .getLast()))
                .collect(Collectors.toSet());
    }

    /** Checks a full scan, and a lookup of every key. */
    private void assertContent(DatabaseSnapshot snapshot, Map<Long, Long> expectedRows) {
        Map<Long, List<Object>> scanned = database.scanTable(snapshot);
        assertThat(scanned).hasSameSizeAs(expectedRows);
        assertThat(countLiveRows(snapshot)).isEqualTo(expectedRows.size());
        SegmentTree tree = ((TableState) snapshot.getTable(TABLE_ID)).getTree();
        assertThat(describeTotals(tree)).isEqualTo(describeTotals(SegmentTree.createTree(tree.listSegments())));
        long[] addresses = snapshot.getTable(TABLE_ID)
                .findKeys(createKeys(LongStream.range(0, KEY_COUNT).boxed().toList()));
        for (int key = 0; key < KEY_COUNT; key++) {
            Long value = expectedRows.get((long) key);
            if (value == null
                    ? addresses[key] != TableSnapshot.ABSENT
                    : !createRow(key, value).equals(scanned.get(addresses[key]))) {
                throw new AssertionError("key %d: expected value %s, found row %s at address %d"
                        .formatted(key, value, scanned.get(addresses[key]), addresses[key]));
            }
        }
    }

    private static List<Object> describeTotals(SegmentTree tree) {
        return List.of(
                tree.getRowCount(),
                tree.getLiveRowCount(),
                tree.getFoldableBytes(),
                tree.getMetadataBytes(),
                tree.hasStoredSets(),
                tree.listFoldableFiles(0, 1, Integer.MAX_VALUE),
                tree.listLayeredFiles(1, Integer.MAX_VALUE));
    }

    private void assertSameKeys(RowBatch actualKeys, Set<Long> expectedKeys) {
        assertThat(actualKeys.rowCount()).isEqualTo(expectedKeys.size());
        assertThat(IntStream.range(0, actualKeys.rowCount())
                        .mapToObj(actualKeys::getRow)
                        .collect(Collectors.toSet()))
                .isEqualTo(expectedKeys.stream().map(shape.createKey::apply).collect(Collectors.toSet()));
    }

    private RowBatch createKeys(Collection<Long> keys) {
        return RowBatch.of(
                shape.types, keys.stream().map(shape.createKey::apply).toList());
    }

    private List<Object> createRow(long key, long value) {
        List<Object> row = new ArrayList<>(shape.createKey.apply(key));
        row.add(value);
        return row;
    }

    private static Set<Long> findDifferingKeys(Map<Long, Long> left, Map<Long, Long> right) {
        return LongStream.range(0, KEY_COUNT)
                .boxed()
                .filter(key -> !Objects.equals(left.get(key), right.get(key)))
                .collect(Collectors.toCollection(HashSet::new));
    }
}
