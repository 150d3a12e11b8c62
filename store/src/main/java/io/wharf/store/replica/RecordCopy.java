package io.wharf.store.replica;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.store.proto.Ballot;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.RecordList;
import io.wharf.store.protocol.Records;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.replica.Differences.Difference;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Changes the records of the local replica, which must not be voting, to match those of another. */
final class RecordCopy {
    private static final int KEYS_PER_FETCH = 512;

    /** What a copy does with a record whose value the source has lost. An omitted value is chosen, so its ballot is always copied. */
    enum LostValues {
        /** Installs the ballot, for which the local replica may have voted, so that no older value can be chosen. */
        COPY,
        SKIP
    }

    private RecordCopy() {}

    /** Removes each record whose value is lost, or that {@code source} does not hold at the same ballot. */
    static void discardDifferingRecords(Peer self, Peer source) {
        ValueRepair.findLostValues(self, records -> discardRecords(self, records));
        Differences.findDifferences(self, source, differences -> {
            List<KeyRecord> records = differences.stream()
                    .filter(difference -> !difference.localBallot().equals(Ballot.getDefaultInstance()))
                    .map(difference -> KeyRecord.newBuilder()
                            .setKey(difference.key())
                            .setBallot(difference.localBallot())
                            .build())
                    .toList();
            discardRecords(self, records);
        });
    }

    /** Removes each unreadable record that {@code completeSource}, which holds every chosen one, has not accepted. */
    static void discardUnchosenLostValues(Peer self, Peer completeSource) {
        Differences.findDifferences(
                self,
                completeSource,
                differences -> discardRecords(
                        self,
                        differences.stream()
                                .filter(difference -> !difference.isRemoteHigher())
                                .map(difference -> self.fetchRecord(difference.key()))
                                .filter(record -> record.getValueLost() && !record.getValueOmitted())
                                .toList()));
    }

    private static void discardRecords(Peer self, List<KeyRecord> records) {
        for (List<KeyRecord> batch : Lists.partition(records, KEYS_PER_FETCH)) {
            self.callInGeneration(self.shard()
                    .createRequest()
                    .setDiscardRecords(RecordList.newBuilder().addAllRecords(batch)));
        }
    }

    /**
     * Installs, for each key, the highest record of {@code sources} if it exceeds the local one. It never installs a lower
     * one first: after an interrupted copy, that record would be on two replicas and so look chosen. Returns
     * whether it skipped no record.
     */
    @CanIgnoreReturnValue
    static boolean copyHigherRecords(Peer self, List<Peer> sources, LostValues lostValues) {
        return copyHigherRecords(self, sources, lostValues, UnaryOperator.identity());
    }

    /** {@code batchMapper} turns each batch of fetched records into those to install. */
    @CanIgnoreReturnValue
    static boolean copyHigherRecords(
            Peer self, List<Peer> sources, LostValues lostValues, UnaryOperator<List<KeyRecord>> batchMapper) {
        AtomicBoolean isComplete = new AtomicBoolean(true);
        Predicate<KeyRecord> filter = record -> {
            if (record.getValueLost() && !record.getValueOmitted() && lostValues == LostValues.SKIP) {
                isComplete.set(false);
                return false;
            }
            return true;
        };
        UnaryOperator<List<KeyRecord>> selector =
                records -> batchMapper.apply(records.stream().filter(filter).toList());
        for (Peer source : sources) {
            Differences.findDifferences(self, source, differences -> {
                List<KeyRecord> keys = differences.stream()
                        .filter(Difference::isRemoteHigher)
                        .map(difference -> KeyRecord.newBuilder()
                                .setKey(difference.key())
                                .setBallot(difference.remoteBallot())
                                .build())
                        .toList();
                for (List<KeyRecord> batch : Lists.partition(keys, KEYS_PER_FETCH)) {
                    Set<KeyRecord> remainingKeys = new LinkedHashSet<>(batch);
                    for (Peer other : sources) {
                        if (other.node() != source.node()) {
                            List<KeyRecord> supersededKeys = selectSupersededKeys(other, batch);
                            copyRecords(self, other, supersededKeys, selector);
                            supersededKeys.forEach(remainingKeys::remove);
                        }
                    }
                    copyRecords(self, source, List.copyOf(remainingKeys), selector);
                }
            });
        }
        return isComplete.get();
    }

    /** Returns those of {@code keys} for which {@code peer} has accepted a higher ballot. */
    private static List<KeyRecord> selectSupersededKeys(Peer peer, List<KeyRecord> keys) {
        List<KeyRecord> records = peer.queryReplica(peer.shard()
                        .createRequest()
                        .setOmitContent(true)
                        .setFetchRecords(RecordList.newBuilder().addAllRecords(keys)))
                .getRecordsList();
        List<KeyRecord> supersededKeys = IntStream.range(0, records.size())
                .filter(index -> Records.isHigher(
                        records.get(index).getBallot(), keys.get(index).getBallot()))
                .mapToObj(keys::get)
                .collect(Collectors.toCollection(ArrayList::new));
        if (records.size() < keys.size()) {
            supersededKeys.addAll(selectSupersededKeys(peer, keys.subList(records.size(), keys.size())));
        }
        return supersededKeys;
    }

    private static void copyRecords(
            Peer self, Peer source, List<KeyRecord> keys, UnaryOperator<List<KeyRecord>> selector) {
        ShardClient shard = self.shard();
        TransferPacer pacer = new TransferPacer(
                shard.getEnvironment(),
                shard.getShard().hasIncoming() && self.getState().getAwaitsHandover());
        int copiedCount = 0;
        while (copiedCount < keys.size()) {
            RecordList.Builder request = RecordList.newBuilder()
                    .addAllRecords(keys.subList(copiedCount, Math.min(keys.size(), copiedCount + KEYS_PER_FETCH)));
            List<KeyRecord> records = source.queryReplica(shard.createRequest().setFetchRecords(request))
                    .getRecordsList();
            self.callInGeneration(shard.createRequest()
                    .setInstallRecords(RecordList.newBuilder().addAllRecords(selector.apply(records))));
            copiedCount += records.size();
            pacer.pauseAfterStep();
        }
    }
}
