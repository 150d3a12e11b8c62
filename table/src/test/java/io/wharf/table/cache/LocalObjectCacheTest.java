package io.wharf.table.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cache on a disk that has room for two objects, although its capacity allows more. */
class LocalObjectCacheTest {
    private static final int DISK_OBJECT_COUNT = 2;

    @TempDir
    Path directory;

    @Test
    void evictsANamedObjectUnlessItIsPinned() {
        LocalObjectCache cache = new LocalObjectCache(directory, Long.MAX_VALUE);
        try (LocalObjectCache.Pin pin = cache.downloadObject("object", 0, this::writeObject)) {
            cache.evictObject("object");
            assertThat(pin.getPath()).exists();
        }
        cache.evictObject("object");
        assertThat(directory).isEmptyDirectory();
        assertThat(cache.getSizeBytes()).isZero();
    }

    @Test
    void evictsObjectsWhenTheDiskIsFull() {
        LocalObjectCache cache = new LocalObjectCache(directory, Long.MAX_VALUE);
        for (int index = 0; index < 10; index++) {
            try (LocalObjectCache.Pin pin = cache.downloadObject("object " + index, 0, this::writeObject)) {
                assertThat(pin.getPath()).hasContent("content");
            }
        }
    }

    @Test
    void reportsAFullDiskAndKeepsPinnedObjects() {
        LocalObjectCache cache = new LocalObjectCache(directory, Long.MAX_VALUE);
        try (LocalObjectCache.Pin first = cache.downloadObject("first", 0, this::writeObject);
                LocalObjectCache.Pin second = cache.downloadObject("second", 0, this::writeObject)) {
            assertThatThrownBy(() -> cache.downloadObject("third", 0, this::writeObject))
                    .isInstanceOfSatisfying(
                            WharfException.class,
                            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.DISK_FULL));
            assertThat(first.getPath()).exists();
            assertThat(second.getPath()).exists();
        }
    }

    @Test
    void loadsAnObjectThatExceedsTheCapacity() {
        LocalObjectCache cache = new LocalObjectCache(directory, 10);
        cache.downloadObject("small", 7, this::writeObject).close();
        try (LocalObjectCache.Pin pin = cache.downloadObject("large", 100, this::writeObject)) {
            assertThat(directory.toFile().listFiles())
                    .containsExactly(pin.getPath().toFile());
        }
    }

    private void writeObject(Path path) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            if (files.count() >= DISK_OBJECT_COUNT) {
                throw new UncheckedIOException(new IOException("No space left on device"));
            }
        }
        Files.writeString(path, "content");
    }
}
