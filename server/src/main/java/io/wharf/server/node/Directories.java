package io.wharf.server.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.wharf.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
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

    /** Returns {@code directory}, which then exists and is empty. */
    public static Path resetDirectory(Path directory) throws IOException {
        deleteDirectory(directory);
        PrivateFiles.createDirectory(directory);
        return directory;
    }
}
