package io.wharf.common;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoriesTest {
    @Test
    void resetKeepsDirectoryAndEntryOfItsFileSystem(@TempDir Path mountPoint) throws IOException {
        Path recoveryDirectory = Files.createDirectory(mountPoint.resolve("lost+found"));
        Files.createFile(Files.createDirectory(mountPoint.resolve("heavy")).resolve("block"));

        assertThat(MoreFiles.listFiles(Directories.resetDirectory(mountPoint))).containsExactly(recoveryDirectory);
    }

    @Test
    void resetKeepsTargetOfSymbolicLink(@TempDir Path parent) throws IOException {
        Path target = Files.createDirectory(parent.resolve("target"));
        Path unrelatedFile = Files.createFile(target.resolve("file"));

        assertThat(Directories.resetDirectory(Files.createSymbolicLink(parent.resolve("spill"), target)))
                .isEmptyDirectory();
        assertThat(unrelatedFile).exists();
    }
}
