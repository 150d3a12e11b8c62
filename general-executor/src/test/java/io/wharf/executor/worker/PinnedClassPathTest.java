package io.wharf.executor.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PinnedClassPathTest {
    @Test
    void restoresDeletedJar(@TempDir Path directory) throws IOException {
        Path jar = Files.writeString(directory.resolve("wharf.jar"), "original");
        PinnedClassPath classPath = new PinnedClassPath(jar.toString());
        assertThat(classPath.resolveClassPath(directory)).isEqualTo(jar.toString());
        Files.delete(jar);
        assertThat(Path.of(classPath.resolveClassPath(directory))).hasContent("original");
    }
}
