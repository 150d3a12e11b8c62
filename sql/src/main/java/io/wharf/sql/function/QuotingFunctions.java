package io.wharf.sql.function;

import io.wharf.common.AllocationBudget;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.sql.parser.Keywords;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code format} and the functions that quote text for use in SQL. */
final class QuotingFunctions {
    private static final Pattern SPECIFIER = Pattern.compile("%(?:(\\d{1,6})\\$)?(-?)(\\d{0,6})(.?)", Pattern.DOTALL);

    private QuotingFunctions() {}

    static void defineAll(Registry registry) {
        registry.define("quote_ident(text) -> text").withJava(call -> Keywords.quoteIdentifier(call.getText(0)));
        registry.define("quote_literal(any) -> text").withTimeZone().withJava(QuotingFunctions::quoteArgument);
        registry.define("quote_nullable(any) -> text")
                .withTimeZone()
                .withNullArguments()
                .withJava(QuotingFunctions::quoteArgument);
        registry.define("format(text, any?...) -> text")
                .withTimeZone()
                .withNullArguments()
                .withJava(call -> call.findValue(0) == null ? null : formatArguments(call));
    }

    /** Quotes the cast to text, whereas {@code %L} quotes the output form. They differ for boolean and char(n). */
    private static String quoteArgument(Arguments call) {
        return call.findValue(0) == null ? "NULL" : quoteText(StringFunctions.castToText(call, 0));
    }

    private static String quoteText(String text) {
        return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
    }

    private static String formatArguments(Arguments call) {
        Matcher specifier = SPECIFIER.matcher(call.getText(0));
        StringBuilder result = new StringBuilder();
        int index = 0;
        while (specifier.find()) {
            String text = "%";
            if (!specifier.group().equals("%%")) {
                index = specifier.group(1) == null ? index + 1 : Integer.parseInt(specifier.group(1));
                text = padText(convertArgument(call, index, specifier.group(4)), specifier);
            }
            AllocationBudget.checkBufferSize((long) result.length() + text.length());
            specifier.appendReplacement(result, Matcher.quoteReplacement(text));
        }
        return specifier.appendTail(result).toString();
    }

    private static String convertArgument(Arguments call, int index, String conversion) {
        if (conversion.equals("*")) {
            throw WharfException.createUnsupported("a format() width taken from an argument");
        }
        if (index < 1 || index >= call.size()) {
            throw Results.createInvalidParameter("too few arguments for format()");
        }
        boolean isNull = call.findValue(index) == null;
        return switch (conversion) {
            case "s" -> isNull ? "" : call.formatValue(index);
            case "L" -> isNull ? "NULL" : quoteText(call.formatValue(index));
            case "I" -> {
                if (isNull) {
                    throw new WharfException(
                            SqlState.NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
                }
                yield Keywords.quoteIdentifier(call.formatValue(index));
            }
            default ->
                throw Results.createInvalidParameter("unrecognized format() type specifier \"" + conversion + "\"");
        };
    }

    private static String padText(String text, MatchResult specifier) {
        int width = specifier.group(3).isEmpty() ? 0 : Integer.parseInt(specifier.group(3));
        String padding = " ".repeat(Math.max(0, width - StringFunctions.countCodePoints(text)));
        return specifier.group(2).isEmpty() ? padding + text : text + padding;
    }
}
