package io.wharf.store.protocol;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;

/** Assigns keys to shards, and shards to three of {@code nodeCount} nodes. All keys of one log share a shard. */
public record ShardLayout(int nodeCount) {
    public static final int REPLICA_COUNT = 3;

    public ShardLayout {
        if (nodeCount < REPLICA_COUNT) {
            throw new IllegalArgumentException("the store needs at least 3 nodes, but " + nodeCount + " are listed");
        }
    }

    public int getShardCount() {
        return nodeCount == REPLICA_COUNT ? 1 : nodeCount;
    }

    public int getShard(ByteString key) {
        return LogKeys.hashKey(key, LogKeys.DIGIT_COUNT, getShardCount());
    }

    public List<Integer> getNodes(int shard) {
        return List.of(shard, (shard + 1) % nodeCount, (shard + 2) % nodeCount);
    }

    public List<Integer> getShards(int node) {
        return IntStream.range(0, getShardCount())
                .filter(shard -> getNodes(shard).contains(node))
                .boxed()
                .toList();
    }
}
