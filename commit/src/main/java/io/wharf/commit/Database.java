package io.wharf.commit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.commit.log.HistoryReader;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.TransactionId;
import io.wharf.commit.proto.OwnerRequest;
import io.wharf.commit.proto.OwnerResponse;
import io.wharf.commit.proto.OwnerResponse.Status;
import io.wharf.commit.proto.ResolutionResponse;
import io.wharf.commit.proto.RevokedUploads;
import io.wharf.commit.replica.Replica;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** One database as a compute node uses it. Thread-safe. Errors are {@link WharfException}s; after DROP, 57P04. */
public final class Database {
    private final DatabaseRecord record;
    private final NodeServices node;
    private final String databasePrefix;
    private final Counters counters;
    private final Generators generators;
    private final OwnerClient ownerClient;
    private final OutcomeResolver resolver;
    private final OutcomeArchive archive;
    private final DatabaseHistory history;
    private final PositionStates positionStates;
    private final AtomicLong lastClientVersion = new AtomicLong();
    private final Function<DatabaseRecord, Database> databaseLookup;

    Database(DatabaseRecord record, NodeServices node, Function<DatabaseRecord, Database> databaseLookup) {
        this.databaseLookup = databaseLookup;
        this.record = record;
        this.node = node;
        ManifestLog log = new ManifestLog(node.environment().store(), record.id());
        this.databasePrefix = log.getDatabasePrefix();
        this.counters = new Counters(log);
        this.generators = new Generators(record.id(), counters, node);
        this.ownerClient = new OwnerClient(record, node);
        this.resolver = new OutcomeResolver(ownerClient, node);
        this.archive = new OutcomeArchive(record.id(), ownerClient, resolver, node);
        this.history = new DatabaseHistory(this, node.environment());
        this.positionStates = new PositionStates(
                this, log, new HistoryReader(log, node.environment().tableStorage()));
    }

    public PositionStates getPositionStates() {
        return positionStates;
    }

    public DatabaseHistory getHistory() {
        return history;
    }

    public Generators getGenerators() {
        return generators;
    }

    public String getId() {
        return record.id();
    }

    public String getName() {
        return record.name();
    }

    /** Lets the followers prefetch the uploads of a running statement, if they are under this database's prefix. */
    void announceUploads(String uploadPrefix, TransactionChanges announcement) {
        if (uploadPrefix.equals(databasePrefix)) {
            ownerClient.sendNotification(
                    FileAnnouncer.createRequest(announcement, node.getOptions().announcementTimeout()));
        }
    }

    /**
     * Pins the newest state that this node has. It is at least {@code minVersion} and at most 3 s behind the log; this
     * normally costs no storage request. It needs no owner, and throws 57P03 if storage is unavailable.
     *
     * @param confirmHead whether the state must include every commit that was acknowledged before this call
     */
    public PinnedSnapshot acquireSnapshot(long minVersion, boolean confirmHead) {
        node.membership().checkNotReplaced();
        Replica replica = openReplica();
        node.replicas().republishPinsAfterRejoin();
        if (confirmHead) {
            replica.confirmHead();
        } else {
            replica.boundStaleness();
        }
        node.subscriptions().ensureSubscribed(replica);
        replica.awaitVersion(minVersion);
        if (replica.getHead().isDropped()) {
            throw ownerClient.createDropped();
        }
        if (replica.getHead().getVersion() < minVersion) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "the log of database \"%s\" ends before version %d".formatted(record.name(), minVersion));
        }
        PinnedSnapshot snapshot = new PinnedSnapshot(replica);
        // A dropped database's replica is forgotten as soon as it has no snapshot, and then no later pin is published.
        if (ownerClient.isDropped()) {
            snapshot.close();
            throw ownerClient.createDropped();
        }
        // The same holds for a replica that was forgotten while this call waited.
        if (!replica.equals(openReplica())) {
            snapshot.close();
            return acquireSnapshot(minVersion, confirmHead);
        }
        return snapshot;
    }

    /** Returns this node's newest state. It is neither pinned nor confirmed, so only its statistics may be read. */
    public DatabaseState peekState() {
        return openReplica().getHead().state();
    }

    /**
     * Commits the workspace's changes and returns their version. Whenever the owner finds them stale, {@code rebaser}
     * moves them to a state that includes the commit at fault. A workspace without changes returns its base version.
     *
     * @throws WharfException 40003 if the outcome is unknown, with the transaction id in the detail; after any other
     *     error (40001, 53000, 57P03, 72000) the changes are never applied
     */
    @CanIgnoreReturnValue
    public long commitTransaction(Workspace workspace, Rebaser rebaser) {
        return runClientCommit(() -> createCommitter().commitWorkspace(workspace, rebaser));
    }

    /**
     * Like {@link #commitTransaction}, for a batch of point writes. After a conflict, it runs again under a reservation at once.
     *
     * @param state the pinned snapshot of the first run
     * @param reservedTableId if present, the first run waits for a reservation of that table, and gets a newer snapshot
     * @param runner returns the changes of the batch on a state
     */
    public long commitPointBatch(
            DatabaseState state, OptionalLong reservedTableId, Function<DatabaseState, Workspace> runner) {
        return runClientCommit(() -> createCommitter().commitPointBatch(state, reservedTableId, runner));
    }

    /** Like {@link #commitMaintenance}, for a client's statement. */
    public long commitRewrite(TransactionChanges changes) {
        return runClientCommit(() -> commitMaintenance(changes));
    }

    /** Returns the newest version that a client has committed through this node, or 0. */
    public long getLastClientVersion() {
        return lastClientVersion.get();
    }

    /** A client's refused write lets this node take the database from an owner that is unreachable and idle. */
    private long runClientCommit(LongSupplier commit) {
        try {
            long version = commit.getAsLong();
            lastClientVersion.accumulateAndGet(version, Math::max);
            return version;
        } catch (WharfException e) {
            if (e.getSqlState() == SqlState.CANNOT_CONNECT_NOW) {
                node.membership().recordRefusedWrite(record.id());
            }
            throw e;
        }
    }

    /** Commits a flush or compaction, and returns its version. Throws like {@link #commitTransaction}. */
    @CanIgnoreReturnValue
    public long commitMaintenance(TransactionChanges changes) {
        return createCommitter().commitMaintenance(changes);
    }

    /** Returns the owner's limit on unflushed bytes as of this node's last commit, or this node's own limit before the first. */
    public long getMaxTailBytes() {
        return ownerClient.getMaxTailBytes();
    }

    /** Returns whether this node is the last owner that it knows of. Its head is then stale only during a takeover. */
    public boolean isLocallyOwned() {
        return openReplica().getFollower().isLocallyOwned();
    }

    /** Returns whether a commit of this node has had no answer, and may be waiting for a takeover. */
    public boolean hasUndecidedCommit() {
        return ownerClient.hasUndecidedCommit();
    }

    /** Looks up the transaction id of a 40003 error in any database. A transaction that is still pending is aborted. */
    public TransactionOutcome findOutcome(String transactionId) {
        QualifiedTransactionId id = QualifiedTransactionId.parseId(transactionId);
        if (id.databaseId() == null) {
            // The attempt may belong to another database, so its absence from this log decides nothing.
            return findOwnOutcome(id.attempt()) == TransactionOutcome.COMMITTED
                    ? TransactionOutcome.COMMITTED
                    : archive.readOutcome(id.attempt());
        }
        DatabaseRecord target = id.databaseId().equals(record.id())
                ? record
                : node.membership().refreshTopology(Duration.ZERO).databases().get(id.databaseId());
        if (target == null || target.dropped()) {
            return TransactionOutcome.UNKNOWN;
        }
        Database database = databaseLookup.apply(target);
        TransactionOutcome outcome = database.findOwnOutcome(id.attempt());
        var _ = database.archive.tryStoreOutcome(id.attempt(), outcome);
        return outcome;
    }

    private TransactionOutcome findOwnOutcome(TransactionId id) {
        TransactionOutcome outcome = resolver.resolveOutcome(
                        openReplica(), id, node.getOptions().responseTimeout())
                .outcome();
        return outcome == TransactionOutcome.UNKNOWN ? archive.readOutcome(id) : outcome;
    }

    /** Makes the owner refuse the objects of the given upload leases for good, and returns a version that records it. */
    public long revokeUploads(RevokedUploads revocation) {
        OwnerResponse response = ownerClient
                .sendRequest(
                        OwnerRequest.newBuilder().setRevokeUploads(revocation),
                        node.getOptions().responseTimeout())
                .response();
        if (response.getStatus() == Status.STORAGE_FULL) {
            throw new WharfException(SqlState.DISK_FULL, "storage is too full for the log entry of a revocation");
        }
        if (response.getStatus() != Status.OK) {
            throw ownerClient.createUnavailable("its owner answered a revocation with " + response.getStatus());
        }
        return response.getVersion();
    }

    /** Returns a number that the counter yields to no other call on any node. It needs storage, but no owner. */
    public long takeCounterNumber(long counterId) {
        return counters.takeNumber(counterId);
    }

    /** Returns a number above all that {@link #takeCounterNumber} has returned on any node. */
    public long readCounterLimit(long counterId) {
        return counters.readLimit(counterId);
    }

    ResolutionResponse resolveForPeer(TransactionId id) {
        OutcomeResolver.Resolution resolution =
                resolver.tryResolveOutcome(openReplica(), id).orElse(OutcomeResolver.Resolution.UNKNOWN);
        return ResolutionResponse.newBuilder()
                .setDecided(resolution.outcome() != TransactionOutcome.UNKNOWN)
                .setCommitVersion(resolution.version())
                .build();
    }

    private Committer createCommitter() {
        return new Committer(openReplica(), ownerClient, resolver, archive, node);
    }

    Replica openReplica() {
        return node.replicas().openReplica(record.id());
    }
}
