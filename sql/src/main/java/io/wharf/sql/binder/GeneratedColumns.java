package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ForeignKey;
import io.wharf.data.ObjectReferences;
import io.wharf.data.TableDefinition;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;

/** Validates and computes the generated columns of {@code table}. */
record GeneratedColumns(BindContext context, TableDefinition table) {
    static final String CLAUSE_NAME = "column generation expressions";

    List<ColumnDefinition> listColumns() {
        return table.columns().stream()
                .filter(column -> column.generation() != null)
                .toList();
    }

    /** Returns the text to store for {@code clause}, the expression of {@code column}. */
    String resolveSql(ColumnDefinition column, SchemaSyntax.SourceExpression clause) {
        List<Symbol> symbols = context.createSymbols(table.getColumnTypes());
        Supplier<Expression> bindValue = () -> {
            context.getZonedLiterals().startRecording();
            return bindExpression(column, clause.expression(), Field.referenceSymbols(symbols));
        };
        // A STORED value is kept until an input is assigned, so an IMMUTABLE function may have a stable body.
        boolean isImmutable = IndexBinder.isImmutable(
                        column.generation() == ColumnDefinition.Generation.STORED
                                ? context.bindWithDeclaredVolatility(bindValue)
                                : bindValue.get())
                && !context.getZonedLiterals().hasZoneDependentCast();
        Expression value = bindValue.get();
        Checks.rejectSubqueries(value, "column generation expression");
        // An upsert computes the value twice, for its arbiter and for the stored row.
        if (!isImmutable || Expressions.getVolatility(value) == Volatility.VOLATILE) {
            throw new WharfException(SqlState.INVALID_OBJECT_DEFINITION, "generation expression is not immutable");
        }
        for (Symbol symbol : Expressions.getReferencedSymbols(value)) {
            ColumnDefinition source = table.columns().get(symbols.indexOf(symbol));
            if (source.generation() != null) {
                throw new WharfException(
                        SqlState.INVALID_OBJECT_DEFINITION,
                        "cannot use generated column \"%s\" in column generation expression".formatted(source.name()));
            }
        }
        return context.getZonedLiterals().finishRecording(clause.sql(), clause.sqlOffset());
    }

    /** Returns whether {@code column} is stored, and calls a function that can be replaced, so that equal inputs may give another value. */
    static boolean mayChangeResult(ColumnDefinition column) {
        return column.generation() == ColumnDefinition.Generation.STORED
                && ObjectReferences.streamIds(Objects.requireNonNull(column.defaultSql()))
                        .findAny()
                        .isPresent();
    }

    /** Returns the generated columns that read {@code source}. */
    List<ColumnDefinition> listDependents(ColumnDefinition source) {
        List<Symbol> symbols = context.createSymbols(table.getColumnTypes());
        return listColumns().stream()
                .filter(column -> Expressions.getReferencedSymbols(
                                bindStoredExpression(column, Field.referenceSymbols(symbols)))
                        .contains(symbols.get(table.columns().indexOf(source))))
                .toList();
    }

    /** Returns the indexes of the columns that determine the value at {@code columnIndex}: the inputs of a generated column, or else itself. */
    List<Integer> listInputIndexes(int columnIndex) {
        ColumnDefinition column = table.columns().get(columnIndex);
        if (column.generation() == null) {
            return List.of(columnIndex);
        }
        List<Symbol> symbols = context.createSymbols(table.getColumnTypes());
        return Expressions.getReferencedSymbols(bindStoredExpression(column, Field.referenceSymbols(symbols))).stream()
                .map(symbols::indexOf)
                .toList();
    }

    /** Returns the value of the generated {@code column} for {@code row}. */
    Expression computeValue(ColumnDefinition column, List<Expression> row) {
        return context.recordDefinition(bindStoredExpression(column, row));
    }

    /** Returns {@code rows}, which have the table's columns, with the generated values computed where their {@code conditions} hold. */
    BoundQuery computeValues(BoundQuery rows, Function<ColumnDefinition, Expression> conditions) {
        if (listColumns().stream().map(conditions).allMatch(Expressions.FALSE::equals)) {
            return rows;
        }
        Projection projection = Projection.extendInput(context, rows.input());
        List<Expression> sourceRow = Field.referenceSymbols(projection.addAll(rows.outputs()));
        List<Expression> row = new ArrayList<>(sourceRow);
        for (ColumnDefinition column : listColumns()) {
            int index = table.columns().indexOf(column);
            row.set(
                    index,
                    WriteTarget.selectValue(
                            List.of(new Expression.When(conditions.apply(column), computeValue(column, sourceRow))),
                            row.get(index)));
        }
        return new BoundQuery(projection.build(), rows.names(), row);
    }

    private Expression bindStoredExpression(ColumnDefinition column, List<Expression> row) {
        return context.bindStoredText(
                () -> bindExpression(column, Parser.parseExpression(Objects.requireNonNull(column.defaultSql())), row));
    }

    private Expression bindExpression(ColumnDefinition column, ExpressionSyntax syntax, List<Expression> row) {
        return new ExpressionBinder(
                        context,
                        Scope.EMPTY.createChild(new Namespace(List.of(), context.createFields(table, row))),
                        Clause.of(CLAUSE_NAME))
                .bindAssigned(syntax, column);
    }

    /** Throws if a key of the table would have to assign a generated column, or follow its value. */
    void checkKeys() {
        for (ColumnDefinition column : listColumns()) {
            if (table.primaryKey().contains(table.columns().indexOf(column))) {
                throw WharfException.createUnsupported("a generated column in a primary key");
            }
            for (ForeignKey key : table.foreignKeys()) {
                if (key.columnIds().contains(column.id())
                        && (key.onUpdate().compareTo(ForeignKey.Action.CASCADE) >= 0
                                || key.onDelete().compareTo(ForeignKey.Action.CASCADE) > 0)) {
                    throw new WharfException(
                            SqlState.SYNTAX_ERROR,
                            "invalid action for foreign key constraint containing generated column");
                }
            }
        }
    }
}
