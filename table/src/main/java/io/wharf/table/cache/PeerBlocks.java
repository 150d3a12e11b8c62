package io.wharf.table.cache;

import io.wharf.table.encoding.ByteRange;
import io.wharf.table.proto.ObjectReference;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The block caches of the other nodes of a group. Each object has one home node, which caches it for all of them. */
public interface PeerBlocks {
    /** A group of one node. */
    PeerBlocks NONE = _ -> null;

    /** Another node. */
    interface HomeNode {
        /** Returns the result of that node's {@link BlockCache#readRangesForPeer}, or empty if it fails or is late. */
        Optional<List<ByteBuffer>> tryReadRanges(ObjectReference object, List<ByteRange> ranges);
    }

    /** Returns null if this node is the home of the object. */
    @Nullable
    HomeNode findHomeNode(String objectKey);
}
