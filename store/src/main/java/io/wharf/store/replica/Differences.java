package io.wharf.store.replica;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.wharf.store.proto.Ballot;
import io.wharf.store.proto.BucketList;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.Request;
import io.wharf.store.protocol.Records;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Finds the keys on which two replicas differ, scanning only the buckets whose digests differ. */
final class Differences {
    private static final int BUCKETS_PER_REQUEST = 32;

    /** A key's accepted ballots. The default ballot means that nothing is accepted. */
    record Difference(ByteString key, Ballot localBallot, Ballot remoteBallot) {
        boolean isRemoteHigher() {
            return Records.isHigher(remoteBallot, localBallot);
        }
    }

    private Differences() {}

    /** Passes the differences to {@code consumer} in non-empty batches. Keys written meanwhile may be missed. */
    static void findDifferences(Peer local, Peer remote, Consumer<List<Difference>> consumer) {
        Map<Integer, Long> localDigests = fetchDigests(local);
        Map<Integer, Long> remoteDigests = fetchDigests(remote);
        Set<Integer> buckets = new TreeSet<>(Sets.union(localDigests.keySet(), remoteDigests.keySet()));
        buckets.removeIf(bucket -> Objects.equals(localDigests.get(bucket), remoteDigests.get(bucket)));
        for (List<Integer> batch : Iterables.partition(buckets, BUCKETS_PER_REQUEST)) {
            Map<ByteString, Ballot> localBallots = fetchBallots(local, batch);
            Map<ByteString, Ballot> remoteBallots = fetchBallots(remote, batch);
            List<Difference> differences = new ArrayList<>();
            for (ByteString key : Sets.union(localBallots.keySet(), remoteBallots.keySet())) {
                Ballot localBallot = localBallots.getOrDefault(key, Ballot.getDefaultInstance());
                Ballot remoteBallot = remoteBallots.getOrDefault(key, Ballot.getDefaultInstance());
                if (!localBallot.equals(remoteBallot)) {
                    differences.add(new Difference(key, localBallot, remoteBallot));
                }
            }
            if (!differences.isEmpty()) {
                consumer.accept(differences);
            }
        }
    }

    private static Map<Integer, Long> fetchDigests(Peer peer) {
        return peer.queryReplica(peer.shard().createRequest().setGetDigests(true))
                .getDigestsMap();
    }

    private static Map<ByteString, Ballot> fetchBallots(Peer peer, List<Integer> buckets) {
        Request.Builder request = peer.shard()
                .createRequest()
                .setScanBuckets(BucketList.newBuilder().addAllBuckets(buckets));
        Map<ByteString, Ballot> ballots = new LinkedHashMap<>();
        for (KeyRecord record : peer.queryReplica(request).getRecordsList()) {
            ballots.put(record.getKey(), record.getBallot());
        }
        return ballots;
    }
}
