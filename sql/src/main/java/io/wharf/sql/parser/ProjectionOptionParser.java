package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.sql.ast.SchemaSyntax;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses the WITH clause of a projection. Its values are strings with a syntax of their own. */
final class ProjectionOptionParser {
    private static final Set<String> FUNCTIONS = Set.of("count", "sum", "avg", "min", "max");

    private final TokenStream tokens;
    private final IndexParser expressions;

    private ProjectionOptionParser(String text) {
        tokens = new TokenStream(text);
        expressions = new IndexParser(tokens, new QueryParser(tokens));
    }

    /** Parses the list after WITH. */
    static SchemaSyntax.ProjectionOptions parseOptions(TokenStream tokens) {
        List<List<SchemaSyntax.SourceExpression>> groupings = null;
        List<SchemaSyntax.ProjectionMeasure> measures = null;
        Set<String> names = new HashSet<>();
        tokens.expect("(");
        do {
            int offset = tokens.getOffset();
            String name = tokens.parseLabel();
            if (!name.equals("groups") && !name.equals("measures")) {
                throw tokens.createError(
                                SqlState.INVALID_PARAMETER_VALUE, "unrecognized parameter \"" + name + "\"", offset)
                        .withHint("A projection has the parameters groups and measures.");
            } else if (!names.add(name)) {
                throw tokens.createError(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "parameter \"" + name + "\" specified more than once",
                        offset);
            }
            tokens.expect("=");
            if (name.equals("groups")) {
                groupings = parseValue(
                        tokens, name, ";", parser -> parser.tokens.parseList(parser.expressions::parseExpression));
            } else {
                measures = parseValue(tokens, name, ",", ProjectionOptionParser::parseMeasure);
            }
        } while (tokens.accept(","));
        tokens.expect(")");
        return new SchemaSyntax.ProjectionOptions(groupings, measures);
    }

    private static <T> List<T> parseValue(
            TokenStream statement, String name, String separator, Function<ProjectionOptionParser, T> parseItem) {
        int offset = statement.getOffset();
        String text = statement.parseOptionValue();
        try {
            ProjectionOptionParser parser = new ProjectionOptionParser(text);
            List<T> items = new ArrayList<>();
            while (parser.tokens.peek().kind() != TokenKind.END) {
                items.add(parseItem.apply(parser));
                if (parser.tokens.peek().kind() != TokenKind.END) {
                    parser.tokens.expect(separator);
                }
            }
            return items;
        } catch (WharfException error) {
            throw statement
                    .createError(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "invalid value for parameter \"" + name + "\": " + error.getMessage(),
                            offset)
                    .withHint("An example is groups = 'status; carrier_id, status', "
                            + "measures = 'sum(charge), count(*) FILTER (WHERE is_late)'.");
        }
    }

    private SchemaSyntax.ProjectionMeasure parseMeasure() {
        String function = tokens.parseLabel();
        if (!FUNCTIONS.contains(function) || tokens.isAt("(", "distinct")) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "a measure must be count, sum, avg, min or max without DISTINCT, but was " + function
                            + (FUNCTIONS.contains(function) ? "(DISTINCT ...)" : "")
                            + "; for other aggregates, list their columns in INCLUDE");
        }
        tokens.expect("(");
        SchemaSyntax.SourceExpression argument =
                function.equals("count") && tokens.accept("*") ? null : expressions.parseExpression();
        tokens.expect(")");
        return new SchemaSyntax.ProjectionMeasure(function, argument, parseFilter());
    }

    private SchemaSyntax.@Nullable SourceExpression parseFilter() {
        if (!tokens.accept("filter")) {
            return null;
        }
        tokens.expect("(", "where");
        SchemaSyntax.SourceExpression filter = expressions.parseExpression();
        tokens.expect(")");
        return filter;
    }
}
