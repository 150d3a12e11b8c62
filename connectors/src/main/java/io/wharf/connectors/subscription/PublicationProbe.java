package io.wharf.connectors.subscription;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * Finds the ranges of a backlog that one stream can decode. A stream fails at a change for which two of its publications have different
 * column lists, and before PostgreSQL 18 also if one did not exist. No catalog has those positions. A probe confirms no position.
 *
 * @param publisher the run's connection. Closing it ends the search
 * @param endPosition no transaction that commits at or after it is read
 */
record PublicationProbe(SubscriptionStore.Entry entry, Publisher publisher, long endPosition) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
    private static final long INITIAL_STEP_BYTES = 64;
    /** A commit record is longer, so a step of this size passes the start of at most one. */
    private static final long MIN_STEP_BYTES = 32;

    private static final long NO_FAILURE = -1;
    private static final int MAX_COUNTED_TRANSACTIONS = 10_000;

    /** The context of a decoding error ends with the position of the change, in any language. */
    private static final Pattern CHANGE_POSITION = Pattern.compile("(?s).*\\b([0-9A-F]{1,8}/[0-9A-F]{1,8})\\b");

    /** A stream can have {@code publicationNames}, which may be empty, up to {@code endPosition}. */
    record Range(List<String> publicationNames, long endPosition) {}

    /**
     * @param decodedPosition the end of the last transaction that was sent, or the start
     * @param failurePosition that of the change that then failed
     * @param conflict the failure, if its cause is different column lists
     * @param isInTransaction whether a transaction before the end position has failed after a part of it was sent
     * @param warningPositions those of the changes at which PostgreSQL 18 has loaded the publications and skipped an absent one
     * @param changeCounts those of the first transactions, by their end positions
     * @param changedOids the table of each row change and truncation
     */
    private record Result(
            long decodedPosition,
            long failurePosition,
            @Nullable SQLException conflict,
            boolean isInTransaction,
            List<Long> warningPositions,
            NavigableMap<Long, Long> changeCounts,
            Multiset<Integer> changedOids) {
        boolean hasFailed() {
            return failurePosition != NO_FAILURE;
        }
    }

    /**
     * Returns the range that begins at {@code position}, with as many of {@code names} as a stream can have.
     *
     * @param earlierNames the publications that existed before {@code position}
     * @param alternatives the lists that the subscription has had, most preferred first. One of them replaces names that conflict
     */
    Range findRange(List<String> names, List<String> earlierNames, List<List<String>> alternatives, long position)
            throws SQLException, InterruptedException {
        Range range = publisher.skipsAbsentPublications()
                ? new Range(names, endPosition)
                : findExistenceRange(names, earlierNames, position);
        return range.publicationNames().size() < 2
                ? range
                : withEndPosition(range.endPosition())
                        .findCompatibleRange(
                                range.publicationNames(),
                                alternatives.stream().filter(names::containsAll).toList(),
                                position);
    }

    /**
     * Shortens {@code range}, so that each transaction that was open at one of {@code alteringIds} or {@code dropPositions} begins a stream. A table may have moved
     * then, so that only a dropped one of {@code names} has the transaction's changes. Once a stream has decoded a later change, it fails
     * or has cached that publication as absent.
     */
    Range endAtOlderTransaction(
            Range range, List<String> names, List<String> alteringIds, List<Long> dropPositions, long position)
            throws SQLException, InterruptedException {
        for (CommitInspector.CommitRange commit :
                new CommitInspector(publisher).listOverlappingCommits(alteringIds, dropPositions, endPosition)) {
            if (commit.startPosition() > position) {
                return new Range(range.publicationNames(), Math.min(range.endPosition(), commit.startPosition()));
            } else if (commit.endPosition() > position
                    // Otherwise the remaining publications had the same tables for all of its changes.
                    && (commit.overlapsAlteration()
                            || publisher.listAbsentPublications(names).size() > 1)) {
                withEndPosition(commit.endPosition()).requireAllChanges(range.publicationNames(), names, position);
            }
        }
        return range;
    }

    /**
     * Returns the changes at which a stream from {@code startPosition} finds one of {@code names} absent. A transaction that commits later
     * and has changes from before the drop is open at one of them. Before PostgreSQL 18 the first one ends the stream. If that precedes
     * the creation, {@link #skipFailures} tries each transaction instead.
     */
    List<Long> listDropPositions(List<String> names, long startPosition) throws SQLException, InterruptedException {
        List<Long> positions = new ArrayList<>();
        for (String name : names) {
            Result result = runProbe(List.of(name), startPosition, Long.MAX_VALUE);
            positions.add(result.failurePosition());
            positions.addAll(result.warningPositions());
        }
        positions.removeIf(position -> position == NO_FAILURE || position >= endPosition);
        return positions;
    }

    /**
     * Throws if a dropped one of {@code names} fails within the first transaction, and {@code streamNames} lack changes that it has sent,
     * or later changes that another of {@code names} would send.
     */
    private void requireAllChanges(List<String> streamNames, List<String> names, long position)
            throws SQLException, InterruptedException {
        for (String name : names) {
            if (streamNames.contains(name) || publisher.hasPublication(name)) {
                continue;
            }
            Result dropped = runProbe(List.of(name), position, 1);
            if (dropped.isInTransaction()) {
                requireEarlierChanges(streamNames, name, dropped, position);
            }
            // An added publication also fails before its creation, when an absent one of streamNames may have had all
            // tables.
            if (dropped.hasFailed()
                    && dropped.failurePosition() < endPosition
                    && (isPreviousPublication(name) || !publisher.hasAbsentPublication(streamNames))) {
                requireLaterChanges(streamNames, names, name, dropped.failurePosition(), position);
            }
        }
    }

    private boolean isPreviousPublication(String name) {
        return entry.definition().listSwitches().stream()
                .limit(1)
                .anyMatch(first -> first.previousNames().contains(name));
    }

    private void requireEarlierChanges(List<String> streamNames, String droppedName, Result dropped, long position)
            throws SQLException, InterruptedException {
        Multiset<Integer> streamOids = streamNames.isEmpty()
                ? ImmutableMultiset.of()
                : runProbe(streamNames, position, 1, dropped.failurePosition()).changedOids();
        rejectTables(
                oid -> dropped.changedOids().count(oid) > streamOids.count(oid),
                "that only publication \"%s\" had, and changes from after the drop of that publication"
                        .formatted(droppedName));
    }

    /** No stream shows the changes from {@code dropPosition} on if their publication is younger than the transaction's first change. */
    private void requireLaterChanges(
            List<String> streamNames, List<String> names, String droppedName, long dropPosition, long position)
            throws SQLException, InterruptedException {
        // The catalog does not have the tables of an absent publication, so only its changes show them.
        List<String> absentNames = publisher.listAbsentPublications(streamNames);
        Multiset<Integer> sentOids = absentNames.isEmpty()
                ? ImmutableMultiset.of()
                : Multisets.difference(
                        runProbe(absentNames, position, 1).changedOids(),
                        runProbe(absentNames, position, 1, dropPosition).changedOids());
        List<Integer> omittedOids = listCopiedTables().stream()
                .map(Subscription.Table::publisherOid)
                .filter(publisher.listExclusiveTableOids(names, streamNames)::contains)
                .toList();
        if (!omittedOids.isEmpty()) {
            Multiset<Integer> changedOids =
                    new CommitInspector(publisher).countChangedOids(omittedOids, position, endPosition, dropPosition);
            rejectTables(
                    oid -> changedOids.count(oid) > sentOids.count(oid),
                    "from after the drop of publication \"%s\", and changes from before the creation of the table's new publication"
                            .formatted(droppedName));
        }
    }

    private void rejectTables(IntPredicate lacksChanges, String changeDescription) {
        for (Subscription.Table table : listCopiedTables()) {
            if (lacksChanges.test(table.publisherOid())) {
                throw new WharfException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "the publisher cannot send a transaction that has changes of table %s %s"
                                        .formatted(table.name().formatSql(), changeDescription))
                        .withHint("Copy the table again, or create the subscription again on empty tables.");
            }
        }
    }

    /** Returns the tables whose copy precedes {@link #endPosition}. */
    private List<Subscription.Table> listCopiedTables() {
        return entry.definition().tables().stream()
                .filter(table -> table.copyPosition() != Subscription.UNCOPIED && table.copyPosition() < endPosition)
                .toList();
    }

    private PublicationProbe withEndPosition(long position) {
        return new PublicationProbe(entry, publisher, position);
    }

    private Range findExistenceRange(List<String> names, List<String> earlierNames, long position)
            throws SQLException, InterruptedException {
        List<String> existingNames = new ArrayList<>();
        Map<String, Result> droppedResults = new LinkedHashMap<>();
        Map<String, Result> addedResults = new LinkedHashMap<>();
        long rangeEnd = endPosition;
        for (String name : names) {
            if (!publisher.hasRecentPublication(List.of(name))) {
                existingNames.add(name);
                continue;
            }
            Result result = runProbe(List.of(name), position, Long.MAX_VALUE);
            boolean exists = publisher.hasPublication(name);
            if (exists && !result.hasFailed()) {
                existingNames.add(name);
            } else if (result.decodedPosition() > position) {
                // A stream may fail at any change after this commit, before it has reported a later position.
                existingNames.add(name);
                rangeEnd = Math.min(rangeEnd, result.decodedPosition());
            } else if (result.hasFailed() && (exists || !earlierNames.contains(name))) {
                addedResults.put(name, result);
            } else if (result.hasFailed()) {
                droppedResults.put(name, result);
            }
        }
        long firstAddedFailure = Long.MAX_VALUE;
        for (Map.Entry<String, Result> added : addedResults.entrySet()) {
            long failurePosition = added.getValue().failurePosition();
            rangeEnd = withEndPosition(rangeEnd).skipFailures(added.getKey(), position, failurePosition);
            firstAddedFailure = Math.min(firstAddedFailure, failurePosition);
        }
        for (Map.Entry<String, Result> dropped : droppedResults.entrySet()) {
            Result result = dropped.getValue();
            if (firstAddedFailure >= result.failurePosition()) {
                continue;
            }
            // The publication that replaces it was absent for a change from before the drop.
            if (result.isInTransaction() && earlierNames.containsAll(existingNames)) {
                throw new WharfException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "the publisher cannot send a transaction that has changes from before the creation of the new publications and from after the drop of publication \"%s\""
                                        .formatted(dropped.getKey()))
                        .withHint("Create the subscription again on empty tables.");
            }
            rangeEnd = withEndPosition(rangeEnd).skipFailures(dropped.getKey(), position, result.failurePosition());
        }
        return new Range(existingNames, rangeEnd);
    }

    /** While {@code names} conflict, each transaction belongs to the first of the {@code alternatives} that yield most of its changes. */
    private Range findCompatibleRange(List<String> names, List<List<String>> alternatives, long position)
            throws SQLException, InterruptedException {
        Result combined = runProbe(names, position, Long.MAX_VALUE);
        if (combined.conflict() == null) {
            return new Range(names, endPosition);
        } else if (combined.decodedPosition() > position) {
            return new Range(names, combined.decodedPosition());
        } else if (combined.failurePosition() >= endPosition) {
            return new Range(List.of(), endPosition);
        }
        NavigableMap<Long, List<String>> namesByTransactionEnd = new TreeMap<>();
        Map<Long, Long> maxChangeCounts = new HashMap<>();
        long comparedPosition = endPosition;
        boolean hasAlternative = false;
        List<List<String>> usableLists = alternatives.stream()
                .map(list -> list.stream().filter(names::contains).toList())
                .filter(list -> !list.isEmpty())
                .distinct()
                .toList();
        for (List<String> alternative : usableLists) {
            Result result = runProbe(alternative, position, MAX_COUNTED_TRANSACTIONS);
            if (result.conflict() != null && result.decodedPosition() == position) {
                continue;
            } else if (result.conflict() != null || result.changeCounts().size() == MAX_COUNTED_TRANSACTIONS) {
                comparedPosition = Math.min(comparedPosition, result.decodedPosition());
            }
            hasAlternative = true;
            result.changeCounts().forEach((transactionEnd, changeCount) -> {
                if (changeCount > maxChangeCounts.getOrDefault(transactionEnd, -1L)) {
                    maxChangeCounts.put(transactionEnd, changeCount);
                    namesByTransactionEnd.put(transactionEnd, alternative);
                }
            });
        }
        if (!hasAlternative) {
            throw combined.conflict();
        } else if (namesByTransactionEnd.isEmpty()) {
            return new Range(List.of(), endPosition);
        }
        List<String> firstNames = namesByTransactionEnd.firstEntry().getValue();
        long rangeEnd = namesByTransactionEnd.firstKey();
        for (Map.Entry<Long, List<String>> transaction : namesByTransactionEnd.entrySet()) {
            if (transaction.getKey() > comparedPosition
                    || !transaction.getValue().equals(firstNames)) {
                break;
            }
            rangeEnd = transaction.getKey();
        }
        return new Range(firstNames, rangeEnd);
    }

    /** Returns the first position after {@code position} from which {@code name} yields a transaction, or {@link #endPosition}. */
    private long skipFailures(String name, long position, long firstFailure) throws SQLException, InterruptedException {
        // A publication that has not been dropped was also absent for each commit before a change that fails.
        boolean exists = publisher.hasPublication(name);
        long start = position;
        long failure = firstFailure;
        long stepBytes = INITIAL_STEP_BYTES;
        boolean hasUpperBound = false;
        // No transaction before start is decoded with the publication, and a stream from start fails at failure.
        while (failure != NO_FAILURE && start < endPosition) {
            // The transaction that fails commits after its change.
            start = Math.min(Math.max(start, failure), endPosition);
            long candidate = Math.min(start + stepBytes, endPosition);
            long candidateFailure = findImmediateFailure(name, candidate);
            if (candidateFailure == failure) {
                start = candidate;
                stepBytes = hasUpperBound ? Math.max(MIN_STEP_BYTES, stepBytes / 2) : 2 * stepBytes;
            } else if (exists && candidateFailure > start) {
                start = Math.min(candidateFailure, endPosition);
                failure = findImmediateFailure(name, start);
                stepBytes = hasUpperBound ? Math.max(MIN_STEP_BYTES, stepBytes / 2) : 2 * stepBytes;
            } else if (stepBytes == MIN_STEP_BYTES) {
                start = candidate;
                failure = candidateFailure;
                stepBytes = INITIAL_STEP_BYTES;
                hasUpperBound = false;
            } else {
                stepBytes /= 2;
                hasUpperBound = true;
            }
        }
        return start;
    }

    private long findImmediateFailure(String name, long position) throws SQLException, InterruptedException {
        return position >= endPosition
                ? NO_FAILURE
                : runProbe(List.of(name), position, 1).failurePosition();
    }

    private Result runProbe(List<String> names, long position, long maxTransactionCount)
            throws SQLException, InterruptedException {
        return runProbe(names, position, maxTransactionCount, Long.MAX_VALUE);
    }

    /** {@link Result#changedOids} has only the changes before {@code changeEndPosition}. */
    private Result runProbe(List<String> names, long position, long maxTransactionCount, long changeEndPosition)
            throws SQLException, InterruptedException {
        Multiset<Integer> changedOids = HashMultiset.create();
        publisher.releaseSlot(entry);
        ChangeDecoder decoder = new ChangeDecoder();
        NavigableMap<Long, Long> changeCounts = new TreeMap<>();
        long decodedPosition = position;
        long transactionCount = 0;
        long changeCount = 0;
        boolean isInTransaction = false;
        List<Long> warningPositions = new ArrayList<>();
        try (Publisher source = new Publisher(entry.definition(), true);
                ReplicationStream stream = source.openStream(entry, names, position)) {
            stream.getInput().setNoticeListener(notice -> warningPositions.add(parseChangePosition(notice)));
            while (Math.max(decodedPosition, stream.getSentPosition()) < endPosition
                    && transactionCount < maxTransactionCount) {
                ByteBuffer message = stream.readPending();
                stream.getInput().releaseMemory();
                if (message == null) {
                    Thread.sleep(POLL_INTERVAL);
                    continue;
                }
                switch (message.get(message.position())) {
                    case 'B' -> {
                        if (decoder.decodeMessage(message) instanceof ChangeDecoder.Begin begin
                                && begin.commitPosition() >= endPosition) {
                            return new Result(
                                    decodedPosition,
                                    NO_FAILURE,
                                    null,
                                    false,
                                    warningPositions,
                                    changeCounts,
                                    changedOids);
                        }
                        isInTransaction = true;
                        changeCount = 0;
                    }
                    case 'I', 'U', 'D', 'T' -> {
                        changeCount++;
                        if (ReplicationStream.getChangePosition(message) < changeEndPosition) {
                            changedOids.addAll(ChangeDecoder.readChangedOids(message));
                        }
                    }
                    case 'C' -> {
                        if (decoder.decodeMessage(message) instanceof ChangeDecoder.Commit commit) {
                            decodedPosition = commit.endPosition();
                        }
                        isInTransaction = false;
                        if (++transactionCount <= MAX_COUNTED_TRANSACTIONS) {
                            changeCounts.put(decodedPosition, changeCount);
                        }
                    }
                    default -> {}
                }
            }
            return new Result(decodedPosition, NO_FAILURE, null, false, warningPositions, changeCounts, changedOids);
        } catch (PSQLException error) {
            long failurePosition = parseChangePosition(error.getServerErrorMessage());
            boolean isConflict = SqlState.FEATURE_NOT_SUPPORTED.getCode().equals(error.getSQLState());
            if (!(isConflict || SqlState.UNDEFINED_OBJECT.getCode().equals(error.getSQLState()))
                    || failurePosition == NO_FAILURE) {
                throw error;
            }
            return new Result(
                    decodedPosition,
                    failurePosition,
                    isConflict ? error : null,
                    isInTransaction,
                    warningPositions,
                    changeCounts,
                    changedOids);
        }
    }

    private static long parseChangePosition(@Nullable ServerErrorMessage message) {
        Matcher context = CHANGE_POSITION.matcher(message == null ? "" : String.valueOf(message.getWhere()));
        return context.lookingAt() ? Publisher.parsePosition(context.group(1)) : NO_FAILURE;
    }
}
