package io.wharf.store.node;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A copy of a node's directory, made of hard links, on which a node can start. Only the operator deletes it. */
final class DiscardedDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(DiscardedDirectory.class);

    private final NodeDirectory directory;
    private final Path unfinishedPath;

    DiscardedDirectory(NodeDirectory directory) throws IOException {
        this.directory = directory;
        unfinishedPath = directory.getRecordsPath().resolveSibling("discarded.tmp");
        NodeDirectory.deleteTree(unfinishedPath);
        Files.createDirectory(unfinishedPath);
    }

    /** Returns where the caller creates a checkpoint of the records. */
    Path getRecordsPath() {
        return unfinishedPath.resolve(directory.getRecordsPath().getFileName());
    }

    /** Adds the blobs and the identity, and moves the copy durably to its final name. */
    void finishCopy() throws IOException {
        Path blobsPath = Files.createDirectory(unfinishedPath.resolve("blobs"));
        try (DirectoryStream<Path> blobFiles = Files.newDirectoryStream(directory.openSubdirectory("blobs"))) {
            for (Path blobFile : blobFiles) {
                linkIfPresent(blobFile, blobsPath);
            }
        }
        for (Path file : List.of(directory.getIdentityFile(), directory.getClusterFormatFile())) {
            linkIfPresent(file, unfinishedPath);
        }
        NodeDirectory.syncPath(blobsPath);
        NodeDirectory.syncPath(unfinishedPath);
        Path parentPath = directory.openSubdirectory("discarded");
        Path finalPath = parentPath.resolve(Long.toString(System.currentTimeMillis()));
        Files.move(unfinishedPath, finalPath, StandardCopyOption.ATOMIC_MOVE);
        NodeDirectory.syncPath(parentPath);
        LOG.warn(
                "this node discards writes that its peers lack, or accepts those of a peer whose directory may be from a copy"
                        + " of the cluster; {} keeps its previous data until you delete that directory",
                finalPath);
    }

    private static void linkIfPresent(Path file, Path targetDirectory) throws IOException {
        try {
            Files.createLink(targetDirectory.resolve(file.getFileName()), file);
        } catch (NoSuchFileException e) {
            // A blob may be removed after the listing, and the initial cluster format has no file.
        }
    }
}
