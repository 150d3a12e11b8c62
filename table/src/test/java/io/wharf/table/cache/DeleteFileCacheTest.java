package io.wharf.table.cache;

import static io.wharf.table.TestDatabase.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wharf.common.SqlState;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.state.DeleteFile;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeleteFileCacheTest {
    @Test
    void keepsRetainedFilesBeyondCapacity() {
        DeleteFileCache cache = new DeleteFileCache(480, Long.MAX_VALUE);
        RowIdSet.Builder builder = new RowIdSet.Builder();
        LongStream.range(0, 50).forEach(word -> builder.addId(word * 2 * Long.SIZE));
        RowIdSet ids = builder.build();
        List<String> keys =
                LongStream.range(0, 20).mapToObj(index -> "file-" + index).toList();
        List<Object> retentions = keys.stream()
                .map(key -> cache.retainFile(key, loadFile(cache, key, ids)))
                .collect(Collectors.toCollection(ArrayList::new));
        assertThat(keys).allMatch(cache::containsFile);
        retentions.clear();
    }

    @Test
    void newFileDisplacesFrequentlyUsedOnes() {
        DeleteFileCache cache = new DeleteFileCache(240_000, Long.MAX_VALUE);
        RowIdSet.Builder builder = new RowIdSet.Builder();
        LongStream.range(0, 5000).forEach(word -> builder.addId(word * 2 * Long.SIZE));
        RowIdSet ids = builder.build();
        for (int index = 0; index < 20; index++) {
            String key = "file-" + index;
            DeleteFile file = loadFile(cache, key, ids);
            for (int useCount = 0; useCount < 100; useCount++) {
                assertThat(loadFile(cache, key, ids)).isSameAs(file);
            }
        }
        assertThat(cache.containsFile("file-15")).isFalse();
        assertThat(cache.containsFile("file-16")).isTrue();
    }

    @Test
    void refusesFileBeforeDownloadOrDecoding() {
        DeleteFileCache cache = new DeleteFileCache(4800, 100_000);
        assertFails(
                SqlState.INSUFFICIENT_RESOURCES,
                () -> cache.loadFile("unread", 50_000, () -> {
                    throw new AssertionError("the file was downloaded");
                }));
        assertFails(SqlState.INSUFFICIENT_RESOURCES, () -> loadFile(cache, "sparse", createSparseSet(3000)));
        assertFails(SqlState.INSUFFICIENT_RESOURCES, () -> loadFile(cache, "range", RowIdSet.createRange(0, 1 << 30)));
        assertThat(cache.getHeapBytes()).isZero();
    }

    @Test
    void boundsRetainedAndCachedFilesTogether() {
        DeleteFileCache cache = new DeleteFileCache(4800, 100_000);
        RowIdSet ids = createSparseSet(1500);
        var _ = loadFile(cache, "first", ids);
        Object retention = cache.retainFile("second", loadFile(cache, "second", ids));
        try {
            assertThat(cache.containsFile("first")).isFalse();
            assertFails(SqlState.INSUFFICIENT_RESOURCES, () -> loadFile(cache, "third", ids));
        } finally {
            Reference.reachabilityFence(retention);
        }
    }

    @Test
    void refusesMoreIdsThanAnIntCounts() {
        RowIdSet.Builder builder = new RowIdSet.Builder();
        for (int wordIndex = 0; wordIndex < 1 << 25; wordIndex++) {
            builder.addWord(wordIndex, -1L);
        }
        assertFails(SqlState.INSUFFICIENT_RESOURCES, builder::build);
    }

    private static RowIdSet createSparseSet(int slotCount) {
        RowIdSet.Builder builder = new RowIdSet.Builder();
        LongStream.range(0, slotCount).forEach(word -> builder.addId(word * 2 * Long.SIZE));
        return builder.build();
    }

    private static DeleteFile loadFile(DeleteFileCache cache, String key, RowIdSet ids) {
        ByteString content = ids.encodeSet();
        return cache.loadFile(key, content.size(), () -> content);
    }
}
