package io.wharf.store.replica;

import com.google.common.collect.Lists;
import io.wharf.store.proto.Ballot;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.RecordList;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.replica.Differences.Difference;
import java.util.List;

/** Changes the records of the local replica, which must not be voting, to match those of another. */
final class RecordCopy {
    private static final int KEYS_PER_FETCH = 512;

    private RecordCopy() {}

    /** Removes each record that {@code source} does not hold at the same ballot. */
    static void discardDifferingRecords(Peer self, Peer source) {
        Differences.findDifferences(self, source, differences -> {
            List<KeyRecord> records = differences.stream()
                    .filter(difference -> !difference.localBallot().equals(Ballot.getDefaultInstance()))
                    .map(difference -> KeyRecord.newBuilder()
                            .setKey(difference.key())
                            .setBallot(difference.localBallot())
                            .build())
                    .toList();
            for (List<KeyRecord> batch : Lists.partition(records, KEYS_PER_FETCH)) {
                self.callInGeneration(self.shard()
                        .createRequest()
                        .setDiscardRecords(RecordList.newBuilder().addAllRecords(batch)));
            }
        });
    }

    /** Installs each record that {@code source} holds at a higher ballot. */
    static void copyHigherRecords(Peer self, Peer source) {
        Differences.findDifferences(self, source, differences -> copyRecords(self, source, differences));
    }

    private static void copyRecords(Peer self, Peer source, List<Difference> differences) {
        ShardClient shard = self.shard();
        List<KeyRecord> keys = differences.stream()
                .filter(Difference::isRemoteHigher)
                .map(difference ->
                        KeyRecord.newBuilder().setKey(difference.key()).build())
                .toList();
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
                    .setInstallRecords(RecordList.newBuilder().addAllRecords(records)));
            copiedCount += records.size();
            pacer.pauseAfterStep();
        }
    }
}
