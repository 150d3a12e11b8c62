package io.wharf.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.protocol.BlobFormat;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaQueriesTest {
    @Test
    void fullReplicaExpiresTheUploadOfAClientButNotItsOwnFetch() {
        List<Object> expiredBlobIds = new ArrayList<>();
        BlobStore fullStore = Reflection.newProxy(BlobStore.class, (_, method, arguments) -> switch (method.getName()) {
            case "hasSpace" -> false;
            case "expireUpload" -> expiredBlobIds.add(arguments[0]);
            default -> throw new AssertionError("unexpected call of " + method);
        });
        ReplicaQueries queries = new ReplicaQueries(null, fullStore);

        for (String groupName : List.of("etl", Peer.BULK_GROUP)) {
            BlobBlocks blocks = BlobBlocks.newBuilder()
                    .setBlobId(ByteString.copyFromUtf8("blob-" + groupName))
                    .setSizeBytes(1)
                    .setBlockCount(1)
                    .build();
            Request request = Request.newBuilder()
                    .setBulkGroup(groupName)
                    .setWriteBlocks(BlobFormat.encodeBlocks(blocks, (_, _) -> {}))
                    .build();
            assertThat(queries.answerRequest(request).getCode()).isEqualTo(Reply.Code.NO_SPACE);
        }

        assertThat(expiredBlobIds).containsExactly(ByteString.copyFromUtf8("blob-etl"));
    }
}
