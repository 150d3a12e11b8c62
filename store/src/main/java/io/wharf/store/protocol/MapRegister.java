package io.wharf.store.protocol;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.MapNode;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.proto.Value;
import java.util.function.Predicate;

/** The register that chooses the versions of the shard map. While it is absent, the initial map holds. */
public final class MapRegister {
    /** Not valid UTF-8, so no object has this key, and it sorts after all of theirs. */
    public static final ByteString KEY = ByteString.fromHex("ff").concat(ByteString.copyFromUtf8("shard map"));

    private final ShardRouter router;
    private final Proposer proposer;

    public MapRegister(ShardRouter router) {
        this.router = router;
        this.proposer = new Proposer(router, router::getShard);
    }

    /** Returns a map at least as new as every one that was chosen before the call. */
    public ShardLayout readLayout() {
        KeyRecord record = proposer.readRecord(KEY, true).record();
        if (Records.isLive(record)) {
            router.adoptMap(Messages.parseMessage(ShardMap.parser(), record.getContent()));
        }
        return router.getLayout();
    }

    /** Makes {@code map} the next version and tells the nodes, or returns false if another map has that version. */
    public boolean tryWriteMap(ShardMap map) {
        ByteString content = map.toByteString();
        KeyRecord base = proposer.readRecord(KEY, true).record();
        long baseVersion = Records.isLive(base)
                ? Messages.parseMessage(ShardMap.parser(), base.getContent()).getVersion()
                : ShardLayout.INITIAL_VERSION;
        Predicate<KeyRecord> isUnchanged = current -> Records.isLive(base)
                ? current.getValue().getWriteId().equals(base.getValue().getWriteId())
                : !Records.isLive(current);
        Value value = Value.newBuilder().setSizeBytes(content.size()).build();
        if (map.getVersion() != baseVersion + 1
                || proposer.writeValue(KEY, new Proposer.Write(isUnchanged, value, content, () -> {}))
                        .isEmpty()) {
            return false;
        }
        router.adoptMap(map);
        router.sendMap(map.getNodesList().stream()
                .filter(node -> node.getState() != MapNode.State.REMOVED)
                .map(MapNode::getIndex)
                .toList());
        return true;
    }
}
