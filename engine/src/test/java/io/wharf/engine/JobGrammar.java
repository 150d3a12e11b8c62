package io.wharf.engine;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates deterministic statements from job-grammar.txt, in which each paragraph is a rule's name and its alternatives. {@code {a~b}}
 * is a choice, {@code <rule argument>} applies a rule, {@code @} is its argument, and {@code $} is a prefix for unique aliases.
 */
final class JobGrammar {
    private static final Pattern CHOICE = Pattern.compile("\\{([^{}]*)}");
    private static final Pattern APPLICATION = Pattern.compile("<([a-z_]+) ?(\\w*)>");
    private static final int MAX_RECURSION_DEPTH = 5;
    private static final Map<String, String> TERMINAL_RULE_NAMES =
            Map.of("source", "table", "condition", "simple_condition");

    private final Map<String, List<String>> alternativesByRule = new HashMap<>();
    private final Random random;
    private int aliasCount;

    JobGrammar(Random random) throws IOException {
        this.random = random;
        String text =
                Resources.toString(Resources.getResource(JobGrammar.class, "job-grammar.txt"), StandardCharsets.UTF_8);
        for (String paragraph : text.split("\n\n", -1)) {
            List<String> lines = paragraph.lines().toList();
            alternativesByRule.put(lines.getFirst(), lines.subList(1, lines.size()));
        }
    }

    String generateText(String ruleName) {
        return applyRule(ruleName, "", 0);
    }

    private String applyRule(String ruleName, String argument, int depth) {
        String name = depth < MAX_RECURSION_DEPTH ? ruleName : TERMINAL_RULE_NAMES.getOrDefault(ruleName, ruleName);
        String template = chooseElement(alternativesByRule.get(name))
                .replace("@", argument)
                .replace("$", "r" + ++aliasCount);
        String text = CHOICE.matcher(template)
                .replaceAll(choice -> chooseElement(List.of(choice.group(1).split("~", -1))));
        return APPLICATION
                .matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(applyRule(match.group(1), match.group(2), depth + 1)));
    }

    private String chooseElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
