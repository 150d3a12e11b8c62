package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.sql.ast.ExpressionSyntax;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Parses GROUP BY into the list of grouping sets that it stands for. */
final class GroupingParser {
    private static final int MAX_SET_COUNT = 4096;

    private final TokenStream tokens;
    private final ExpressionParser expressions;

    GroupingParser(TokenStream tokens, ExpressionParser expressions) {
        this.tokens = tokens;
        this.expressions = expressions;
    }

    List<List<ExpressionSyntax>> parseGroupingSets() {
        return multiplySets(tokens.parseList(this::parseElement));
    }

    private List<List<ExpressionSyntax>> parseElement() {
        if (tokens.accept("(", ")")) {
            return List.of(List.of());
        }
        if (tokens.accept("grouping", "sets")) {
            List<List<ExpressionSyntax>> sets = new ArrayList<>();
            tokens.parseNested(() -> tokens.parseParenthesizedList(() -> {
                sets.addAll(parseElement());
                checkSetCount(sets.size());
                return sets;
            }));
            return sets;
        }
        if (!tokens.isAt("rollup", "(") && !tokens.isAt("cube", "(")) {
            return List.of(parseUnit());
        }
        boolean cube = tokens.next().matches("cube");
        List<List<ExpressionSyntax>> units = tokens.parseParenthesizedList(this::parseUnit);
        if (cube) {
            return multiplySets(units.stream()
                    .map(unit -> List.of(unit, List.<ExpressionSyntax>of()))
                    .toList());
        }
        checkSetCount(units.size() + 1L);
        return IntStream.rangeClosed(0, units.size())
                .mapToObj(count ->
                        units.subList(0, count).stream().flatMap(List::stream).toList())
                .toList()
                .reversed();
    }

    private List<ExpressionSyntax> parseUnit() {
        ExpressionSyntax expression = expressions.parseExpression();
        return expression instanceof ExpressionSyntax.Row row ? row.fields() : List.of(expression);
    }

    /** Returns every union of one set from each of {@code factors}. */
    private List<List<ExpressionSyntax>> multiplySets(List<List<List<ExpressionSyntax>>> factors) {
        List<List<ExpressionSyntax>> product = List.of(List.of());
        for (List<List<ExpressionSyntax>> factor : factors) {
            checkSetCount((long) product.size() * factor.size());
            product = product.stream()
                    .flatMap(prefix -> factor.stream()
                            .map(suffix -> Stream.concat(prefix.stream(), suffix.stream())
                                    .toList()))
                    .toList();
        }
        return product;
    }

    private void checkSetCount(long setCount) {
        if (setCount > MAX_SET_COUNT) {
            throw tokens.createError(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "too many grouping sets present (maximum " + MAX_SET_COUNT + ")",
                    tokens.getOffset());
        }
    }
}
