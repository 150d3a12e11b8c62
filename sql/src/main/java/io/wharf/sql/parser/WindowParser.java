package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.WindowSyntax;
import io.wharf.sql.plan.WindowCall.BoundKind;
import io.wharf.sql.plan.WindowCall.Exclusion;
import io.wharf.sql.plan.WindowCall.FrameUnit;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses window definitions. */
final class WindowParser {
    private static final Set<String> FRAME_UNITS = Set.of("rows", "range", "groups");

    private final TokenStream tokens;
    private final ExpressionParser expressions;
    private final QueryParser queries;

    WindowParser(TokenStream tokens, ExpressionParser expressions, QueryParser queries) {
        this.tokens = tokens;
        this.expressions = expressions;
        this.queries = queries;
    }

    WindowSyntax parseWindow() {
        int offset = tokens.getOffset();
        if (!tokens.accept("(")) {
            return new WindowSyntax(tokens.parseName(), false, List.of(), List.of(), null, offset);
        }
        boolean hasBase = tokens.peek().isIdentifier()
                && !tokens.isAt("partition")
                && !tokens.peek().matchesAny(FRAME_UNITS);
        String baseName = hasBase ? tokens.parseName() : null;
        List<ExpressionSyntax> partitionBy =
                tokens.accept("partition", "by") ? tokens.parseList(expressions::parseExpression) : List.of();
        List<QuerySyntax.SortItem> orderBy = queries.parseOrderBy();
        WindowSyntax.Frame frame = tokens.peek().matchesAny(FRAME_UNITS) ? parseFrame() : null;
        tokens.expect(")");
        return new WindowSyntax(baseName, true, partitionBy, orderBy, frame, offset);
    }

    private WindowSyntax.Frame parseFrame() {
        FrameUnit unit = FrameUnit.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
        boolean hasEnd = tokens.accept("between");
        int offset = tokens.getOffset();
        WindowSyntax.Bound start = parseBound();
        WindowSyntax.Bound end = new WindowSyntax.Bound(BoundKind.CURRENT_ROW, null);
        if (hasEnd) {
            tokens.expect("and");
            end = parseBound();
        }
        String problem = start.kind() == BoundKind.UNBOUNDED_FOLLOWING
                ? "frame start cannot be UNBOUNDED FOLLOWING"
                : end.kind() == BoundKind.UNBOUNDED_PRECEDING
                        ? "frame end cannot be UNBOUNDED PRECEDING"
                        : start.kind().compareTo(end.kind()) > 0
                                ? "frame starting from "
                                        + (start.kind() == BoundKind.CURRENT_ROW ? "current" : "following")
                                        + " row cannot have preceding rows"
                                : null;
        if (problem != null) {
            throw tokens.createError(SqlState.WINDOWING_ERROR, problem, offset);
        }
        return new WindowSyntax.Frame(unit, start, end, parseExclusion());
    }

    private WindowSyntax.Bound parseBound() {
        if (tokens.accept("current", "row")) {
            return new WindowSyntax.Bound(BoundKind.CURRENT_ROW, null);
        }
        ExpressionSyntax distance = tokens.accept("unbounded") ? null : expressions.parseExpression();
        if (tokens.accept("preceding")) {
            return new WindowSyntax.Bound(
                    distance == null ? BoundKind.UNBOUNDED_PRECEDING : BoundKind.PRECEDING, distance);
        }
        tokens.expect("following");
        return new WindowSyntax.Bound(distance == null ? BoundKind.UNBOUNDED_FOLLOWING : BoundKind.FOLLOWING, distance);
    }

    private Exclusion parseExclusion() {
        if (!tokens.accept("exclude") || tokens.accept("no", "others")) {
            return Exclusion.NO_OTHERS;
        } else if (tokens.accept("current", "row")) {
            return Exclusion.CURRENT_ROW;
        } else if (tokens.accept("group")) {
            return Exclusion.GROUP;
        }
        tokens.expect("ties");
        return Exclusion.TIES;
    }
}
