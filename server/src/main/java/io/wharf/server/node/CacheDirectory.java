package io.wharf.server.node;

import io.wharf.common.Directories;
import io.wharf.common.PrivateFiles;
import io.wharf.table.TableStorage;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * The directory of a compute node's caches.
 *
 * @param availableBytes the disk space that would be free if the directory were empty
 */
record CacheDirectory(Path path, long availableBytes) {
    /** Creates the directory, or deletes all of its content but the cached objects. */
    static CacheDirectory openDirectory(Path path) throws IOException {
        PrivateFiles.createDirectory(path);
        Path objectDirectory = Files.createDirectories(TableStorage.getObjectDirectory(path));
        try (DirectoryStream<Path> stalePaths =
                        Files.newDirectoryStream(path, child -> !child.equals(objectDirectory));
                Stream<Path> objects = Files.list(objectDirectory)) {
            for (Path stalePath : stalePaths) {
                Directories.deleteDirectory(stalePath);
            }
            return new CacheDirectory(
                    path,
                    Files.getFileStore(path).getUsableSpace()
                            + objects.mapToLong(object -> object.toFile().length())
                                    .sum());
        }
    }

    /** Returns {@code configuredMb} in bytes, or a share of the disk if it is 0. */
    long computeCacheBytes(long configuredMb, int diskDivisor) {
        return configuredMb > 0 ? configuredMb << 20 : availableBytes / diskDivisor;
    }
}
