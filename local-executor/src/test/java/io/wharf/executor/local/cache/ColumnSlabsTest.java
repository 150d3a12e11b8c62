package io.wharf.executor.local.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColumnSlabsTest {
    private static final long BUDGET_BYTES = 4L << 30;

    @TempDir
    Path directory;

    @Test
    void keepsManyStructuresInFewFilesAndReusesTheirSpace() throws IOException {
        ColumnSlabs slabs = new ColumnSlabs(directory, BUDGET_BYTES);
        Random random = new Random(1);
        List<Map.Entry<ColumnSlabs.Extent, byte[]>> stored = new ArrayList<>();
        for (int step = 0; step < 1500; step++) {
            byte[] content = new byte[step == 1400 ? 1 << 20 : 1 + random.nextInt(20_000)];
            random.nextBytes(content);
            stored.add(Map.entry(writeExtent(slabs, content), content));
            if (stored.size() > 300) {
                slabs.releaseExtent(stored.remove(random.nextInt(stored.size())).getKey());
            }
        }

        assertThat(MoreFiles.listFiles(directory)).hasSizeBetween(4, 7);
        try (Arena arena = Arena.ofConfined()) {
            for (Map.Entry<ColumnSlabs.Extent, byte[]> entry : stored) {
                assertThat(entry.getKey().slab().isDamaged()).isFalse();
                assertThat(entry.getKey()
                                .openSegment(arena)
                                .asSlice(0, entry.getValue().length)
                                .asByteBuffer())
                        .isEqualTo(ByteBuffer.wrap(entry.getValue()));
            }
        }
        stored.forEach(entry -> slabs.releaseExtent(entry.getKey()));
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void refusesReadsOfAnEvictedStructureWhileItsSlabStaysMapped() throws IOException {
        ColumnSlabs slabs = new ColumnSlabs(directory, BUDGET_BYTES);
        ColumnSlabs.Extent extent = writeExtent(slabs, new byte[] {7});
        ByteBuffer buffer;
        try (Arena arena = Arena.ofShared()) {
            buffer = extent.openSegment(arena).asByteBuffer();
        }

        assertThatThrownBy(buffer::get).isInstanceOf(IllegalStateException.class);
        slabs.releaseExtent(extent);
    }

    @Test
    void addsNothingToADamagedSlab() throws IOException {
        ColumnSlabs slabs = new ColumnSlabs(directory, BUDGET_BYTES);
        ColumnSlabs.Extent first = writeExtent(slabs, new byte[1]);
        Files.delete(first.slab().path);

        ColumnSlabs.Extent second = writeExtent(slabs, new byte[1]);

        assertThat(first.slab().isDamaged()).isTrue();
        assertThat(second.slab().isDamaged()).isFalse();
        List.of(first, second).forEach(slabs::releaseExtent);
    }

    private static ColumnSlabs.Extent writeExtent(ColumnSlabs slabs, byte[] content) throws IOException {
        return slabs.writeExtent(List.of(ByteBuffer.wrap(content)), content.length);
    }
}
