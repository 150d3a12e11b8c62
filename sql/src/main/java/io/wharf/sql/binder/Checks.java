package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Symbol;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Defines CHECK constraints, and adds their evaluation to the plans of writes. */
final class Checks {
    private Checks() {}

    /** Validates {@code element} against {@code table}, and names it as PostgreSQL does if it has no name. */
    static CheckConstraint createConstraint(
            BindContext context, TableDefinition table, SchemaSyntax.CheckElement element) {
        List<Symbol> symbols = context.createSymbols(table.getColumnTypes());
        Expression condition = bindCondition(context, table, element.condition(), Field.referenceSymbols(symbols));
        if (Expressions.anyMatch(
                condition, node -> Expressions.getSubquery(node) != null || node instanceof Expression.Parameter)) {
            throw context.createError(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "cannot use subquery or parameter in check constraint",
                    element.condition().offset());
        }
        List<ColumnDefinition> columns = Expressions.getReferencedSymbols(condition).stream()
                .map(symbol -> table.columns().get(symbols.indexOf(symbol)))
                .toList();
        Set<String> usedNames =
                table.checks().stream().map(CheckConstraint::name).collect(Collectors.toSet());
        String name = element.name();
        if (name == null) {
            String baseName = table.name()
                    + (columns.size() == 1 ? "_" + columns.getFirst().name() : "") + "_check";
            name = baseName;
            for (int suffix = 1; usedNames.contains(name); suffix++) {
                name = baseName + suffix;
            }
        } else if (usedNames.contains(name)) {
            throw new WharfException(SqlState.DUPLICATE_OBJECT, "check constraint \"" + name + "\" already exists");
        }
        return new CheckConstraint(
                name, element.sql(), columns.stream().map(ColumnDefinition::id).toList());
    }

    /** Returns an expression that is true unless {@code row} violates a constraint of {@code table}, which is error 23514. */
    static Expression createTest(BindContext context, TableDefinition table, List<Expression> row) {
        return WriteTarget.selectValue(
                table.checks().stream()
                        .sorted(Comparator.comparing(CheckConstraint::name))
                        .map(check -> new Expression.When(
                                new Expression.Not(context.bindStoredText(
                                        () -> bindCondition(context, table, Parser.parseExpression(check.sql()), row))),
                                createViolation(table, check)))
                        .toList(),
                Expressions.TRUE);
    }

    private static Expression bindCondition(
            BindContext context, TableDefinition table, ExpressionSyntax syntax, List<Expression> row) {
        // The stored text cannot name the table, which may be renamed.
        Namespace columns = new Namespace(List.of(), Field.createAll(Field.getColumnNames(table), row));
        return new ExpressionBinder(context, Scope.EMPTY.createChild(columns), Clause.of("check constraints"))
                .bindCondition(syntax, "CHECK");
    }

    private static Expression createViolation(TableDefinition table, CheckConstraint check) {
        String message =
                "new row for relation \"" + table.name() + "\" violates check constraint \"" + check.name() + "\"";
        ScalarFunction function = new ScalarFunction(
                "check violation",
                List.of(SqlType.TEXT),
                SqlType.BOOLEAN,
                Volatility.IMMUTABLE,
                true,
                null,
                (arguments, _) -> {
                    throw new WharfException(SqlState.CHECK_VIOLATION, String.valueOf(arguments[0]));
                });
        return new Expression.Call(function, List.of(new Expression.Constant(SqlType.TEXT, message)));
    }
}
