package io.wharf.table.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.state.DeleteFile;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeleteFileCacheTest {
    @Test
    void keepsRetainedFilesBeyondCapacity() {
        DeleteFileCache cache = new DeleteFileCache(480);
        RowIdSet.Builder builder = new RowIdSet.Builder();
        LongStream.range(0, 50).forEach(word -> builder.addId(word * 2 * Long.SIZE));
        RowIdSet ids = builder.build();
        List<String> keys =
                LongStream.range(0, 20).mapToObj(index -> "file-" + index).toList();
        List<Object> retentions = keys.stream()
                .map(key -> cache.retainFile(key, cache.loadFile(key, () -> ids)))
                .collect(Collectors.toCollection(ArrayList::new));
        assertThat(keys).allMatch(cache::containsFile);
        retentions.clear();
    }

    @Test
    void newFileDisplacesFrequentlyUsedOnes() {
        DeleteFileCache cache = new DeleteFileCache(48_000);
        RowIdSet.Builder builder = new RowIdSet.Builder();
        LongStream.range(0, 5000).forEach(word -> builder.addId(word * 2 * Long.SIZE));
        RowIdSet ids = builder.build();
        for (int index = 0; index < 20; index++) {
            String key = "file-" + index;
            DeleteFile file = cache.loadFile(key, () -> ids);
            for (int useCount = 0; useCount < 100; useCount++) {
                assertThat(cache.loadFile(key, () -> ids)).isSameAs(file);
            }
        }
        assertThat(cache.containsFile("file-15")).isFalse();
        assertThat(cache.containsFile("file-16")).isTrue();
    }
}
