package io.wharf.bench.tpcds;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads the TPC-DS queries from the test jar of Spark SQL, and translates them to standard SQL. */
final class TpcdsQueries {
    private static final Pattern FINAL_LIMIT = Pattern.compile("(?i)\\s+LIMIT \\d+\\s*$");

    private TpcdsQueries() {}

    /** Returns the queries by their names, such as {@code q01} and {@code q14a}. */
    static Map<String, String> readQueries(Path jarFile) throws IOException {
        Map<String, String> queries = new TreeMap<>();
        try (FileSystem jar = FileSystems.newFileSystem(jarFile);
                DirectoryStream<Path> files = Files.newDirectoryStream(jar.getPath("tpcds"), "*.sql")) {
            for (Path file : files) {
                queries.put(
                        file.getFileName()
                                .toString()
                                .replaceFirst("^q(\\d\\D)", "q0$1")
                                .replace(".sql", ""),
                        translateQuery(Files.readString(file)));
            }
        }
        return queries;
    }

    /** Extends the sort before a final LIMIT by all {@code columnCount} outputs, so that no tie decides which rows it returns. */
    static String breakTies(String sql, int columnCount) {
        String lastSort = sql.substring(Math.max(0, sql.lastIndexOf("ORDER BY")));
        boolean isSorted = lastSort.startsWith("ORDER BY")
                && CharMatcher.is('(').countIn(lastSort) == CharMatcher.is(')').countIn(lastSort);
        String positions = IntStream.rangeClosed(1, columnCount)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(", "));
        return FINAL_LIMIT.matcher(sql).replaceFirst((isSorted ? ", " : " ORDER BY ") + positions + "$0");
    }

    private static String translateQuery(String sql) {
        return sql.replace('`', '"')
                .replaceAll("(?i)interval (\\d+ days?)", "INTERVAL '$1'")
                .replaceAll("\\) at,", ") \"at\",")
                // An output name is not visible inside an expression of ORDER BY.
                .replaceAll(
                        "(?s)(grouping\\(\\w+\\) \\+ grouping\\(\\w+\\))( AS lochierarchy.*WHEN )lochierarchy",
                        "$1$2$1")
                .replaceAll("c_last_review_date\\b", "c_last_review_date_sk");
    }
}
