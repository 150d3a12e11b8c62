package io.wharf.commit;

import io.wharf.commit.log.TransactionId;
import io.wharf.commit.proto.OwnerRequest;
import io.wharf.commit.proto.OwnerResponse;
import io.wharf.commit.proto.OwnerResponse.Status;
import io.wharf.commit.replica.Replica;
import io.wharf.common.Cancellation;
import io.wharf.common.FormatFeature;
import io.wharf.common.Phase;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.key.KeyRange;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.ChangeCheck;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Changes;
import io.wharf.table.write.CommitEncoder;
import io.wharf.table.write.InlineExpansion;
import io.wharf.table.write.ReservedKeys;
import io.wharf.table.write.Workspace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;

/** The writer's side of one commit: announce the files, submit, and rebase until the owner accepts or a conflict remains. */
final class Committer {
    /** After this many stale rounds, each further one runs under a reservation. */
    private static final int UNRESERVED_ROUND_COUNT = 3;

    /** A writer whose last catch-up was slower would outlast a reservation, so it first gets more rounds without. */
    private static final Duration MAX_CATCH_UP_DURATION = Duration.ofMillis(25);

    /** A further round after one this short would hardly shorten the reservation. */
    private static final Duration SHORT_ROUND_DURATION = Duration.ofMillis(5);

    /** A slower round would outlast the longest reservation too, so it does not get one. */
    private static final Duration MAX_RESERVED_ROUND_DURATION = Duration.ofMillis(150);

    private static final int MAX_LOCAL_ROUND_COUNT = 10;
    private static final int MAX_ROUND_COUNT = 30;
    private static final int MAX_SEND_COUNT = 3;
    private static final Duration CATCH_UP_INTERVAL = Duration.ofMillis(10);
    private static final Duration OVERLOAD_RETRY_DELAY = Duration.ofMillis(100);

    private final Replica replica;
    private final OwnerClient ownerClient;
    private final OutcomeResolver resolver;
    private final OutcomeArchive archive;
    private final NodeServices node;
    private final FileAnnouncer announcer;
    private final CommitEncoder encoder = new CommitEncoder();

    /** The states passed to the rebaser, which may read their files and upload under their leases. */
    private final List<PinnedSnapshot> rebaseSnapshots = new ArrayList<>();

    /** The token of the reservation that this writer holds, or 0. */
    private long reservationToken;

    /** Whether the last rebase fits a reservation, and the next one is unlikely to be much shorter. */
    private boolean converged;

    /** Whether the commit is a batch of point writes, whose run is short enough to be repeated whole under a reservation. */
    private boolean isPointBatch;

    /** The reservations that have ended without this commit, although a longer one would have sufficed. */
    private int lostReservationCount;

    private long reservedAtNanos;

    private long lastRoundNanos = Long.MAX_VALUE;

    Committer(
            Replica replica,
            OwnerClient ownerClient,
            OutcomeResolver resolver,
            OutcomeArchive archive,
            NodeServices node) {
        this.archive = archive;
        this.replica = replica;
        this.ownerClient = ownerClient;
        this.resolver = resolver;
        this.node = node;
        this.announcer = new FileAnnouncer(ownerClient, node);
    }

    long commitWorkspace(Workspace workspace, Rebaser rebaser) {
        return runCommit(() -> workspace, rebaser);
    }

    /** See {@link Database#commitPointBatch}. */
    long commitPointBatch(
            DatabaseState state, OptionalLong reservedTableId, Function<DatabaseState, Workspace> runner) {
        // An earlier release leaves the table unreserved for four times as long as each reservation.
        isPointBatch = node.environment().getClusterFormat().allowsFeature(FormatFeature.POINT_RESERVATIONS);
        return runCommit(
                () -> runner.apply(
                        isPointBatch && reservedTableId.isPresent()
                                ? reserveTables(
                                        List.of(reservedTableId.getAsLong()),
                                        Map.of(reservedTableId.getAsLong(), KeyRange.EMPTY))
                                : state),
                (_, newer) -> runner.apply(newer));
    }

    private long runCommit(Supplier<Workspace> firstRun, Rebaser rebaser) {
        try {
            Workspace workspace = firstRun.get();
            for (int round = 1; workspace.hasChanges(); round++) {
                workspace = InlineExpansion.uploadLargeRows(workspace);
                TransactionChanges changes = encodeChanges(workspace);
                Changes.listWrittenTableIds(changes).forEach(replica::recordWrite);
                if (reservationToken == 0 && announcer.startAnnouncement(changes)) {
                    workspace = catchUpLocally(workspace, rebaser, false);
                    continue;
                }
                long sentAtNanos = System.nanoTime();
                boolean needsLongerReservation = reservationToken != 0
                        && (isPointBatch || sentAtNanos - reservedAtNanos < MAX_RESERVED_ROUND_DURATION.toNanos());
                OwnerResponse response = Cancellation.runUncancellably(() -> submitChanges(changes));
                if (response.getStatus() == Status.OK) {
                    Phase.COMMIT.recordSince(sentAtNanos);
                    return response.getVersion();
                }
                Phase.STALE_COMMIT.recordSince(sentAtNanos);
                lostReservationCount = needsLongerReservation ? lostReservationCount + 1 : 0;
                if (round >= MAX_ROUND_COUNT) {
                    throw createConflict(response)
                            .withHint(
                                    "The transaction did not catch up in %d rounds. Retry it; in a bulk write, join a staging table on the primary key."
                                            .formatted(MAX_ROUND_COUNT));
                }
                if (isPointBatch) {
                    workspace = rebaseUnderReservation(workspace, changes, rebaser);
                    continue;
                }
                workspace = rebaseWorkspace(workspace, rebaser, response.getVersion());
                if (round >= UNRESERVED_ROUND_COUNT) {
                    workspace = catchUpLocally(workspace, rebaser, true);
                }
            }
            return workspace.getBase().getVersion();
        } finally {
            rebaseSnapshots.forEach(PinnedSnapshot::close);
            if (reservationToken != 0) {
                ownerClient.sendNotification(OwnerRequest.newBuilder().setReleasedReservationToken(reservationToken));
            }
        }
    }

    private TransactionChanges encodeChanges(Workspace workspace) {
        return Phase.ENCODE.measureStep(() -> workspace.toChanges(encoder));
    }

    long commitMaintenance(TransactionChanges initialChanges) {
        announcer.announceFiles(initialChanges);
        TransactionChanges changes = initialChanges;
        for (int round = 1; ; round++) {
            TransactionChanges submitted = changes;
            OwnerResponse response = Cancellation.runUncancellably(() -> submitChanges(submitted));
            if (response.getStatus() == Status.OK) {
                return response.getVersion();
            }
            if (changes.getRewritesCount() == 0 || round >= MAX_ROUND_COUNT) {
                throw createConflict(response);
            }
            // A fold or a bulk write may have put deletes of the inputs where the owner cannot read them.
            replica.awaitVersion(response.getVersion());
            try (PinnedSnapshot snapshot = new PinnedSnapshot(replica)) {
                if (snapshot.getState().checkChanges(changes) instanceof ChangeCheck.Conflict) {
                    throw createConflict(response);
                }
                changes = Changes.rebaseRewrites(snapshot.getState(), changes);
            }
        }
    }

    /**
     * Rebases on this node's newest state, as often as the owner would ask for it, until other nodes have prefetched the files and
     * the rounds no longer get much shorter. If other commits have made the workspace stale, the last round then runs under a
     * reservation, which thus holds other writers as briefly as possible.
     */
    private Workspace catchUpLocally(Workspace initialWorkspace, Rebaser rebaser, boolean wasStale) {
        Workspace workspace = initialWorkspace;
        boolean isContended = wasStale;
        int remainingRoundCount = MAX_LOCAL_ROUND_COUNT;
        long nextCheckNanos = System.nanoTime();
        while (workspace.hasChanges()) {
            workspace = InlineExpansion.uploadLargeRows(workspace);
            TransactionChanges changes = encodeChanges(workspace);
            remainingRoundCount -= announcer.startAnnouncement(changes) ? 1 : 0;
            boolean isAnnounced;
            boolean isStale;
            do {
                Cancellation.checkWait();
                isAnnounced = announcer.awaitAnnouncement(Duration.ofNanos(nextCheckNanos - System.nanoTime()));
                nextCheckNanos = System.nanoTime() + CATCH_UP_INTERVAL.toNanos();
                DatabaseState head = replica.getHead().state();
                isStale = head.getVersion() > workspace.getBase().getVersion()
                        && !(head.checkChanges(changes) instanceof ChangeCheck.Valid);
            } while (!isAnnounced && !(isStale && remainingRoundCount > 0));
            isContended |= isStale;
            if (isAnnounced && (!isStale || converged || --remainingRoundCount < 0)) {
                return isContended ? rebaseUnderReservation(workspace, changes, rebaser) : workspace;
            }
            workspace = rebaseWorkspace(workspace, rebaser, replica.getHead().getVersion());
        }
        return workspace;
    }

    private Workspace rebaseWorkspace(Workspace workspace, Rebaser rebaser, long minVersion) {
        long startNanos = System.nanoTime();
        Workspace rebased = rebaser.rebase(workspace, awaitState(minVersion));
        Phase.CATCH_UP.recordSince(startNanos);
        long durationNanos = System.nanoTime() - startNanos;
        converged = durationNanos < SHORT_ROUND_DURATION.toNanos()
                || (durationNanos < MAX_CATCH_UP_DURATION.toNanos() && durationNanos > lastRoundNanos / 4 * 3);
        lastRoundNanos = durationNanos;
        return rebased;
    }

    private Workspace rebaseUnderReservation(Workspace workspace, TransactionChanges changes, Rebaser rebaser) {
        DatabaseState state =
                reserveTables(Changes.listValidatedTableIds(changes), ReservedKeys.findKeyRanges(workspace, changes));
        return state.getVersion() > workspace.getBase().getVersion() ? rebaser.rebase(workspace, state) : workspace;
    }

    /**
     * Waits for a reservation, and returns a state that has every earlier commit to {@code tableIds}. Other writers may still insert
     * outside {@code keyRanges}. If the owner refuses, the commit is sent without one.
     */
    private DatabaseState reserveTables(List<Long> tableIds, Map<Long, KeyRange> keyRanges) {
        long startNanos = System.nanoTime();
        reservationToken = createNonce();
        OwnerRequest.Builder request = OwnerRequest.newBuilder()
                .setReserve(OwnerRequest.Reserve.newBuilder()
                        .setToken(reservationToken)
                        .addAllTableIds(tableIds)
                        .setForPointWrites(isPointBatch)
                        .setLostCount(lostReservationCount));
        keyRanges.forEach((tableId, range) -> request.getReserveBuilder()
                .putKeyRanges(
                        tableId,
                        OwnerRequest.KeyBounds.newBuilder()
                                .setLowerHigh(range.lowerHigh())
                                .setLowerLow(range.lowerLow())
                                .setUpperHigh(range.upperHigh())
                                .setUpperLow(range.upperLow())
                                .build()));
        DatabaseState state = awaitState(awaitGrant(request).getVersion());
        reservedAtNanos = System.nanoTime();
        Phase.RESERVATION.recordSince(startNanos);
        return state;
    }

    /** While the log advances, an unanswered request is only queued. It keeps its position when it is repeated. */
    private OwnerResponse awaitGrant(OwnerRequest.Builder request) {
        Duration timeout = node.getOptions().responseTimeout();
        while (true) {
            long sentAtNanos = System.nanoTime();
            long version = replica.getHead().getVersion();
            OwnerClient.Exchange exchange = ownerClient.sendRequest(request, timeout);
            if (exchange.response().getStatus() != Status.OUTCOME_UNKNOWN) {
                return exchange.response();
            }
            checkNotDelayedByFailover(exchange.request().getEpoch(), sentAtNanos);
            if (!isPointBatch
                    || System.nanoTime() - sentAtNanos < timeout.toNanos()
                    || replica.getHead().getVersion() == version) {
                return exchange.response();
            }
        }
    }

    private DatabaseState awaitState(long version) {
        replica.awaitVersion(version);
        rebaseSnapshots.add(new PinnedSnapshot(replica));
        return rebaseSnapshots.getLast().getState();
    }

    /** Returns a response with status OK or STALE. A transaction is sent again only once it is known not to commit. */
    private OwnerResponse submitChanges(TransactionChanges changes) {
        OwnerRequest.Commit.Builder commit = OwnerRequest.Commit.newBuilder()
                .setChanges(changes.toByteString())
                .setReservationToken(reservationToken);
        reservationToken = 0;
        for (int sendCount = 0; sendCount < MAX_SEND_COUNT; sendCount++) {
            // The outcome is searched from the start version on, so that must not be below the floor. Pushes may have
            // been lost.
            replica.boundStaleness();
            commit.setNonce(createNonce()).setStartVersion(replica.getHead().getVersion());
            long sentAtNanos = System.nanoTime();
            OwnerClient.Exchange exchange = ownerClient.sendRequest(
                    OwnerRequest.newBuilder().setCommit(commit),
                    node.getOptions().responseTimeout());
            OwnerResponse response = exchange.response();
            switch (response.getStatus()) {
                case OK, STALE -> {
                    return response;
                }
                case EXPIRED -> replica.awaitVersion(response.getVersion());
                case OUTCOME_UNKNOWN, UNRECOGNIZED -> {
                    OptionalLong version = resolveOutcome(new TransactionId(
                            exchange.request().getEpoch(), commit.getStartVersion(), commit.getNonce()));
                    if (version.isPresent()) {
                        return OwnerResponse.newBuilder()
                                .setStatus(Status.OK)
                                .setVersion(version.getAsLong())
                                .build();
                    }
                    checkNotDelayedByFailover(exchange.request().getEpoch(), sentAtNanos);
                }
                case OVERLOADED ->
                    throw WharfException.createOverloaded(
                            "group \"%s\" is overloaded: %s"
                                    .formatted(exchange.request().getGroupName(), response.getMessage()),
                            OVERLOAD_RETRY_DELAY);
                case NOT_OWNER, STORAGE_UNAVAILABLE -> throw ownerClient.createUnavailable(response.getMessage());
                case STORAGE_FULL ->
                    throw new WharfException(SqlState.DISK_FULL, response.getMessage())
                            .withHint("The transaction was not applied. Drop data or add disk space.");
                case UPLOAD_REVOKED ->
                    throw new WharfException(SqlState.SNAPSHOT_TOO_OLD, "snapshot too old: " + response.getMessage());
                case FAILED ->
                    throw new WharfException(
                            SqlState.INTERNAL_ERROR,
                            "the owner cannot apply the transaction: " + response.getMessage());
            }
        }
        throw ownerClient.createUnavailable("its owner did not answer in time");
    }

    /** A write that waited for a silent owner's successor is refused, since sending it again would queue it silently. */
    private void checkNotDelayedByFailover(long epoch, long sentAtNanos) {
        if (replica.getHead().epoch() > epoch
                && System.nanoTime() - sentAtNanos
                        >= node.getOptions().responseTimeout().toNanos()) {
            throw replica.getHead().isDropped()
                    ? ownerClient.createDropped()
                    : ownerClient.createUnavailable("its owner failed before it committed the transaction");
        }
    }

    /** Returns the commit version, or empty if the transaction will never commit, or throws 40003. */
    private OptionalLong resolveOutcome(TransactionId id) {
        OutcomeResolver.Resolution resolution =
                resolver.resolveOutcome(replica, id, node.getOptions().resolutionTimeout());
        return switch (resolution.outcome()) {
            case COMMITTED -> OptionalLong.of(resolution.version());
            case NOT_COMMITTED -> OptionalLong.empty();
            case UNKNOWN -> {
                archive.archiveWhenDecided(id);
                throw new WharfException(SqlState.STATEMENT_COMPLETION_UNKNOWN, "the outcome of the commit is unknown")
                        .withDetail("transaction_id=" + new QualifiedTransactionId(id, replica.getDatabaseId()))
                        .withHint("Look up the transaction id before you retry.");
            }
        };
    }

    /** Returns a value that is not 0 and, among all nodes, unique with overwhelming probability. */
    private long createNonce() {
        return node.nonces().incrementAndGet() | Long.MIN_VALUE;
    }

    private static WharfException createConflict(OwnerResponse response) {
        return new WharfException(SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
                .withDetail(response.getMessage());
    }
}
