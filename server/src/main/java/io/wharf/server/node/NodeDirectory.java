package io.wharf.server.node;

import com.google.common.primitives.Longs;
import io.wharf.common.PrivateFiles;
import io.wharf.common.UsageException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of one node. The running process holds a lock in it, which keeps a second process out and, unlike a
 * process id, cannot outlive the process.
 */
public record NodeDirectory(Path path) {
    private static final Logger LOG = LoggerFactory.getLogger(NodeDirectory.class);
    private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(2);

    /** Marks the directory as used by this process until the result is closed. */
    public FileChannel lockDirectory() throws IOException {
        PrivateFiles.createDirectory(path);
        FileChannel channel = FileChannel.open(getLockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        // A status command holds the lock for an instant, so one failed attempt proves nothing.
        if (!Polling.waitUntil(() -> channel.tryLock() != null, LOCK_TIMEOUT)) {
            channel.close();
            throw new UsageException("another node is running in " + path);
        }
        channel.truncate(0)
                .write(StandardCharsets.US_ASCII.encode(
                        Long.toString(ProcessHandle.current().pid())));
        return channel;
    }

    /** Returns the command-line option that gives a node this directory. */
    public String formatOption() {
        return "--dir=" + path;
    }

    /** Makes {@link #findProcess} return {@code process}, which has {@link #formatOption}, before it has locked the directory. */
    public void recordSpawnedProcess(Process process) {
        try {
            Files.writeString(getSpawnFile(), Long.toString(process.pid()));
        } catch (IOException _) {
            // A full disk must not fail the start of the other nodes.
        }
    }

    /** Returns the process that holds the directory, or is about to. Must not be called by that process. */
    public Optional<ProcessHandle> findProcess() throws IOException {
        try {
            return readProcess();
        } catch (AccessDeniedException e) {
            throw e;
        } catch (IOException e) {
            // One failed disk must not disable the commands for the other nodes.
            LOG.warn("cannot read {}, so its node counts as stopped: {}", path, e.getMessage());
            return Optional.empty();
        }
    }

    private Optional<ProcessHandle> readProcess() throws IOException {
        Optional<ProcessHandle> holder = findLockHolder();
        if (holder.isPresent() || !Files.exists(getSpawnFile())) {
            return holder;
        }
        // The process id may have been reused.
        return Optional.ofNullable(Longs.tryParse(Files.readString(getSpawnFile(), StandardCharsets.ISO_8859_1)))
                .flatMap(ProcessHandle::of)
                .filter(process -> process.info().commandLine().orElse("").contains(formatOption() + " "));
    }

    private Path getSpawnFile() {
        return path.resolve("spawned.pid");
    }

    private Optional<ProcessHandle> findLockHolder() throws IOException {
        if (!Files.exists(getLockFile())) {
            return Optional.empty();
        }
        try (FileChannel channel = FileChannel.open(getLockFile(), StandardOpenOption.READ);
                FileLock lock = channel.tryLock(0, Long.MAX_VALUE, true)) {
            String processId = lock == null ? Files.readString(getLockFile()) : "";
            return processId.isEmpty() ? Optional.empty() : ProcessHandle.of(Long.parseLong(processId));
        }
    }

    private Path getLockFile() {
        return path.resolve("node.lock");
    }
}
