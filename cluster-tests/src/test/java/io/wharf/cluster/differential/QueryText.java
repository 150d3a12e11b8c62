package io.wharf.cluster.differential;

import static java.util.stream.Collectors.joining;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds and rewrites the clauses of a statement, independently of the parser under test. */
record QueryText(String sql) {
    private static final Pattern QUOTED_TEXT = Pattern.compile("'[^']*'|\"[^\"]*\"");
    private static final Pattern ORDER_BY = Pattern.compile("(?i)\\border\\s+by\\b");
    private static final Pattern ROW_LIMIT = Pattern.compile("(?i)\\b(limit|offset|fetch)\\b");
    private static final Pattern OFFSET = Pattern.compile("(?is)\\boffset\\b(.*?)(\\b(rows?|limit|fetch|for)\\b|$)");
    private static final Pattern QUERY_START = Pattern.compile("(?i)\\s*(select|with|values|table)\\b");
    private static final Pattern RANDOM_CALL = Pattern.compile("(?i)\\b(random\\w*|gen_random_uuid|uuidv\\d)\\s*\\(");

    boolean callsRandomFunction() {
        return RANDOM_CALL.matcher(sql).find();
    }

    boolean isQuery() {
        return sql.startsWith("(") || QUERY_START.matcher(sql).lookingAt();
    }

    /** Returns whether the statement is a FETCH, or has an ORDER BY outside all parentheses. */
    boolean isOrdered() {
        String outermost = maskNestedText();
        return outermost.matches("(?is)fetch.*")
                || (ORDER_BY.matcher(outermost).find() && !outermost.matches("(?is).*\\breturning\\b.*"));
    }

    /** Returns the expression of the outermost OFFSET clause, or 0 if there is none. */
    String getOffsetSql() {
        Matcher offset = OFFSET.matcher(maskNestedText());
        return offset.find() ? sql.substring(offset.start(1), offset.end(1)) : "0";
    }

    /** Returns the query without its outermost LIMIT, OFFSET and FETCH clauses. */
    QueryText removeRowLimit() {
        Matcher limit = ROW_LIMIT.matcher(maskNestedText());
        return limit.find() ? new QueryText(sql.substring(0, limit.start())) : this;
    }

    /** Appends all {@code columnCount} output columns to the sort keys of a query that has no row limit. */
    String appendSortKeys(int columnCount, String direction) {
        return IntStream.rangeClosed(1, columnCount)
                .mapToObj(number -> number + " " + direction)
                .collect(joining(", ", sql + (isOrdered() ? ", " : " ORDER BY "), ""));
    }

    /** Appends OFFSET 0 to each subquery, which prevents PostgreSQL from flattening it and from pushing filters into it. */
    String addOptimizationFences() {
        String unquoted = maskQuotedText();
        Deque<Boolean> isSubqueryStack = new ArrayDeque<>();
        StringBuilder result = new StringBuilder();
        for (int index = 0; index < sql.length(); index++) {
            if (unquoted.charAt(index) == '(') {
                isSubqueryStack.push(QUERY_START
                        .matcher(unquoted)
                        .region(index + 1, sql.length())
                        .lookingAt());
            } else if (unquoted.charAt(index) == ')' && !isSubqueryStack.isEmpty() && isSubqueryStack.pop()) {
                result.append(" OFFSET 0");
            }
            result.append(sql.charAt(index));
        }
        return result.toString();
    }

    private String maskQuotedText() {
        return QUOTED_TEXT
                .matcher(sql)
                .replaceAll(text -> " ".repeat(text.group().length()));
    }

    /** Replaces each character inside quotes or parentheses with a space. */
    private String maskNestedText() {
        char[] characters = maskQuotedText().toCharArray();
        for (int index = 0, depth = 0; index < characters.length; index++) {
            switch (characters[index]) {
                case '(' -> depth++;
                case ')' -> depth--;
                default -> characters[index] = depth > 0 ? ' ' : characters[index];
            }
        }
        return new String(characters);
    }
}
