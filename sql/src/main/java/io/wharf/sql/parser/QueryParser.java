package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.ListedRows;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.QuerySyntax.SelectItem;
import io.wharf.sql.ast.QuerySyntax.SortItem;
import io.wharf.sql.ast.QuerySyntax.WithClause;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.ast.StatementSyntax;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.ast.WindowSyntax;
import io.wharf.sql.plan.Plan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses SELECT, VALUES, TABLE, WITH and set operations. */
final class QueryParser {
    private static final Set<String> QUERY_KEYWORDS = Set.of("select", "values", "with", "table");
    private static final Set<String> QUERY_CONTINUATIONS =
            Set.of(")", "union", "intersect", "except", "order", "limit", "offset", "fetch", "for");
    private static final Set<String> CLAUSES_AFTER_SELECT_LIST =
            Set.of("from", "where", "group", "having", "window", "into");

    private final TokenStream tokens;
    private final ExpressionParser expressions;
    private final FromParser tables;
    private int lastRowLength;
    private SchemaSyntax.@Nullable NewRelation intoTarget;
    private @Nullable LockingClause lockingClause;

    QueryParser(TokenStream tokens) {
        this.tokens = tokens;
        this.expressions = new ExpressionParser(tokens, this);
        this.tables = new FromParser(tokens, expressions, this);
    }

    ExpressionParser getExpressionParser() {
        return expressions;
    }

    FromParser getFromParser() {
        return tables;
    }

    /** Returns {@code statement}, which was just parsed, as CREATE TABLE AS if it has an INTO clause. */
    StatementSyntax applyIntoClause(StatementSyntax statement) {
        SchemaSyntax.NewRelation target = intoTarget;
        intoTarget = null;
        if (target == null) {
            return statement;
        } else if (statement instanceof QuerySyntax query) {
            return new SchemaSyntax.CreateTableAs(target, List.of(), query, true);
        }
        throw tokens.createError(
                SqlState.SYNTAX_ERROR,
                "SELECT ... INTO is not allowed here",
                target.name().offset());
    }

    /** Returns {@code statement}, which was just parsed, as a locking query if it has a FOR UPDATE clause. */
    StatementSyntax applyLockingClause(StatementSyntax statement) {
        LockingClause clause = lockingClause;
        lockingClause = null;
        return clause == null ? statement : clause.applyTo(statement);
    }

    /** Returns whether the next parenthesis encloses a query, as opposed to an expression or join that starts with one. */
    boolean isAtParenthesizedQuery() {
        int leadingCount = 0;
        while (tokens.peek(leadingCount).matches("(") && leadingCount <= TokenStream.MAX_NESTING_DEPTH) {
            leadingCount++;
        }
        Token keyword = tokens.peek(leadingCount);
        if (leadingCount == 0
                || !keyword.matchesAny(QUERY_KEYWORDS)
                || (keyword.matches("values") && !tokens.peek(leadingCount + 1).startsParentheses())) {
            return false;
        }
        int depth = leadingCount;
        for (int distance = leadingCount;
                leadingCount > 1 && tokens.peek(distance).kind() != TokenKind.END;
                distance++) {
            depth += tokens.peek(distance).matches("(")
                    ? 1
                    : tokens.peek(distance).matches(")") ? -1 : 0;
            if (depth < leadingCount) {
                leadingCount = depth;
                if (!tokens.peek(distance + 1).matchesAny(QUERY_CONTINUATIONS)) {
                    return false;
                }
            }
        }
        return true;
    }

    QuerySyntax parseQuery() {
        return tokens.parseNested(() -> parseQueryAfter(parseWith()));
    }

    @Nullable
    WithClause parseWith() {
        return tokens.accept("with")
                ? new WithClause(tokens.accept("recursive"), tokens.parseList(this::parseNamedQuery))
                : null;
    }

    private QuerySyntax.NamedQuery parseNamedQuery() {
        Identifier name = tokens.parseIdentifier();
        List<Identifier> columnNames = tokens.parseOptionalColumnNames();
        tokens.expect("as");
        boolean materialized = !tokens.accept("not", "materialized") && tokens.accept("materialized");
        tokens.expect("(");
        StatementSyntax query = tokens.parseNested(new WriteParser(tokens, this)::parseWriteOrQuery);
        tokens.expect(")");
        tokens.rejectFeature("SEARCH or CYCLE in WITH", "search", "cycle");
        return new QuerySyntax.NamedQuery(name, columnNames, materialized, query);
    }

    /** Parses the part of a query that follows its WITH clause. */
    QuerySyntax parseQueryAfter(@Nullable WithClause with) {
        QuerySyntax inner = parseUnion();
        rejectRepeat(with != null && inner.with() != null, "WITH");
        rejectRepeat(tokens.isAt("order") && !inner.orderBy().isEmpty(), "ORDER BY");
        List<SortItem> orderBy = tokens.isAt("order") ? parseOrderBy() : inner.orderBy();
        List<String> lockedTableNames = LockingClause.parseTableNames(tokens);
        ExpressionSyntax limit = inner.limit();
        ExpressionSyntax skip = inner.skip();
        while (tokens.isAt("limit") || tokens.isAt("fetch") || tokens.isAt("offset")) {
            if (tokens.accept("offset")) {
                rejectRepeat(skip != null, "OFFSET");
                skip = expressions.parseExpression();
                tokens.acceptAny("row", "rows");
            } else {
                rejectRepeat(limit != null, "LIMIT");
                limit = parseLimit();
            }
        }
        QuerySyntax query = new QuerySyntax(with != null ? with : inner.with(), inner.body(), orderBy, limit, skip);
        lockedTableNames = lockedTableNames != null ? lockedTableNames : LockingClause.parseTableNames(tokens);
        if (lockedTableNames != null) {
            if (lockingClause != null) {
                throw LockingClause.createNestingError();
            }
            lockingClause = new LockingClause(query, lockedTableNames);
        }
        return query;
    }

    private void rejectRepeat(boolean repeated, String clause) {
        if (repeated) {
            throw tokens.createError(
                    SqlState.SYNTAX_ERROR, "multiple " + clause + " clauses not allowed", tokens.getOffset());
        }
    }

    private ExpressionSyntax parseLimit() {
        int offset = tokens.getOffset();
        if (tokens.accept("limit")) {
            return tokens.accept("all")
                    ? new ExpressionSyntax.UntypedLiteral(null, offset)
                    : expressions.parseExpression();
        }
        tokens.expect("fetch");
        tokens.expect(tokens.isAt("next") ? "next" : "first");
        ExpressionSyntax count = tokens.isAt("row") || tokens.isAt("rows")
                ? new ExpressionSyntax.IntegerLiteral(1, offset)
                : expressions.parseArithmetic();
        tokens.expect(tokens.isAt("row") ? "row" : "rows");
        tokens.rejectFeature("FETCH FIRST WITH TIES", "with");
        tokens.expect("only");
        return count;
    }

    /** Parses ORDER BY if it follows; otherwise returns no items. */
    List<SortItem> parseOrderBy() {
        if (!tokens.accept("order")) {
            return List.of();
        }
        tokens.expect("by");
        return tokens.parseList(this::parseSortItem);
    }

    SortItem parseSortItem() {
        ExpressionSyntax expression = expressions.parseExpression();
        boolean descending = tokens.accept("desc") || tokens.accept("using", ">");
        if (!descending && !tokens.accept("asc")) {
            tokens.accept("using", "<");
        }
        tokens.rejectFeature("ORDER BY with this operator", "using");
        return new SortItem(expression, descending, parseNullsFirst(descending));
    }

    boolean parseNullsFirst(boolean descending) {
        return tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && descending);
    }

    private QuerySyntax parseUnion() {
        QuerySyntax left = parseIntersection();
        while (tokens.isAt("union") || tokens.isAt("except")) {
            left = parseCombination(left, this::parseIntersection);
        }
        return left;
    }

    private QuerySyntax parseIntersection() {
        QuerySyntax left = parseSimpleQuery();
        while (tokens.isAt("intersect")) {
            left = parseCombination(left, this::parseSimpleQuery);
        }
        return left;
    }

    private QuerySyntax parseCombination(QuerySyntax left, Supplier<QuerySyntax> rightParser) {
        Plan.SetOperator operator =
                Plan.SetOperator.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
        boolean all = !tokens.accept("distinct") && tokens.accept("all");
        int offset = tokens.getOffset();
        return QuerySyntax.of(new QuerySyntax.Combination(operator, all, left, rightParser.get(), offset));
    }

    private QuerySyntax parseSimpleQuery() {
        if (tokens.isAt("(")) {
            return tokens.parseParenthesized(this::parseQuery);
        }
        if (tokens.accept("values")) {
            ListedRows listedRows = tokens.acceptListedRows();
            return QuerySyntax.of(new QuerySyntax.ValuesList(
                    listedRows != null ? listedRows : tokens.parseList(this::parseValuesRow)));
        }
        if (tokens.accept("table")) {
            List<SelectItem> star =
                    List.of(new SelectItem(new ExpressionSyntax.Star(List.of(), tokens.getOffset()), null));
            return QuerySyntax.of(new QuerySyntax.Select(
                    null,
                    star,
                    List.of(new TableSyntax.NamedTable(tables.parseTableName(), null)),
                    null,
                    null,
                    false,
                    null,
                    Map.of()));
        }
        tokens.expect("select");
        return QuerySyntax.of(parseSelect());
    }

    List<ExpressionSyntax> parseValuesRow() {
        tokens.expect("(");
        // The rows of one VALUES list have the same length.
        List<ExpressionSyntax> row = new ArrayList<>(lastRowLength);
        do {
            row.add(expressions.parseExpression());
        } while (tokens.accept(","));
        tokens.expect(")");
        lastRowLength = row.size();
        return row;
    }

    private QuerySyntax.Select parseSelect() {
        List<ExpressionSyntax> distinctOn = null;
        if (!tokens.accept("all") && tokens.accept("distinct")) {
            distinctOn = tokens.accept("on") ? parseValuesRow() : List.of();
        }
        boolean hasNoItems = tokens.isAtStatementEnd()
                || tokens.peek().matchesAny(QUERY_CONTINUATIONS)
                || tokens.peek().matchesAny(CLAUSES_AFTER_SELECT_LIST);
        List<SelectItem> items = hasNoItems && distinctOn == null ? List.of() : parseSelectItems();
        if (intoTarget == null && !tokens.isNested() && tokens.accept("into")) {
            boolean temporary = !tokens.accept("unlogged") && tokens.acceptAny("temporary", "temp");
            tokens.accept("table");
            intoTarget = new SchemaSyntax.NewRelation(tokens.parseQualifiedName(), temporary, false);
        }
        List<TableSyntax> from = tables.parseOptionalTables("from");
        ExpressionSyntax where = expressions.parseOptionalClause("where");
        List<List<ExpressionSyntax>> groupingSets = null;
        boolean distinctGroupingSets = false;
        if (tokens.accept("group")) {
            tokens.expect("by");
            distinctGroupingSets = !tokens.accept("all") && tokens.accept("distinct");
            groupingSets = new GroupingParser(tokens, expressions).parseGroupingSets();
        }
        ExpressionSyntax having = expressions.parseOptionalClause("having");
        return new QuerySyntax.Select(
                distinctOn,
                items,
                from,
                where,
                groupingSets,
                distinctGroupingSets,
                having,
                tokens.accept("window") ? parseNamedWindows() : Map.of());
    }

    private Map<String, WindowSyntax> parseNamedWindows() {
        Map<String, WindowSyntax> windows = new LinkedHashMap<>();
        do {
            Identifier name = tokens.parseIdentifier();
            tokens.expect("as");
            if (windows.put(name.name(), new WindowParser(tokens, expressions, this).parseWindow()) != null) {
                throw tokens.createError(
                        SqlState.WINDOWING_ERROR, "window \"" + name.name() + "\" is already defined", name.offset());
            }
        } while (tokens.accept(","));
        return windows;
    }

    List<SelectItem> parseSelectItems() {
        return tokens.parseList(() -> {
            if (tokens.isAt("*")) {
                return new SelectItem(
                        new ExpressionSyntax.Star(List.of(), tokens.next().offset()), null);
            }
            ExpressionSyntax expression = expressions.parseExpression();
            Token next = tokens.peek();
            boolean hasBareLabel = next.kind() == TokenKind.QUOTED_IDENTIFIER
                    || (next.kind() == TokenKind.WORD && Keywords.isBareLabel(next.text()));
            return new SelectItem(expression, hasBareLabel || tokens.accept("as") ? tokens.parseLabel() : null);
        });
    }
}
