package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.TableDefinition;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.StatementSyntax;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.ast.WriteSyntax;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Binds SELECT FOR UPDATE as a query, and for each of its tables an update of the selected rows that changes no value. */
record RowLockBinder(BindContext context, StatementSyntax.LockingQuery syntax) {
    Command.Query bindQuery() {
        Command.Query query = Binder.bindQuery(context, createQuery(getSelect().items()));
        for (Plan node = query.plan();
                !(node instanceof Plan.Join) && !Plans.getInputs(node).isEmpty();
                node = Plans.getInputs(node).getLast()) {
            if (node instanceof Plan.Aggregate || node instanceof Plan.Window) {
                throw WharfException.createUnsupported("FOR UPDATE with grouping, aggregates or window functions");
            }
        }
        if (Plans.isVolatile(query.plan())) {
            throw WharfException.createUnsupported("FOR UPDATE with a volatile function");
        }
        return query;
    }

    /** If the write has RETURNING columns, its rows replace those of the query, whose own run might select other rows. */
    Write bindLock(TableSyntax.NamedTable table) {
        if (table.alias() != null && !table.alias().columnNames().isEmpty()) {
            throw WharfException.createUnsupported("FOR UPDATE of a table with column aliases");
        }
        boolean readsOneTable = getSelect().from().equals(List.of(table));
        ExpressionSyntax where = !isLimited() && readsOneTable ? getSelect().where() : createKeyCondition(table);
        Write write = WriteBinder.bindWrite(
                context,
                new WriteSyntax(
                        syntax.query().with(), table, new WriteSyntax.Update(List.of(), List.of(), where), List.of()));
        return readsOneTable && !Determinism.isRepeatable(write.changes())
                ? ReturningRowLock.tryCreateWrite(context, bindQuery(), isLimited())
                        .orElse(write)
                : write;
    }

    /** Returns {@code key IN (SELECT key FROM (query))}. The query keeps its select list, which ORDER BY may refer to. */
    private ExpressionSyntax createKeyCondition(TableSyntax.NamedTable table) {
        int offset = table.name().offset();
        List<ExpressionSyntax> key = listKeyColumns(table);
        List<QuerySyntax.SelectItem> items = new ArrayList<>(getSelect().items());
        List<QuerySyntax.SelectItem> keyItems = new ArrayList<>();
        for (ExpressionSyntax column : key) {
            String alias = "locked key " + keyItems.size();
            items.add(new QuerySyntax.SelectItem(column, alias));
            keyItems.add(new QuerySyntax.SelectItem(
                    new ExpressionSyntax.ColumnReference(new QualifiedName(List.of(alias), offset)), null));
        }
        QuerySyntax rows = createQuery(items);
        TableSyntax source = new TableSyntax.DerivedTable(
                new QuerySyntax(null, rows.body(), rows.orderBy(), rows.limit(), rows.skip()), false, null);
        QuerySyntax keys = QuerySyntax.of(
                new QuerySyntax.Select(null, keyItems, List.of(source), null, null, false, null, Map.of()));
        return new ExpressionSyntax.Quantified(
                "=",
                false,
                new ExpressionSyntax.Row(key, offset),
                new ExpressionSyntax.Subquery(ExpressionSyntax.SubqueryKind.SCALAR, keys, offset),
                offset);
    }

    /** With LIMIT or OFFSET, the primary keys break ties, so that the query and the updates select the same rows. */
    private QuerySyntax createQuery(List<QuerySyntax.SelectItem> items) {
        QuerySyntax query = syntax.query();
        List<QuerySyntax.SortItem> orderBy = new ArrayList<>(query.orderBy());
        if (isLimited()) {
            syntax.tables()
                    .forEach(table -> listKeyColumns(table)
                            .forEach(column -> orderBy.add(new QuerySyntax.SortItem(column, false, false))));
        }
        return new QuerySyntax(query.with(), getSelect().withItems(items), orderBy, query.limit(), query.skip());
    }

    private List<ExpressionSyntax> listKeyColumns(TableSyntax.NamedTable table) {
        TableDefinition definition = context.getRelations().resolveWrittenTable(table.name());
        if (definition.primaryKey().isEmpty()) {
            throw WharfException.createUnsupported(
                    "FOR UPDATE with a join, LIMIT or OFFSET on a table without a primary key");
        }
        return definition.primaryKey().stream()
                .<ExpressionSyntax>map(index -> new ExpressionSyntax.ColumnReference(new QualifiedName(
                        List.of(
                                table.getVisibleName(),
                                definition.columns().get(index).name()),
                        table.name().offset())))
                .toList();
    }

    private QuerySyntax.Select getSelect() {
        return (QuerySyntax.Select) syntax.query().body();
    }

    private boolean isLimited() {
        return syntax.query().limit() != null || syntax.query().skip() != null;
    }
}
