package io.wharf.maintenance.backup;

import io.wharf.store.ObjectStore.ObjectSummary;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Backups under {@code directory}, in files that only their owner can read. */
public record DirectoryLocation(Path directory) implements BackupLocation {
    public DirectoryLocation {
        directory = directory.toAbsolutePath().normalize();
    }

    @Override
    public void putFile(String key, Path sourceFile) throws IOException {
        Path file = directory.resolve(key);
        Files.createDirectories(Objects.requireNonNull(file.getParent()));
        Path temporaryFile = Files.createTempFile(directory, ".", ".tmp");
        try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
            Files.copy(sourceFile, Channels.newOutputStream(channel));
            channel.force(true);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        for (Path parent = file.getParent();
                parent != null && parent.startsWith(directory);
                parent = parent.getParent()) {
            try (FileChannel channel = FileChannel.open(parent)) {
                channel.force(true);
            }
        }
    }

    @Override
    public boolean getFile(String key, Path targetFile) throws IOException {
        Path file = directory.resolve(key).normalize();
        if (!file.startsWith(directory) || Files.notExists(file)) {
            return false;
        }
        Files.copy(file, targetFile, StandardCopyOption.REPLACE_EXISTING);
        return true;
    }

    @Override
    public List<ObjectSummary> listObjects(String prefix) throws IOException {
        if (Files.notExists(directory.resolve(prefix))) {
            return List.of();
        }
        try (Stream<Path> files = Files.walk(directory.resolve(prefix))) {
            return files.filter(Files::isRegularFile)
                    .map(file -> new ObjectSummary(
                            directory.relativize(file).toString(), file.toFile().length()))
                    .sorted(Comparator.comparing(ObjectSummary::key))
                    .toList();
        }
    }
}
