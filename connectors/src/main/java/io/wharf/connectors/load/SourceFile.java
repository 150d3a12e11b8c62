package io.wharf.connectors.load;

import io.wharf.common.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A file to load.
 *
 * @param directoryDepth the number of directories between the command's argument and the file
 * @param isListed whether the argument is a directory, whose empty files are skipped
 */
public record SourceFile(Path path, int directoryDepth, boolean isListed) {
    /** Hidden files, and markers and staging directories such as {@code _SUCCESS} and {@code _temporary}. */
    private static final Pattern IGNORED_NAME = Pattern.compile("\\..*|_[^=]*|.*_\\$folder\\$");

    private static final Pattern TABLE_LOG_NAME = Pattern.compile("_delta_log|\\.hoodie|.*\\.metadata\\.json");

    /** Returns the file {@code argument}, or the files below that directory in the order of their names. */
    public static List<SourceFile> findFiles(Path argument) throws IOException {
        if (!Files.exists(argument)) {
            throw new UsageException(argument + ": no such file or directory");
        }
        if (!Files.isDirectory(argument)) {
            return List.of(new SourceFile(argument, 0, false));
        }
        rejectEnclosingTable(argument);
        List<SourceFile> files = listFiles(argument, 0);
        if (files.isEmpty()) {
            throw new UsageException(argument + ": the directory contains no data file");
        }
        return files;
    }

    /** Returns the names of the file's directories, innermost first. */
    List<String> getDirectoryNames() {
        List<String> names = new ArrayList<>();
        Objects.requireNonNull(path.toAbsolutePath().normalize().getParent())
                .forEach(name -> names.addFirst(name.toString()));
        return names;
    }

    /** Throws if {@code directory} is a partition, or the data directory, of a table that has a log. */
    private static void rejectEnclosingTable(Path directory) throws IOException {
        Path parent = directory.toRealPath().getParent();
        String name = String.valueOf(directory.toRealPath().getFileName());
        if (parent == null) {
            return;
        }
        Stream.of("_delta_log", ".hoodie")
                .map(parent::resolve)
                .filter(Files::exists)
                .forEach(SourceFile::rejectTableLog);
        if (name.equals("data") && Files.isDirectory(parent.resolve("metadata"))) {
            listEntries(parent.resolve("metadata")).forEach(SourceFile::rejectTableLog);
        }
        rejectEnclosingTable(parent);
    }

    private static void rejectTableLog(Path entry) {
        rejectTableLog(entry.getFileName().toString(), entry.toString());
    }

    /** Throws if {@code name}, a part of {@code path}, is that of a table's log. */
    public static void rejectTableLog(String name, String path) {
        if (TABLE_LOG_NAME.matcher(name).matches()) {
            throw new UsageException(path + " belongs to a Delta Lake, Hudi or Iceberg table, whose data files"
                    + " include deleted rows; export the table to Parquet files first");
        }
    }

    public static boolean isIgnoredName(String name, boolean isDirectory) {
        return IGNORED_NAME.matcher(name).matches() || (name.startsWith("_") && !isDirectory);
    }

    private static List<Path> listEntries(Path directory) throws IOException {
        try (Stream<Path> listing = Files.list(directory)) {
            return listing.sorted().toList();
        }
    }

    private static List<SourceFile> listFiles(Path directory, int depth) throws IOException {
        List<SourceFile> files = new ArrayList<>();
        for (Path entry : listEntries(directory)) {
            String name = entry.getFileName().toString();
            rejectTableLog(entry);
            if (isIgnoredName(name, Files.isDirectory(entry))) {
                continue;
            }
            if (Files.isDirectory(entry)) {
                files.addAll(listFiles(entry, depth + 1));
            } else if (Files.size(entry) > 0 || name.endsWith(".parquet") || !Files.isRegularFile(entry)) {
                // Spark writes an empty file for a task without rows, but an empty Parquet file is truncated.
                files.add(new SourceFile(entry, depth, true));
            }
        }
        return files;
    }
}
