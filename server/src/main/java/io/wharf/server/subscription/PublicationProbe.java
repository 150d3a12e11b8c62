package io.wharf.server.subscription;

import io.wharf.common.SqlState;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * Finds the ranges of a backlog in which a stream can name a publication. Before PostgreSQL 18, a stream fails at each change for which
 * one of its publications did not exist, and no catalog has the position of a publication's creation. A probe confirms no position.
 *
 * @param publisher the run's connection. Closing it ends the search
 * @param endPosition no transaction that commits at or after it is read
 */
record PublicationProbe(SubscriptionStore.Entry entry, Publisher publisher, long endPosition) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
    private static final long INITIAL_STEP_BYTES = 64;
    private static final long NO_FAILURE = -1;

    /** The context of a decoding error ends with the position of the change, in any language. */
    private static final Pattern CHANGE_POSITION = Pattern.compile("(?s).*\\b([0-9A-F]{1,8}/[0-9A-F]{1,8})\\b");

    /** A stream can have {@code publicationNames}, which may be empty, up to {@code endPosition}. */
    record Range(List<String> publicationNames, long endPosition) {}

    /** {@code decodedPosition} is the end of the last transaction that was sent, or the start. {@code failurePosition} is that of the change that then failed. */
    private record Result(long decodedPosition, long failurePosition) {}

    /** Returns the range that begins at {@code position}. Those of {@code names} that are in {@code earlierNames} existed before it. */
    Range findRange(List<String> names, List<String> earlierNames, long position)
            throws SQLException, InterruptedException {
        List<String> existingNames = new ArrayList<>();
        long rangeEnd = endPosition;
        for (String name : names) {
            if (!publisher.hasRecentPublication(List.of(name))) {
                existingNames.add(name);
                continue;
            }
            Result result = runProbe(name, position, false);
            boolean exists = publisher.hasPublication(name);
            boolean fails = result.failurePosition() != NO_FAILURE;
            if (exists && !fails) {
                existingNames.add(name);
            } else if (result.decodedPosition() > position) {
                // A stream may fail at any change after this commit, before it has reported a later position.
                existingNames.add(name);
                rangeEnd = Math.min(rangeEnd, result.decodedPosition());
            } else if (fails && (exists || !earlierNames.contains(name))) {
                rangeEnd = Math.min(rangeEnd, skipFailures(name, position, result.failurePosition()));
            }
        }
        return new Range(existingNames, rangeEnd);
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
            long candidate = Math.min(start + stepBytes, endPosition);
            long candidateFailure = findImmediateFailure(name, candidate);
            if (candidateFailure == failure) {
                start = candidate;
                stepBytes = hasUpperBound ? Math.max(1, stepBytes / 2) : 2 * stepBytes;
            } else if (exists && candidateFailure > start) {
                start = Math.min(candidateFailure, endPosition);
                failure = findImmediateFailure(name, start);
                stepBytes = hasUpperBound ? Math.max(1, stepBytes / 2) : 2 * stepBytes;
            } else if (stepBytes == 1) {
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
                : runProbe(name, position, true).failurePosition();
    }

    private Result runProbe(String name, long position, boolean stopsAtFirstCommit)
            throws SQLException, InterruptedException {
        publisher.releaseSlot(entry);
        ChangeDecoder decoder = new ChangeDecoder();
        long decodedPosition = position;
        try (Publisher source = new Publisher(entry.definition(), true);
                ReplicationStream stream = source.openStream(entry, List.of(name), position)) {
            while (stream.getSentPosition() < endPosition) {
                ByteBuffer message = stream.readPending();
                stream.getInput().releaseMemory();
                if (message == null) {
                    Thread.sleep(POLL_INTERVAL);
                } else if (message.get(message.position()) == 'C'
                        && decoder.decodeMessage(message) instanceof ChangeDecoder.Commit commit) {
                    decodedPosition = commit.endPosition();
                    if (stopsAtFirstCommit || decodedPosition >= endPosition) {
                        return new Result(decodedPosition, NO_FAILURE);
                    }
                }
            }
            return new Result(decodedPosition, NO_FAILURE);
        } catch (PSQLException error) {
            ServerErrorMessage message = error.getServerErrorMessage();
            Matcher context = CHANGE_POSITION.matcher(message == null ? "" : String.valueOf(message.getWhere()));
            if (!SqlState.UNDEFINED_OBJECT.getCode().equals(error.getSQLState()) || !context.lookingAt()) {
                throw error;
            }
            return new Result(decodedPosition, Publisher.parsePosition(context.group(1)));
        }
    }
}
