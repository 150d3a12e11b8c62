package io.wharf.executor.worker;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the jars of this process open, so that workers run the same classes after an upgrade has replaced the files. */
final class PinnedClassPath {
    /** @param content null unless {@code file} is a regular file */
    private record Entry(
            File file, long modificationTime, @Nullable RandomAccessFile content) {}

    private static final int COPY_BUFFER_BYTES = 1 << 20;

    private final List<Entry> entries = new ArrayList<>();

    PinnedClassPath(String classPath) {
        for (String name : Splitter.on(File.pathSeparator).split(classPath)) {
            File file = new File(name).getAbsoluteFile();
            try {
                entries.add(
                        new Entry(file, file.lastModified(), file.isFile() ? new RandomAccessFile(file, "r") : null));
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }

    /** Returns the class path, in which a copy in {@code directory} stands for each jar that has been replaced or deleted. */
    synchronized String resolveClassPath(Path directory) throws IOException {
        List<String> names = new ArrayList<>();
        for (Entry entry : entries) {
            Path path = entry.file().toPath();
            if (entry.content() != null && entry.file().lastModified() != entry.modificationTime()) {
                path = directory.resolve(names.size() + ".jar").toAbsolutePath();
                copyContent(entry.content(), path);
            }
            names.add(path.toString());
        }
        return String.join(File.pathSeparator, names);
    }

    /** Avoids the file's channel, which an interrupt would close. */
    private static void copyContent(RandomAccessFile content, Path target) throws IOException {
        byte[] buffer = new byte[COPY_BUFFER_BYTES];
        content.seek(0);
        try (OutputStream output = Files.newOutputStream(target)) {
            for (int byteCount = content.read(buffer); byteCount >= 0; byteCount = content.read(buffer)) {
                output.write(buffer, 0, byteCount);
            }
        }
    }
}
