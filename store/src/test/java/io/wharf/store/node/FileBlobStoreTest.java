package io.wharf.store.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.protocol.BlobFormat;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileBlobStoreTest {
    @Test
    void deletesARefusedUploadBeforeAnIdleOne(@TempDir Path directory) throws IOException {
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        FileBlobStore blobs = new FileBlobStore(
                new NodeDirectory(new StorageNodeConfig(directory, 0, Map.of(0, address, 1, address, 2, address))),
                new BulkWritePacer(Ticker.systemTicker()));
        assertThat(blobs.writeChunk(createChunk("idle", 0))).isFalse();
        assertThat(blobs.writeChunk(createChunk("refused", 0))).isFalse();

        blobs.expireUpload(ByteString.copyFromUtf8("refused"));

        await().atMost(Duration.ofSeconds(30)).untilAsserted(() -> {
            blobs.reclaimSpace();
            assertThat(directory.resolve("uploads").toFile().list()).hasSize(1);
        });
        assertThat(blobs.writeChunk(createChunk("refused", 1))).isFalse();
        assertThat(blobs.writeChunk(createChunk("idle", 1))).isTrue();
    }

    /** Returns one of the two chunks of a blob of zeros. */
    private static BlobBlocks createChunk(String blobId, long chunkIndex) {
        long blockCount = 2L * BlobFormat.CHUNK_BLOCK_COUNT;
        BlobBlocks blob = BlobBlocks.newBuilder()
                .setBlobId(ByteString.copyFromUtf8(blobId))
                .setSizeBytes(blockCount * BlobFormat.BLOCK_BYTES)
                .build();
        return BlobFormat.encodeBlocks(
                BlobFormat.selectChunk(blob, chunkIndex * BlobFormat.CHUNK_BLOCK_COUNT, blockCount), (_, _) -> {});
    }
}
