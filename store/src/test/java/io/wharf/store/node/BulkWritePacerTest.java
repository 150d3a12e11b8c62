package io.wharf.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BulkWritePacerTest {
    private static final int CHUNK_BYTES = (1 << 20) + 257;
    private static final long SYNC_NANOS = Duration.ofMillis(5).toNanos();

    private long nowNanos;
    private final BulkWritePacer pacer = new BulkWritePacer(new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @Test
    void slicesChunksOnlyWhileLogsAreWritten() throws IOException {
        assertThat(countSlicesOfChunk()).isEqualTo(1);

        pacer.startLogWrite().run();
        assertThat(countSlicesOfChunk()).isEqualTo(4);

        nowNanos += Duration.ofSeconds(1).toNanos();
        assertThat(countSlicesOfChunk()).isEqualTo(1);
    }

    @Test
    void writesChunkWhileALogWriteHangs() throws IOException {
        var _ = pacer.startLogWrite();

        assertThat(countSlicesOfChunk()).isEqualTo(4);
    }

    @Test
    void leavesHalfOfTheTimeToUnpacedChunks() throws IOException {
        long unpacedNanos = 0;
        while (nowNanos < Duration.ofSeconds(100).toNanos()) {
            pacer.startLogWrite().run();
            unpacedNanos += countSlicesOfChunk() == 1 ? SYNC_NANOS : 0;
        }

        assertThat(Duration.ofNanos(unpacedNanos)).isBetween(Duration.ofSeconds(48), Duration.ofSeconds(50));
    }

    /** Also checks that the slices cover the chunk exactly. */
    private int countSlicesOfChunk() throws IOException {
        List<Integer> endOffsets = new ArrayList<>(List.of(0));
        pacer.writeChunk(CHUNK_BYTES, (offset, length) -> {
            assertThat(offset).isEqualTo(endOffsets.getLast());
            endOffsets.add(offset + length);
            nowNanos += SYNC_NANOS;
        });
        assertThat(endOffsets).endsWith(CHUNK_BYTES);
        return endOffsets.size() - 1;
    }
}
