package io.wharf.store.replica;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.RecordList;
import io.wharf.store.protocol.LogKeys;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A full replica stores only the ballot of a record whose value both other replicas hold. That ballot forms a quorum with
 * either of them. {@link ValueRepair} fetches the value once there is space.
 */
final class OmittedValues {
    private static final int MAX_RESERVED_LOG_ENTRY_BYTES = 256;

    private OmittedValues() {}

    /** Leases, fences and the collector's records must be writable, or a full store could never be emptied. */
    static boolean mayUseReserve(ByteString key, long sizeBytes) {
        return !LogKeys.isLogKey(key) || sizeBytes <= MAX_RESERVED_LOG_ENTRY_BYTES;
    }

    static boolean mayUseReserve(KeyRecord record) {
        return mayUseReserve(record.getKey(), record.getValue().getSizeBytes());
    }

    static KeyRecord omitValue(KeyRecord chosen) {
        return KeyRecord.newBuilder()
                .setKey(chosen.getKey())
                .setBallot(chosen.getBallot())
                .setValueLost(true)
                .setValueOmitted(true)
                .build();
    }

    /** Returns {@code records} without the values that may not use the reserve, and that all {@code peers} hold at the same ballot. */
    static List<KeyRecord> omitReplicatedValues(List<KeyRecord> records, List<Peer> peers) {
        Set<KeyRecord> replicatedRecords = records.stream()
                .filter(record -> !mayUseReserve(record))
                .map(OmittedValues::removeContent)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        for (Peer peer : peers) {
            replicatedRecords.retainAll(Set.copyOf(peer.queryReplica(peer.shard()
                            .createRequest()
                            .setOmitContent(true)
                            .setFetchRecords(RecordList.newBuilder().addAllRecords(replicatedRecords)))
                    .getRecordsList()));
        }
        return records.stream()
                .map(record -> replicatedRecords.contains(removeContent(record)) ? omitValue(record) : record)
                .toList();
    }

    private static KeyRecord removeContent(KeyRecord record) {
        return record.toBuilder().clearContent().build();
    }
}
