package io.wharf.connectors.export;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.wharf.common.UsageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** A file that is written in a staging directory on the same file system, and renamed once it is complete. */
public final class OutputFile implements AutoCloseable {
    private final Path path;
    private final boolean overwrites;
    private final Path stagingDirectory;

    public OutputFile(Path path, boolean overwrites) throws IOException {
        this.path = path;
        this.overwrites = overwrites;
        if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
            if (!Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
                throw new UsageException(path + " exists and is not a regular file");
            }
            if (!overwrites) {
                throw new UsageException("the file " + path + " exists; to replace it, add --overwrite");
            }
        }
        Path parentDirectory = Objects.requireNonNull(path.toAbsolutePath().getParent());
        stagingDirectory = Files.createTempDirectory(parentDirectory.toRealPath(), ".wharf-export-");
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "export-cleanup"));
    }

    Path getStagingDirectory() {
        return stagingDirectory;
    }

    synchronized void publishFile(Path stagedFile) throws IOException {
        try (FileChannel channel = FileChannel.open(stagedFile, StandardOpenOption.WRITE)) {
            channel.force(true);
        }
        if (overwrites) {
            Files.move(stagedFile, path, StandardCopyOption.ATOMIC_MOVE);
        } else {
            Files.move(stagedFile, path);
        }
    }

    @Override
    public synchronized void close() {
        try {
            if (Files.exists(stagingDirectory)) {
                MoreFiles.deleteRecursively(stagingDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
