package io.wharf.store.protocol;

import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.Ballot;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The recent write ids that each value carries, by which a retried write learns whether it already took effect. */
final class Lineage {
    private static final int MAX_ANCESTOR_COUNT = 64;

    private Lineage() {}

    static Value createSuccessor(KeyRecord current, Value template, Ballot writeId) {
        List<Ballot> ancestors = listWriteIds(current);
        return template.toBuilder()
                .setWriteId(writeId)
                .addAllAncestors(ancestors.subList(0, Math.min(ancestors.size(), MAX_ANCESTOR_COUNT)))
                .build();
    }

    /**
     * Returns the one of {@code attempts}, which ascend, that {@code current} is or descends from, or empty if there
     * is none. Throws {@link StoreUnavailableException} if later writes or a purge have removed the evidence.
     */
    static Optional<Ballot> findOwnWrite(KeyRecord current, List<Ballot> attempts, long purgedEpoch) {
        if (attempts.isEmpty()) {
            return Optional.empty();
        }
        List<Ballot> writeIds = listWriteIds(current);
        for (Ballot writeId : writeIds) {
            if (attempts.contains(writeId)) {
                return Optional.of(writeId);
            }
            if (Records.isHigher(attempts.getFirst(), writeId)) {
                return Optional.empty();
            }
        }
        if (writeIds.size() > MAX_ANCESTOR_COUNT
                || attempts.getFirst().getEpoch() <= purgedEpoch - Records.PURGE_EPOCH_LAG) {
            throw new StoreUnavailableException(
                    "the outcome of the write of key " + current.getKey().toStringUtf8() + " is hidden by later writes",
                    null);
        }
        return Optional.empty();
    }

    private static List<Ballot> listWriteIds(KeyRecord record) {
        List<Ballot> writeIds = new ArrayList<>();
        if (record.hasValue()) {
            writeIds.add(record.getValue().getWriteId());
            writeIds.addAll(record.getValue().getAncestorsList());
        }
        return writeIds;
    }
}
