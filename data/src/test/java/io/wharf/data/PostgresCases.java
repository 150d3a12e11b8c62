package io.wharf.data;

import com.google.common.io.Resources;
import io.wharf.common.WharfException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads tables of inputs with the results that PostgreSQL gives for them. */
public final class PostgresCases {
    public static final ZoneId TIME_ZONE = ZoneId.of("America/New_York");

    private static final Pattern MODIFIERS = Pattern.compile("\\((\\d+)(?:,(\\d+))?\\)");

    private PostgresCases() {}

    public static Stream<String[]> readCases(String fileName) throws IOException {
        return Resources.readLines(Resources.getResource(PostgresCases.class, fileName), StandardCharsets.UTF_8)
                .stream()
                .filter(line -> !line.startsWith("#"))
                .map(line -> line.split("\\|", -1));
    }

    public static SqlType parseType(String name) {
        if (name.endsWith("[]")) {
            return SqlType.createArray(parseType(name.replace("[]", "")));
        }
        Matcher modifiers = MODIFIERS.matcher(name);
        String baseName = modifiers.replaceAll("");
        TypeKind kind = Arrays.stream(TypeKind.values())
                .filter(candidate -> candidate.getDisplayName().equals(baseName))
                .findFirst()
                .orElseThrow();
        if (!modifiers.find(0)) {
            return SqlType.of(kind);
        }
        int precision = Integer.parseInt(modifiers.group(1));
        return modifiers.group(2) == null
                ? SqlType.of(kind, precision)
                : SqlType.createNumeric(precision, Integer.parseInt(modifiers.group(2)));
    }

    /** Returns the result of {@code action}, or its SQLSTATE as the tables spell it. */
    public static String describeOutcome(Supplier<String> action) {
        try {
            return action.get();
        } catch (WharfException error) {
            return "ERROR " + error.getSqlState().getCode();
        }
    }
}
