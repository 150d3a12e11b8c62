package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.ListedRows;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Binds a query: its WITH clause, and a SELECT, VALUES list or set operation. */
final class QueryBinder {
    private QueryBinder() {}

    static BoundQuery bindQuery(BindContext context, QuerySyntax query, Scope outer) {
        context.enterNode();
        CommonTables commonTables = new CommonTables(context, query.with(), outer);
        Scope scope = commonTables.getScope();
        BoundQuery bound = switch (query.body()) {
            case QuerySyntax.Select select -> new SelectBinder(context, select, scope).bindSelect(query);
            case QuerySyntax.ValuesList values ->
                orderResult(context, bindValues(context, values, scope), query, scope);
            case QuerySyntax.Combination combination ->
                orderResult(
                        context,
                        combineQueries(
                                context,
                                combination,
                                bindQuery(context, combination.left(), scope),
                                bindQuery(context, combination.right(), scope)),
                        query,
                        scope);
        };
        context.leaveNode();
        if (query.with() == null) {
            return bound;
        }
        Projection projection = new Projection(context, bound.input());
        List<Expression> outputs = bound.projectTypedOutputs(projection);
        return new BoundQuery(commonTables.attachTo(projection.build()), bound.names(), outputs, bound.domainIds());
    }

    private static BoundQuery orderResult(BindContext context, BoundQuery body, QuerySyntax query, Scope scope) {
        List<Field> fields = Field.createAll(body.names(), body.outputs(), body.domainIds());
        SelectList selectList = new SelectList(context, fields);
        selectList.bindOrderBy(
                query.orderBy(),
                new ExpressionBinder(
                        context, scope.createChild(new Namespace(List.of(), fields)), Clause.of("ORDER BY")));
        if (selectList.hasExtraExpressions() && query.body() instanceof QuerySyntax.Combination) {
            throw new WharfException(SqlState.FEATURE_NOT_SUPPORTED, "invalid UNION/INTERSECT/EXCEPT ORDER BY clause")
                    .withDetail("Only result column names can be used, not expressions or functions.");
        }
        return selectList.buildQuery(body.input(), query, scope);
    }

    static void checkRowLength(BindContext context, List<ExpressionSyntax> row, int expectedLength) {
        if (row.size() != expectedLength) {
            throw context.createError(
                    SqlState.SYNTAX_ERROR,
                    "VALUES lists must all be the same length",
                    row.getFirst().offset());
        }
    }

    private static BoundQuery bindValues(BindContext context, QuerySyntax.ValuesList values, Scope scope) {
        ExpressionBinder binder = new ExpressionBinder(context, scope, Clause.of("VALUES"));
        int columnCount = values.rows().getFirst().size();
        List<List<Expression>> rows = new ArrayList<>(values.rows().size());
        for (List<ExpressionSyntax> row : values.rows()) {
            checkRowLength(context, row, columnCount);
            rows.add(binder.bindAll(row));
        }
        List<SqlType> types = IntStream.range(0, columnCount)
                .mapToObj(index -> context.getCoercions()
                        .selectCommonType(
                                rows.stream().map(row -> row.get(index)).toList(), "VALUES"))
                .toList();
        rows.replaceAll(row -> context.getCoercions().coerceArguments(row, types));
        return BoundQuery.of(
                        context.isSourceTemplate() && values.rows() instanceof ListedRows
                                ? createListedRelation(context, context.createDerivedSymbols(types, rows))
                                : new Plan.Values(context.createDerivedSymbols(types, rows), rows),
                        IntStream.rangeClosed(1, columnCount)
                                .mapToObj(number -> "column" + number)
                                .toList())
                .withDomains(IntStream.range(0, columnCount)
                        .mapToObj(index -> context.getDomains()
                                .findCommonId(values.rows().stream().map(row -> row.get(index))))
                        .toList());
    }

    private static Plan createListedRelation(BindContext context, List<Symbol> symbols) {
        List<ColumnDefinition> columns = context.getListedColumns();
        columns.clear();
        symbols.forEach(symbol -> columns.add(
                new ColumnDefinition(columns.size(), "column" + (columns.size() + 1), symbol.type(), false)));
        return new Plan.InputRelation(Plan.InputRelation.LISTED_ROWS_NAME, symbols);
    }

    static BoundQuery combineQueries(
            BindContext context, QuerySyntax.Combination combination, BoundQuery left, BoundQuery right) {
        String operatorName = combination.operator().name();
        if (left.outputs().size() != right.outputs().size()) {
            throw context.createError(
                    SqlState.SYNTAX_ERROR,
                    "each " + operatorName + " query must have the same number of columns",
                    combination.offset());
        }
        Coercions coercions = context.getCoercions();
        List<SqlType> types = IntStream.range(0, left.outputs().size())
                .mapToObj(index -> coercions.selectCommonType(
                        List.of(left.outputs().get(index), right.outputs().get(index)), operatorName))
                .toList();
        if (combination.operator() != Plan.SetOperator.UNION || !combination.all()) {
            types.forEach(type -> Comparisons.checkComparable(type, false));
        }
        Plan leftPlan =
                Projection.projectOutputs(context, left.input(), coercions.coerceArguments(left.outputs(), types));
        Plan rightPlan =
                Projection.projectOutputs(context, right.input(), coercions.coerceArguments(right.outputs(), types));
        return BoundQuery.of(
                        new Plan.SetOperation(
                                combination.operator(),
                                combination.all(),
                                leftPlan,
                                rightPlan,
                                context.createDerivedSymbols(types, List.of(left.outputs(), right.outputs()))),
                        left.names())
                .withDomains(DerivedDomains.combineOutputs(left, right));
    }
}
