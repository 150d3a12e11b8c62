package io.wharf.cluster.differential;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Expands a grammar of the resource directory {@code differential} at random. */
final class StatementGenerator {
    private static final Pattern NONTERMINAL = Pattern.compile("<([a-z_]+)>");
    /** From this depth, only the productions marked {@code :=} are chosen, which do not recurse. */
    private static final int MAX_DEPTH = 5;

    private final Map<String, List<String>> productions = new HashMap<>();
    private final Map<String, List<String>> finalProductions = new HashMap<>();
    private final Random random;

    private StatementGenerator(String grammarName, long seed) throws IOException {
        random = new Random(seed);
        for (String line : Resources.readLines(
                Resources.getResource("differential/" + grammarName + ".grammar"), StandardCharsets.UTF_8)) {
            if (line.isBlank() || line.startsWith("#")) {
                continue;
            }
            String[] parts = line.split(" ", 3);
            List<String> alternatives = List.of(parts[2].split(" \\| ", -1));
            productions.computeIfAbsent(parts[0], _ -> new ArrayList<>()).addAll(alternatives);
            if (parts[1].equals(":=")) {
                finalProductions
                        .computeIfAbsent(parts[0], _ -> new ArrayList<>())
                        .addAll(alternatives);
            }
        }
    }

    static List<String> generateStatements(String grammarName, long seed, int statementCount) throws IOException {
        StatementGenerator generator = new StatementGenerator(grammarName, seed);
        return Stream.generate(() -> generator.expandSymbol("statement", 0))
                .limit(statementCount)
                .toList();
    }

    /** Returns a script of {@code statements.grammar}, over the tables of {@code fixtures/orders}. */
    static List<String> generateScript(long seed, int statementCount) throws IOException {
        List<String> lines = generateScript("orders", "statements", seed, statementCount);
        lines.add("SELECT * FROM orders;");
        return lines;
    }

    static List<String> generateScript(String fixtureName, String grammarName, long seed, int statementCount)
            throws IOException {
        List<String> lines = new ArrayList<>(Script.readLines("fixtures/" + fixtureName));
        lines.addAll(generateStatements(grammarName, seed, statementCount));
        return lines;
    }

    private String expandSymbol(String symbol, int depth) {
        List<String> alternatives = depth >= MAX_DEPTH && finalProductions.containsKey(symbol)
                ? finalProductions.get(symbol)
                : Objects.requireNonNull(productions.get(symbol), symbol);
        return NONTERMINAL
                .matcher(alternatives.get(random.nextInt(alternatives.size())))
                .replaceAll(match -> Matcher.quoteReplacement(expandSymbol(match.group(1), depth + 1)));
    }
}
