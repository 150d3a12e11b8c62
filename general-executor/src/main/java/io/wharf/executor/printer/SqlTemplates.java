package io.wharf.executor.printer;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Expands the placeholders of the SQL templates in the function catalog. */
final class SqlTemplates {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(java|descending|(?:key)?(?:\\d|\\*))}");

    private SqlTemplates() {}

    /** Replaces each placeholder by what {@code resolver} returns for the text between its braces. */
    static String expandTemplate(String template, UnaryOperator<String> resolver) {
        return PLACEHOLDER
                .matcher(template)
                .replaceAll(match -> Matcher.quoteReplacement(resolver.apply(match.group(1))));
    }

    /** Resolves a placeholder that ends in an argument index or in {@code *}. */
    static String selectArguments(String placeholder, List<String> arguments) {
        char selector = placeholder.charAt(placeholder.length() - 1);
        return selector == '*' ? String.join(", ", arguments) : arguments.get(selector - '0');
    }

    /** Returns whether {@code template} contains the argument at {@code index} more than once. */
    static boolean repeatsArgument(String template, int index) {
        String placeholder = "{" + index + "}";
        return template.contains("{java}") || template.indexOf(placeholder) != template.lastIndexOf(placeholder);
    }
}
