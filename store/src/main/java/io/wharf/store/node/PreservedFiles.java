package io.wharf.store.node;

import com.google.common.io.MoreFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Hard links to the files that the records had before a start. RocksDB takes a damaged manifest or log as complete, and then deletes the
 * files that it does not need. The links keep their content for {@link ContentFileReader} until the node has verified its disk.
 */
final class PreservedFiles {
    private static final String DIRECTORY_NAME = "preserved";
    private static final Set<String> EXTENSIONS = Set.of("blob", "sst", "log");

    private final Path parentDirectory;

    /** Those of earlier starts remain beside it. */
    private final Path linkDirectory;

    /** Links the files in {@code recordsPath}, which RocksDB must not have opened yet. */
    PreservedFiles(Path recordsPath) throws IOException {
        parentDirectory = Files.createDirectories(recordsPath.resolve(DIRECTORY_NAME));
        linkDirectory = Files.createTempDirectory(parentDirectory, "");
        for (Path file : listEntries(recordsPath)) {
            if (EXTENSIONS.contains(MoreFiles.getFileExtension(file))) {
                Files.createLink(linkDirectory.resolve(file.getFileName()), file);
            }
        }
        for (Path path : List.of(linkDirectory, parentDirectory, recordsPath)) {
            NodeDirectory.syncPath(path);
        }
    }

    /** Returns {@code recordsPath} and the directories of links in it. */
    static List<Path> listDirectories(Path recordsPath) throws IOException {
        try {
            return Stream.concat(Stream.of(recordsPath), listEntries(recordsPath.resolve(DIRECTORY_NAME)).stream())
                    .toList();
        } catch (NoSuchFileException e) {
            return List.of(recordsPath);
        }
    }

    /** Keeps only the table and blob files that {@code rows} lacks. It must have recovered its logs completely. */
    void releaseRecoveredFiles(RocksRowStore rows) throws IOException {
        Set<String> liveNames =
                rows.listLiveFiles("").stream().map(File::getName).collect(Collectors.toSet());
        for (Path link : listEntries(linkDirectory)) {
            if (MoreFiles.getFileExtension(link).equals("log")
                    || liveNames.contains(link.getFileName().toString())) {
                Files.delete(link);
            }
        }
    }

    /** Also deletes the links of earlier starts. */
    void releaseAllFiles() throws IOException {
        NodeDirectory.deleteTree(parentDirectory);
    }

    private static List<Path> listEntries(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.toList();
        }
    }
}
