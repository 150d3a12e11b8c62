package io.wharf.cluster.differential;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the statements of a public test suite. The suite's expected results are ignored, because PostgreSQL is the oracle. */
enum SuiteFormat {
    POSTGRES(".sql"),
    SQLLOGICTEST(".test"),
    DUCKDB(".test");

    /** The tokens that decide where a statement ends. */
    private static final Pattern TOKEN = Pattern.compile("""
            (?<ignored>--[^\\n]*|/\\*.*?\\*/|\\\\(?!g(?:set|exec|desc|x)?\\b|;)[^\\n]*)|(?<terminator>\\\\?;|\\\\g[^\\n]*)\
            |[eE]'(?:[^'\\\\]++|\\\\.|'')*+'|'[^']*'|"[^"]*"|(?<tag>\\$(?:[a-zA-Z_]\\w*)?\\$).*?\\k<tag>|\\w+|.""", Pattern.DOTALL);

    private static final Pattern DATA_FILE = Pattern.compile("\\\\set filename :abs_srcdir '/(data/\\w+\\.\\w+)'");
    private static final Pattern RANGE_CALL = Pattern.compile(
            "(?i)(from|join|,)\\s+range\\s*\\(\\s*(?:(-?\\d+)\\s*,\\s*)?(\\d{1,5}|[12]\\d{5})\\s*(,\\s*\\d+\\s*)??\\)");
    private static final Map<String, String> DUCKDB_SPELLINGS = Map.of(
            "(?i)(?<=[ :])double\\b(?! precision)", "float8",
            "(?i)(?<=[ :])u?tinyint\\b", "int2",
            "(?i)(?<=[ :])hugeint\\b", "numeric(38,0)",
            "(?i)(?<=[ :])string\\b(?=[,)])", "text",
            "(?i)(?<=[ :])blob\\b", "bytea",
            "(?i)(?<=[ :])datetime\\b", "timestamp",
            "(?i)create or replace table (\\w+)", "DROP TABLE IF EXISTS $1; CREATE TABLE $1");

    private final String fileSuffix;

    SuiteFormat(String fileSuffix) {
        this.fileSuffix = fileSuffix;
    }

    String getDirectoryName() {
        return name().toLowerCase(Locale.ROOT);
    }

    boolean isScript(Path file) {
        return file.toString().endsWith(fileSuffix);
    }

    /** Returns the steps that create the tables that all files of the suite share. */
    List<Step> readSetupSteps(Path file) throws IOException {
        Path setupFile = file.resolveSibling("test_setup.sql");
        return Files.exists(setupFile) && !setupFile.equals(file) ? readSteps(setupFile) : List.of();
    }

    List<Step> readSteps(Path file) throws IOException {
        String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        List<Step> steps = new ArrayList<>();
        for (String script : this == POSTGRES ? List.of(text) : parseRecords(text)) {
            steps.addAll(splitStatements(this == DUCKDB ? translateDuckDbSpellings(script) : script, file));
        }
        return steps;
    }

    /** Returns the SQL of each sqllogictest record. The body of a loop is read once, with the variable's first value. */
    private static List<String> parseRecords(String text) {
        List<String> records = new ArrayList<>();
        Map<String, String> variables = new HashMap<>();
        boolean isExcluded = false;
        for (Iterator<String> lines = text.lines().iterator(); lines.hasNext(); ) {
            List<String> words = Splitter.on(' ').splitToList(lines.next() + "  ");
            switch (words.getFirst()) {
                case "skipif" -> isExcluded |= words.get(1).equals("postgresql");
                case "onlyif" -> isExcluded |= !words.get(1).equals("postgresql");
                case "loop", "foreach" ->
                    variables.put(words.get(1), words.get(2).replaceAll("<.*>", "integer"));
                case "statement", "query" -> {
                    String sql = readRecordSql(lines, variables);
                    if (!isExcluded) {
                        records.add(sql);
                    }
                    isExcluded = false;
                }
                default -> {}
            }
        }
        return records;
    }

    private static String readRecordSql(Iterator<String> lines, Map<String, String> variables) {
        StringBuilder sql = new StringBuilder();
        while (lines.hasNext()) {
            String line = lines.next();
            if (line.isBlank() || line.equals("----")) {
                break;
            }
            for (Map.Entry<String, String> variable : variables.entrySet()) {
                String reference = "{" + variable.getKey() + "}";
                line = line.replace("$" + reference, reference).replace(reference, variable.getValue());
            }
            sql.append(line).append('\n');
        }
        return sql.toString();
    }

    /** Translates the spellings with which most of DuckDB's tests create their tables. */
    private static String translateDuckDbSpellings(String sql) {
        for (Map.Entry<String, String> spelling : DUCKDB_SPELLINGS.entrySet()) {
            sql = sql.replaceAll(spelling.getKey(), spelling.getValue());
        }
        return RANGE_CALL
                .matcher(sql)
                .replaceAll(call -> "%s (SELECT * FROM generate_series(%s::int8, %s - 1%s) AS range)"
                        .formatted(
                                call.group(1),
                                call.group(2) == null ? "0" : call.group(2),
                                call.group(3),
                                call.group(4) == null ? "" : call.group(4)));
    }

    /** Splits a psql script, without its comments and meta-commands. The client sends the suite's data files. */
    private static List<Step> splitStatements(String script, Path file) throws IOException {
        List<Step> steps = new ArrayList<>();
        StringBuilder statement = new StringBuilder();
        String fileData = "";
        Matcher token = TOKEN.matcher(script + "\n;");
        for (int offset = 0; token.find(offset); ) {
            offset = token.end();
            if (token.group("ignored") != null) {
                Matcher dataFile = DATA_FILE.matcher(token.group());
                if (dataFile.matches()) {
                    fileData = Files.readString(file.resolveSibling("../" + dataFile.group(1)));
                }
                statement.append(' ');
            } else if (token.group("terminator") == null) {
                statement.append(token.group());
            } else {
                String sql = statement.toString().strip();
                statement.setLength(0);
                if (sql.matches("(?is)copy\\b.*\\bfrom\\s+stdin\\b.*")) {
                    // A COPY that is expected to fail may be followed by statements instead of data.
                    int endOffset = script.indexOf("\n\\.", offset);
                    String data =
                            endOffset < 0 ? "" : script.substring(script.indexOf('\n', offset) + 1, endOffset + 1);
                    boolean hasData = endOffset >= 0 && !data.contains(";\n");
                    steps.add(new Step(sql, connection -> Probes.copyIn(connection, sql, hasData ? data : "")));
                    offset = hasData ? endOffset : offset;
                } else if (sql.matches("(?is)copy\\s+\\w+\\s+from :'filename'")) {
                    String data = fileData;
                    steps.add(new Step(
                            sql, connection -> Probes.copyIn(connection, sql.replace(":'filename'", "STDIN"), data)));
                } else if (sql.matches("(?is)copy\\b.*\\bto\\s+stdout\\b.*")) {
                    steps.add(new Step(sql, connection -> Probes.copyOut(connection, sql)));
                } else if (!sql.matches("(?is)|copy\\b.*")) {
                    steps.add(new Step(sql, connection -> Probes.runStatement(connection, sql)));
                }
            }
        }
        return steps;
    }
}
