package io.wharf.connectors.subscription;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One attempt to make the initial copy of a subscription, or to apply its changes. It can end at any point without a loss or a repetition. */
final class SubscriptionRun implements AutoCloseable {
    private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    private final SubscriptionStore.Entry entry;
    private final Publisher publisher;
    private final LocalSession session;
    private final SubscriptionStore store;
    private final PublisherCatalog publisherCatalog;
    private final TableMapping mapping;
    private final FetchedValues fetchedValues;
    private final SubscriptionApplier applier;
    private final long isolationPosition;
    private final Runnable progressListener;
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("subscription-applier").daemon().factory());

    private @Nullable ChangeReader reader;
    private boolean isPublisherBehind;
    private volatile long committedPosition;
    /** The end of the publisher's log when this run began. */
    private long catchUpPosition;
    /** The end of the publisher's log at the last check. An idle stream that has not reached it is behind. */
    private long checkedPosition;

    private long checkNanos = System.nanoTime() - CHECK_INTERVAL_NANOS;
    private long sourceMicros;
    private long slotPosition;
    /** The search for older transactions reads the log from the slot, and must find the change of a publication again in the next run. */
    private boolean retainsSlotPosition;

    /** The publications that were being dropped or renamed when the ranges of a switch were planned. */
    private List<String> lockedNames = List.of();

    private boolean isInTransaction;
    private boolean hasRemainingRange;
    private volatile boolean needsSingleCommit;

    /** Each source transaction that commits before {@code isolationPosition} gets a commit of its own. */
    SubscriptionRun(
            SubscriptionStore.Entry entry,
            Publisher publisher,
            LocalSession session,
            long isolationPosition,
            Runnable progressListener) {
        this.entry = entry;
        this.publisher = publisher;
        this.session = session;
        this.store = new SubscriptionStore(session);
        this.publisherCatalog = new PublisherCatalog(entry.definition());
        this.mapping = new TableMapping(entry.definition().tables(), session, publisherCatalog);
        this.fetchedValues = new FetchedValues(new SnapshotReader(entry, publisherCatalog));
        this.applier = new SubscriptionApplier(session, mapping, publisherCatalog, fetchedValues);
        this.isolationPosition = isolationPosition;
        this.progressListener = progressListener;
    }

    boolean isPublisherReverted() {
        return isPublisherBehind || (reader != null && reader.isPublisherReverted());
    }

    /** Returns whether this run could not commit at a change of publications. {@link #copyTables} passes all of them in one commit. */
    boolean needsSingleCommit() {
        return needsSingleCommit;
    }

    boolean hasRemainingRange() {
        return hasRemainingRange;
    }

    /** Returns a position past the transactions that this run has read, unless it has committed all of them or did not group them. */
    long getUncommittedPosition() {
        return reader != null && committedPosition >= isolationPosition && reader.getReadPosition() > committedPosition
                ? reader.getReadPosition()
                : 0;
    }

    /** Copies the new tables from one snapshot, in one commit that also changes the definition. */
    void copyTables() throws SQLException, InterruptedException {
        StreamHistory history = verifyPublisher();
        List<PublicationProbe.Range> ranges = new ArrayList<>();
        long rangeStart = history.position();
        boolean hasCopiedTables = entry.definition().tables().size()
                > entry.definition().listUncopiedTables().size();
        for (Subscription definition = entry.definition();
                hasCopiedTables && !definition.listSwitches().isEmpty();
                definition = definition.withoutFirstSwitch().withPassedSwitchPosition(rangeStart)) {
            while (rangeStart < getSwitchPosition(definition)) {
                ranges.add(findRange(definition, rangeStart));
                rangeStart = ranges.getLast().endPosition();
            }
        }
        long position = publisher.beginSnapshot();
        session.beginChanges();
        new TableCopier(publisher, session, mapping)
                .copyTables(entry.definition().listUncopiedTables());
        publisher.close();
        Subscription copied = entry.definition()
                .withTables(entry.definition().tables().stream()
                        .map(table -> table.copyPosition() == Subscription.UNCOPIED
                                ? table.withCopyPosition(position)
                                : table)
                        .toList());
        ChangeReader.BatchEnd end;
        if (hasCopiedTables) {
            for (PublicationProbe.Range range : ranges) {
                if (!range.publicationNames().isEmpty()) {
                    var _ = catchUp(copied, history, range.publicationNames(), range.endPosition());
                }
                history = StreamHistory.createEmpty(history.systemId(), List.of(), range.endPosition());
            }
            end = catchUp(copied, history, copied.publicationNames(), position);
            while (end.history().position() < fetchedValues.getMinCommitPosition()) {
                end = catchUp(copied, end.history(), copied.publicationNames(), fetchedValues.getMinCommitPosition());
            }
        } else {
            end = new ChangeReader.BatchEnd(
                    StreamHistory.createEmpty(history.systemId(), copied.publicationNames(), position),
                    sourceMicros,
                    false);
        }
        fetchedValues.finishTransaction();
        session.leaveOwner();
        store.advancePosition(entry, committedPosition, end.history(), end.sourceMicros(), true);
        store.replaceDefinition(entry, copied.withoutSwitches().withPassedSwitchPosition(position));
        session.executeSql("COMMIT");
    }

    /** Brings the earlier tables to {@code position}, so that the commit of a copy shows one state of the publisher. */
    private ChangeReader.BatchEnd catchUp(
            Subscription copied, StreamHistory history, List<String> publicationNames, long position)
            throws SQLException, InterruptedException {
        try (Publisher source = new Publisher(copied, true)) {
            source.releaseSlot(entry);
            ChangeReader changes = openReader(
                    source, copied, history, publicationNames, new ChangeReader.Bounds(0, position, position));
            while (true) {
                ChangeReader.Batch batch = changes.readBatch(() -> false);
                checkSkippedPublications(changes.getStream().getInput());
                applier.applyChanges(batch.changes(), true);
                changes.getStream().getInput().releaseMemory();
                ChangeReader.BatchEnd end = batch.end();
                if (end != null && end.history().position() >= position) {
                    return end;
                }
            }
        }
    }

    /**
     * Opens the stream, and applies the transactions that the publisher had committed by then. Returns false if a switch is
     * pending, of which a run applies one range. The last range changes the definition.
     */
    boolean applyBacklog() throws SQLException, InterruptedException, ExecutionException {
        StreamHistory history = verifyPublisher();
        Subscription definition = entry.definition();
        if (definition.listSwitches().isEmpty()) {
            var _ = openReader(
                    publisher,
                    definition,
                    history,
                    definition.publicationNames(),
                    new ChangeReader.Bounds(isolationPosition, catchUpPosition, Long.MAX_VALUE));
            applyStream(catchUpPosition);
            return true;
        }
        long switchPosition = getSwitchPosition(definition);
        long endPosition = switchPosition;
        if (history.position() < switchPosition) {
            PublicationProbe.Range range = findRange(definition, history.position());
            endPosition = range.endPosition();
            if (range.publicationNames().isEmpty()) {
                store.advancePosition(
                        entry,
                        committedPosition,
                        StreamHistory.createEmpty(history.systemId(), List.of(), endPosition),
                        sourceMicros,
                        false);
            } else {
                var _ = openReader(
                        publisher,
                        definition,
                        history,
                        range.publicationNames(),
                        new ChangeReader.Bounds(isolationPosition, endPosition, endPosition));
                try {
                    applyStream(endPosition);
                } catch (SQLException error) {
                    if (!SqlState.UNDEFINED_OBJECT.getCode().equals(error.getSQLState())) {
                        throw error;
                    }
                    throw new WharfException(
                            SqlState.SERIALIZATION_FAILURE,
                            "a publication was dropped during the change of publications: " + error.getMessage(),
                            error);
                }
            }
        }
        hasRemainingRange = endPosition < switchPosition;
        if (hasRemainingRange) {
            progressListener.run();
        } else {
            store.commitDefinition(entry, definition.withoutFirstSwitch().withPassedSwitchPosition(switchPosition));
        }
        return false;
    }

    /** Returns the publications of a stream from {@code position}, which is before the first switch of {@code definition}. */
    private PublicationProbe.Range findRange(Subscription definition, long position)
            throws SQLException, InterruptedException {
        PublicationSwitch firstSwitch = definition.listSwitches().getFirst();
        List<List<String>> lists = listPublicationLists(definition);
        List<String> names = selectPublications(definition);
        PublicationProbe probe = new PublicationProbe(entry, publisher, getSwitchPosition(definition));
        PublicationProbe.Range range = probe.findRange(
                names,
                firstSwitch.previousNames(),
                firstSwitch.position() == PublicationSwitch.UNKNOWN_POSITION ? lists.reversed() : lists,
                position);
        List<String> absentNames = publisher.listAbsentPublications(names);
        // A successor lacks the changes from before its creation. The catalog does not show those of an absent one.
        boolean hasRecentSuccessor = absentNames.size() > 1
                || (!absentNames.isEmpty()
                        && publisher.hasRecentPublication(names.stream()
                                .filter(name -> !absentNames.contains(name))
                                .toList()));
        retainsSlotPosition = absentNames.size() > 1
                || (!absentNames.isEmpty()
                        && !publisher.listAlteringTransactions(names, false).isEmpty());
        // Before PostgreSQL 18, a range that has a dropped publication ends before the first change after the drop.
        if (hasRecentSuccessor
                && (publisher.skipsAbsentPublications()
                        || !range.publicationNames().containsAll(names))) {
            List<Long> dropPositions =
                    probe.listDropPositions(absentNames, Math.max(slotPosition, definition.getPassedSwitchPosition()));
            retainsSlotPosition |= !dropPositions.isEmpty();
            if (retainsSlotPosition) {
                range = probe.endAtOlderTransaction(
                        range, names, publisher.listAlteringTransactions(names, true), dropPositions, position);
            }
        }
        publisher.releaseSlot(entry);
        return range;
    }

    private static List<List<String>> listPublicationLists(Subscription definition) {
        return Stream.concat(
                        definition.listSwitches().stream().map(PublicationSwitch::previousNames),
                        Stream.of(definition.publicationNames()))
                .toList();
    }

    /**
     * Returns the publications for the transactions before the first switch. The publisher looks them up as of each change, so the next
     * ones may omit such a change. They are added only if they may have taken over at an unknown position.
     */
    private List<String> selectPublications(Subscription definition) throws SQLException {
        List<PublicationSwitch> switches = definition.listSwitches();
        if (switches.isEmpty()) {
            return definition.publicationNames();
        }
        PublicationSwitch firstSwitch = switches.getFirst();
        List<String> previousNames = firstSwitch.previousNames();
        boolean isPositionUnknown = firstSwitch.position() == PublicationSwitch.UNKNOWN_POSITION;
        boolean hasAbsentPrevious = publisher.hasAbsentPublication(previousNames);
        if (!isPositionUnknown && !hasAbsentPrevious) {
            return previousNames;
        }
        List<String> nextNames = selectPublications(definition.withoutFirstSwitch());
        List<String> addedNames = firstSwitch.listAddedNames(nextNames);
        // A retained publication may also have taken over the tables of a removed one.
        List<String> successorNames = nextNames.containsAll(previousNames) ? addedNames : nextNames;
        return !hasAbsentPrevious && !publisher.hasRecentPublication(successorNames)
                ? nextNames
                : Stream.concat(previousNames.stream(), addedNames.stream()).toList();
    }

    /** Returns the position up to which {@link #selectPublications} applies. A later switch bounds an unknown position. */
    private long getSwitchPosition(Subscription definition) {
        return definition.listSwitches().stream()
                .mapToLong(PublicationSwitch::position)
                .reduce(catchUpPosition, Math::min);
    }

    /** Throws unless the publisher and its slot can continue at the applied position. It would skip changes without an error. */
    private StreamHistory verifyPublisher() throws SQLException {
        if (entry.definition().hasOption(Subscription.REVERTED_OPTION)) {
            throw ChangeReader.createReversionError();
        }
        SubscriptionStore.Progress progress = store.findProgress(entry.id()).orElseThrow();
        committedPosition = progress.position();
        sourceMicros = progress.sourceMicros();
        StreamHistory stored = progress.history();
        Publisher.Identity identity = publisher.identifySystem();
        if (stored != null && !stored.systemId().equals(identity.systemId())) {
            throw new WharfException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "the publisher has the system identifier %s, but the applied changes are from %s"
                                    .formatted(identity.systemId(), stored.systemId()))
                    .withHint("Correct the connection string, or create the subscription again on empty tables.");
        }
        long appliedPosition = entry.definition().getAppliedPosition(committedPosition);
        if (identity.flushPosition() < appliedPosition) {
            // A standby may still replay the log that it had sent.
            isPublisherBehind = !identity.isStandby();
            throw ChangeReader.createReversionError();
        }
        publisher.releaseSlot(entry);
        publisher.releaseSnapshots(entry);
        slotPosition = publisher.checkSlot(appliedPosition).position();
        checkedPosition = identity.flushPosition();
        // A transaction that is still open may have a change from before a publication, which that publication lacks.
        boolean awaitsTransactions = entry.definition().listSwitches().stream()
                        .anyMatch(pending -> pending.position() == PublicationSwitch.UNKNOWN_POSITION)
                && publisher.hasRecentPublication(entry.definition().publicationNames());
        catchUpPosition = awaitsTransactions ? publisher.awaitOpenTransactions() : identity.flushPosition();
        if (!entry.definition().listSwitches().isEmpty()) {
            lockedNames = publisher.listLockedPublications(listPublicationLists(entry.definition()).stream()
                    .flatMap(List::stream)
                    .toList());
        }
        // An earlier release advances the position without the history.
        return stored != null && stored.position() == committedPosition
                ? stored.discardBefore(slotPosition)
                : StreamHistory.createEmpty(identity.systemId(), List.of(), Math.max(committedPosition, slotPosition));
    }

    private ChangeReader openReader(
            Publisher source,
            Subscription definition,
            StreamHistory history,
            List<String> publicationNames,
            ChangeReader.Bounds bounds)
            throws SQLException {
        StreamHistory start = history.publicationNames().equals(publicationNames)
                ? history
                : StreamHistory.createEmpty(history.systemId(), publicationNames, history.position());
        ReplicationStream stream = source.openStream(entry, publicationNames, start.checkPosition());
        // A read may wait for a commit that waits for this stream as its synchronous standby.
        stream.withholdConfirmationWhile(fetchedValues::isBlocked);
        reader = new ChangeReader(
                stream,
                definition.tables(),
                start,
                bounds,
                start.checkPosition() == slotPosition,
                () -> hasLastCommit(start, stream));
        return reader;
    }

    /** Keeps {@code stream} alive while another connection decodes the log. */
    private boolean hasLastCommit(StreamHistory history, ReplicationStream stream) throws InterruptedException {
        try (Publisher source = new Publisher(entry.definition(), true)) {
            Future<Boolean> result = executor.submit(() -> new CommitInspector(source).hasLastCommit(history));
            awaitApplication(result, stream);
            return result.get();
        } catch (SQLException | ExecutionException error) {
            throw new CompletionException(error);
        }
    }

    /** Runs until it fails, or has applied {@code endPosition}. This thread reads the next batch while another applies the last. */
    void applyStream(long endPosition) throws SQLException, InterruptedException, ExecutionException {
        ChangeReader changes = Objects.requireNonNull(reader);
        MessageInput input = changes.getStream().getInput();
        Future<?> application = CompletableFuture.completedFuture(true);
        while (true) {
            Future<?> lastApplication = application;
            ChangeReader.Batch batch = changes.readBatch(() -> {
                if (!retainsSlotPosition) {
                    changes.confirmPosition(committedPosition);
                }
                if (lastApplication.state() == Future.State.FAILED) {
                    throw new CompletionException(lastApplication.exceptionNow());
                }
                return !lastApplication.isDone();
            });
            awaitApplication(application, changes.getStream());
            checkSkippedPublications(input);
            application = executor.submit(
                    () -> {
                        // A later transaction may need a later snapshot, which would delay the commit again.
                        batch.splitAtPosition(fetchedValues.getMinCommitPosition())
                                .forEach(part -> applyBatch(changes, part));
                    },
                    true);
            ChangeReader.BatchEnd end = batch.end();
            boolean isLast = end != null && end.history().position() >= endPosition;
            if (isLast || input.hasChargedMemory()) {
                awaitApplication(application, changes.getStream());
                input.releaseMemory();
            }
            if (isLast) {
                return;
            }
        }
    }

    /** PostgreSQL 18 only warns of an absent publication. The one that will replace it may have the skipped changes. */
    private void checkSkippedPublications(MessageInput input) throws SQLException {
        if (!input.consumeNotice()) {
            return;
        } else if (!entry.definition().listSwitches().isEmpty()) {
            rejectLockedPublications(lockedNames);
            return;
        }
        try (Publisher source = new Publisher(entry.definition(), false)) {
            rejectLockedPublications(
                    source.listLockedPublications(entry.definition().publicationNames()));
            source.requirePublications();
        }
    }

    private static void rejectLockedPublications(List<String> names) {
        if (!names.isEmpty()) {
            throw new WharfException(
                    SqlState.LOCK_NOT_AVAILABLE,
                    "publication \"%s\" is being dropped or renamed on the publisher".formatted(names.getFirst()));
        }
    }

    private static void awaitApplication(Future<?> application, ReplicationStream stream)
            throws SQLException, InterruptedException, ExecutionException {
        while (true) {
            try {
                application.get(1, TimeUnit.SECONDS);
                return;
            } catch (TimeoutException _) {
                stream.sendStatus(false);
            }
        }
    }

    private void applyBatch(ChangeReader changes, ChangeReader.Batch batch) {
        long expectedPosition = checkedPosition;
        if (!isInTransaction) {
            session.beginChanges();
            if (System.nanoTime() - checkNanos >= CHECK_INTERVAL_NANOS) {
                mapping.checkReplacements();
                checkedPosition = publisherCatalog.readFlushPosition();
                checkNanos = System.nanoTime();
            }
        }
        applier.applyChanges(batch.changes(), committedPosition < isolationPosition);
        ChangeReader.BatchEnd end = batch.end();
        long minCommitPosition = changes.requestBatchEnd(fetchedValues.getMinCommitPosition());
        isInTransaction = end == null || end.history().position() < minCommitPosition;
        if (end != null && !isInTransaction) {
            if (end.history().position() < fetchedValues.getMinCommitPosition()) {
                needsSingleCommit = true;
                throw new WharfException(
                        SqlState.SERIALIZATION_FAILURE, "a large value was read after the change of publications");
            }
            fetchedValues.finishTransaction();
            // While the publisher decodes a large transaction, the stream is idle but not current.
            boolean hasProgress = !end.isIdle() || end.history().position() >= expectedPosition;
            sourceMicros = hasProgress ? end.sourceMicros() : sourceMicros;
            session.leaveOwner();
            // The publisher caches publications, so a new stream may not repeat a transaction that was open while they
            // changed.
            StreamHistory history = entry.definition().listSwitches().isEmpty()
                    ? end.history()
                    : StreamHistory.createEmpty(
                            end.history().systemId(), List.of(), end.history().position());
            store.advancePosition(entry, committedPosition, history, sourceMicros, hasProgress);
            session.executeSql("COMMIT");
            committedPosition = end.history().position();
            if (hasProgress) {
                progressListener.run();
            }
        }
    }

    /** Waits for the batch that is being applied. */
    @Override
    public void close() {
        executor.close();
        publisherCatalog.close();
        fetchedValues.close();
        if (reader != null) {
            reader.getStream().close();
        }
    }
}
