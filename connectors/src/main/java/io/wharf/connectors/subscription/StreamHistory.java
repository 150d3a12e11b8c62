package io.wharf.connectors.subscription;

import java.util.List;

/**
 * What the publisher has sent last. A stream starts at {@code checkPosition} and must send the same again, which a publisher that has
 * returned to an earlier state does not.
 *
 * @param systemId the publisher's system identifier
 * @param commitMicros the time of the only transaction that commits from {@code checkPosition} to {@code position}, or 0 if none does
 */
record StreamHistory(
        String systemId, List<String> publicationNames, long checkPosition, long commitMicros, long position) {
    static StreamHistory createEmpty(String systemId, List<String> publicationNames, long position) {
        return new StreamHistory(systemId, publicationNames, position, 0, position);
    }

    StreamHistory addTransaction(ChangeDecoder.Begin begin, long endPosition) {
        return new StreamHistory(systemId, publicationNames, begin.commitPosition(), begin.commitMicros(), endPosition);
    }

    StreamHistory advanceTo(long newPosition) {
        return new StreamHistory(
                systemId, publicationNames, checkPosition, commitMicros, Math.max(position, newPosition));
    }

    /** Returns the part that a slot at {@code slotPosition} can send again. */
    StreamHistory discardBefore(long slotPosition) {
        return slotPosition <= checkPosition
                ? this
                : new StreamHistory(systemId, publicationNames, slotPosition, 0, position);
    }
}
