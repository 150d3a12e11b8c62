package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.IndexDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Symbol;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;

/** The keys and the predicate of an index, over the columns of its table. The predicate is TRUE if there is none. */
public record BoundIndex(List<Expression> keys, Expression predicate) {
    /** {@code columns} has a symbol for each column of {@code table}. Returns empty if a change of the table has made the index's text invalid. */
    public static Optional<BoundIndex> tryBindIndex(
            TableDefinition table, IndexDefinition index, List<Symbol> columns) {
        BindContext context = new BindContext(
                new BindEnvironment(SchemaCatalog.WITHOUT_SCHEMAS, "", List.of(), ZoneOffset.UTC),
                "",
                List.of(),
                SchemaHistory.UNAVAILABLE);
        try {
            return Optional.of(bindIndex(context, table, index, Field.referenceSymbols(columns)));
        } catch (WharfException error) {
            BindContext.requireDefinitionError(error);
            return Optional.empty();
        }
    }

    static BoundIndex bindIndex(
            BindContext context, TableDefinition table, IndexDefinition index, List<Expression> row) {
        ExpressionBinder binder = IndexBinder.createExpressionBinder(context, table, row);
        return context.bindStoredText(() -> {
            List<Expression> keys = index.keys().stream()
                    .map(key -> key.expressionSql() == null
                            ? row.get(table.columns().indexOf(table.getColumnById(key.columnId())))
                            : IndexBinder.checkExpression(
                                    binder.bindTyped(Parser.parseExpression(key.expressionSql()))))
                    .toList();
            return new BoundIndex(
                    keys,
                    index.predicateSql() == null
                            ? Expressions.TRUE
                            : IndexBinder.checkExpression(
                                    binder.bindCondition(Parser.parseExpression(index.predicateSql()), "WHERE")));
        });
    }
}
