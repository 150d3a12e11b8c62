package io.wharf.table.cache;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;

/** The attributes of a file that change when any process writes, truncates or replaces it. */
public record FileVersion(Object fileKey, long sizeBytes, FileTime modificationTime) {
    public static FileVersion readVersion(Path path) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
        return new FileVersion(attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
    }

    /** Returns false if the file has changed, or is absent or unreadable. */
    public boolean matchesFile(Path path) {
        try {
            return equals(readVersion(path));
        } catch (IOException _) {
            return false;
        }
    }
}
