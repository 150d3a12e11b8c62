package io.wharf.common;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;

/** Operations on directory trees. */
public final class Directories {
    private Directories() {}

    /** Does nothing if {@code directory} does not exist. */
    public static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /**
     * Returns {@code directory}, which then exists and is empty. It may be a mount point, so neither it nor its {@code lost+found} is
     * removed. A symbolic link is replaced, and its target stays unchanged.
     */
    public static Path resetDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)) {
            Files.deleteIfExists(directory);
            PrivateFiles.createDirectory(directory);
        }
        for (Path entry : MoreFiles.listFiles(directory)) {
            if (!entry.endsWith("lost+found")) {
                MoreFiles.deleteRecursively(entry, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
        return directory;
    }
}
