package io.wharf.store.protocol;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import io.wharf.store.proto.Ballot;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.VoteBatch;
import io.wharf.store.protocol.Proposer.Write;
import io.wharf.store.protocol.ShardClient.Round;
import java.util.ArrayList;
import java.util.List;

/** Deletes many keys with one prepare and one accept for each batch. A key that needs more is left to the {@link Proposer}. */
final class BatchDeleter {
    /** Bounds how long a batch delays the commits that share the replica's writing thread. */
    private static final int KEYS_PER_BATCH = 32;

    private final ShardRouter router;
    private final Proposer proposer;

    BatchDeleter(ShardRouter router, Proposer proposer) {
        this.router = router;
        this.proposer = proposer;
    }

    /** {@code keys} must be distinct. */
    void deleteKeys(List<ByteString> keys) {
        for (List<ByteString> shardKeys :
                Multimaps.asMap(Multimaps.index(keys, router::getShard)).values()) {
            for (List<ByteString> batch : Lists.partition(shardKeys, KEYS_PER_BATCH)) {
                // A single delete learns the epoch, ballot or map for which the batch was refused.
                for (int index = 0;
                        index < batch.size() && !tryDeleteBatch(batch.subList(index, batch.size()));
                        index++) {
                    deleteKey(batch.get(index), List.of());
                }
            }
        }
    }

    /** Returns false, with nothing deleted, unless one quorum promises all of {@code keys}. */
    private boolean tryDeleteBatch(List<ByteString> keys) {
        ShardClient shard = router.getShard(keys.getFirst());
        if (!keys.stream().map(router::getShard).allMatch(shard::equals)) {
            return false;
        }
        Ballot ballot = proposer.createBallot(shard);
        VoteBatch.Builder prepares = VoteBatch.newBuilder();
        keys.forEach(key -> prepares.addPreparesBuilder().setKey(key).setBallot(ballot));
        Round promises = runRound(shard, prepares, keys.getFirst());
        if (!promises.hasQuorum()) {
            return false;
        }
        VoteBatch.Builder accepts = VoteBatch.newBuilder();
        List<ByteString> undecidedKeys = new ArrayList<>();
        for (int index = 0; index < keys.size(); index++) {
            KeyRecord current = promises.quorum().getFirst().reply().getRecords(index);
            if (current.getValueLost()
                    || !current.equals(promises.quorum().getLast().reply().getRecords(index))) {
                undecidedKeys.add(keys.get(index));
            } else if (Records.isLive(current)) {
                accepts.addAcceptsBuilder()
                        .getRecordBuilder()
                        .setKey(keys.get(index))
                        .setBallot(ballot)
                        .setValue(Lineage.createSuccessor(current, Write.DELETE.value(), ballot));
            }
        }
        if (accepts.getAcceptsCount() > 0
                && !runRound(shard, accepts, keys.getFirst()).hasQuorum()) {
            accepts.getAcceptsList()
                    .forEach(accept -> deleteKey(accept.getRecord().getKey(), List.of(ballot)));
        }
        undecidedKeys.forEach(key -> deleteKey(key, List.of()));
        return true;
    }

    private void deleteKey(ByteString key, List<Ballot> earlierAttempts) {
        var _ = proposer.continueWrite(key, Write.DELETE, earlierAttempts);
    }

    private static Round runRound(ShardClient shard, VoteBatch.Builder votes, ByteString firstKey) {
        return shard.runRound(shard.createRequest().setVoteBatch(votes), shard.startTimer(firstKey));
    }
}
