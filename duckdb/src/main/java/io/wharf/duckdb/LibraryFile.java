package io.wharf.duckdb;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unpacked DuckDB library of the JDBC driver's jar. It is deleted at once, so that a killed process leaves nothing behind, and
 * stays open, so that a child process can load it on a full disk. Thread-safe.
 */
public final class LibraryFile {
    /** No other file that a node has open, such as a jar of its class path, may have this prefix. */
    private static final String NAME_PREFIX = "unpacked-libduckdb-";

    /** {@code file} only keeps the descriptor open. It is null if another process has that. */
    private record Descriptor(Path path, @Nullable RandomAccessFile file) {}

    // Guarded by the class.
    private static @Nullable Descriptor descriptor;

    private LibraryFile() {}

    /** Makes this process use the file of its parent, which must have the same class path, if that has one. */
    public static synchronized void inheritFromParent() {
        descriptor = ProcessHandle.current()
                .parent()
                .flatMap(parent -> findDescriptorPath(Long.toString(parent.pid()), NAME_PREFIX))
                .map(path -> new Descriptor(path, null))
                .orElse(null);
    }

    /** Unpacks the library unless that has been done, and returns the path of its descriptor. */
    public static synchronized Path openFile() throws IOException {
        if (descriptor == null) {
            descriptor = unpackLibrary();
        }
        return descriptor.path();
    }

    private static Descriptor unpackLibrary() throws IOException {
        String architecture = System.getProperty("os.arch").equals("aarch64") ? "arm64" : "amd64";
        String resourceName = "/libduckdb_java.so_linux_" + architecture;
        try (InputStream resource = LibraryFile.class.getResourceAsStream(resourceName)) {
            if (resource == null) {
                throw new IllegalStateException("the DuckDB library " + resourceName + " is not on the class path");
            }
            Path path = Files.createTempFile(NAME_PREFIX, ".so");
            try {
                Files.copy(resource, path, StandardCopyOption.REPLACE_EXISTING);
                RandomAccessFile file = new RandomAccessFile(path.toFile(), "r");
                return new Descriptor(
                        findDescriptorPath("self", path.getFileName().toString())
                                .orElseThrow(() -> new IOException("/proc has no descriptor of " + path)),
                        file);
            } finally {
                Files.delete(path);
            }
        }
    }

    private static Optional<Path> findDescriptorPath(String processName, String namePrefix) {
        try (Stream<Path> paths = Files.list(Path.of("/proc", processName, "fd"))) {
            return paths.filter(path -> linksToFile(path, namePrefix)).findFirst();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static boolean linksToFile(Path link, String namePrefix) {
        try {
            return String.valueOf(Files.readSymbolicLink(link).getFileName()).startsWith(namePrefix);
        } catch (IOException _) {
            // Another thread has closed the descriptor.
            return false;
        }
    }
}
