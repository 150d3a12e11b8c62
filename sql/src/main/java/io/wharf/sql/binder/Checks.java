package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ForeignKey;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.parser.LiteralReplacement;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.system.ObjectNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Defines CHECK constraints, and adds their evaluation to the plans of writes. */
final class Checks {
    private Checks() {}

    /** Validates {@code element} against {@code table}, and names it as PostgreSQL does if it has no name. */
    static CheckConstraint createConstraint(
            BindContext context, TableDefinition table, SchemaSyntax.CheckElement element) {
        List<Symbol> symbols = context.createSymbols(table.getColumnTypes());
        context.getZonedLiterals().startRecording();
        Expression condition = bindCondition(context, table, element.condition(), Field.referenceSymbols(symbols));
        rejectSubqueries(condition, "check constraint");
        List<ColumnDefinition> columns = Expressions.getReferencedSymbols(condition).stream()
                .map(symbol -> table.columns().get(symbols.indexOf(symbol)))
                .toList();
        Set<String> usedNames = Stream.concat(
                        table.checks().stream().map(CheckConstraint::name),
                        table.foreignKeys().stream().map(ForeignKey::name))
                .collect(Collectors.toSet());
        String name = element.name();
        if (name == null) {
            name = ObjectNames.generateName(
                    table.name(), columns.size() == 1 ? columns.getFirst().name() : "", "check", usedNames::contains);
        } else if (usedNames.contains(name)) {
            throw new WharfException(SqlState.DUPLICATE_OBJECT, "check constraint \"" + name + "\" already exists");
        }
        return new CheckConstraint(
                name,
                context.getZonedLiterals().finishRecording(element.sql(), element.sqlOffset()),
                columns.stream().map(ColumnDefinition::id).toList());
    }

    /** Returns {@code check}, a constraint of another table, for the columns of {@code table}. */
    static CheckConstraint copyConstraint(BindContext context, TableDefinition table, CheckConstraint check) {
        SchemaSyntax.CheckElement element =
                new SchemaSyntax.CheckElement(check.name(), Parser.parseExpression(check.sql()), check.sql(), 0);
        CheckConstraint bound = context.bindStoredText(() -> createConstraint(context, table, element));
        return new CheckConstraint(check.name(), check.sql(), bound.columnIds());
    }

    /** Throws 0A000 if {@code expression}, which is stored as part of {@code subject}, has a subquery or a parameter. */
    static void rejectSubqueries(Expression expression, String subject) {
        if (Expressions.anyMatch(
                expression, node -> Expressions.getSubquery(node) != null || node instanceof Expression.Parameter)) {
            throw new WharfException(SqlState.FEATURE_NOT_SUPPORTED, "cannot use subquery or parameter in " + subject);
        }
    }

    /** Returns {@code check} of {@code table} with the text {@code sql}, which must mean the same for {@code renamed}. */
    static CheckConstraint replaceText(
            BindContext context, TableDefinition table, CheckConstraint check, TableDefinition renamed, String sql) {
        List<Expression> row = Field.referenceSymbols(context.createSymbols(table.getColumnTypes()));
        if (isValid(context, table, check)
                && !bindText(context, table, check.sql(), row).equals(bindText(context, renamed, sql, row))) {
            throw WharfException.createUnsupported("renaming this column in check constraint \"" + check.name() + "\"");
        }
        return new CheckConstraint(check.name(), sql, check.columnIds());
    }

    /**
     * Returns {@code check} of {@code table} with a cast on each quoted literal that would get another type in
     * {@code altered}. Throws if the condition is not valid for the types of {@code altered}.
     */
    static CheckConstraint keepLiteralTypes(
            BindContext context, TableDefinition table, CheckConstraint check, TableDefinition altered) {
        if (!isValid(context, table, check)) {
            return check;
        }
        Map<Integer, SqlType> oldTypes = new HashMap<>();
        Map<Integer, SqlType> newTypes = new HashMap<>();
        context.collectLiteralTypes(oldTypes, () -> checkCondition(context, table, check.sql()));
        try {
            context.collectLiteralTypes(newTypes, () -> checkCondition(context, altered, check.sql()));
        } catch (WharfException _) {
            // A literal that is invalid for the new type is absent from newTypes, so it gets its cast.
        }
        oldTypes.entrySet().removeAll(newTypes.entrySet());
        String sql = LiteralReplacement.addCasts(check.sql(), oldTypes);
        checkCondition(context, altered, sql);
        return new CheckConstraint(check.name(), sql, check.columnIds());
    }

    /** An earlier version may have stored a condition that is now invalid. It refuses writes, but not changes of the table. */
    private static boolean isValid(BindContext context, TableDefinition table, CheckConstraint check) {
        try {
            context.collectLiteralTypes(new HashMap<>(), () -> checkCondition(context, table, check.sql()));
            return true;
        } catch (WharfException error) {
            BindContext.requireDefinitionError(error);
            return false;
        }
    }

    private static void checkCondition(BindContext context, TableDefinition table, String sql) {
        bindText(context, table, sql, Field.referenceSymbols(context.createSymbols(table.getColumnTypes())));
    }

    static Expression bindText(BindContext context, TableDefinition table, String sql, List<Expression> row) {
        return context.bindStoredText(() -> bindCondition(context, table, Parser.parseExpression(sql), row));
    }

    /** Returns whether {@link #createTest} can fail. */
    static boolean hasTests(TableDefinition table) {
        return !table.checks().isEmpty() || table.columns().stream().anyMatch(UserTypes::hasUserType);
    }

    /** Returns an expression that is true unless {@code row} violates a constraint of {@code table}, which is error 23514. */
    static Expression createTest(
            BindContext context, TableDefinition table, List<Expression> row, DomainTests domainTests) {
        return createTest(
                context,
                table,
                row,
                index -> new Expression.IsNull(row.get(index)),
                index -> domainTests.createCondition(index, row.get(index)),
                List.of());
    }

    /** The same without {@code skippedChecks}, and with {@code nullTests} for whether the value at a column index is NULL, and {@code domainConditions} for whether its domain applies. */
    static Expression createTest(
            BindContext context,
            TableDefinition table,
            List<Expression> row,
            IntFunction<Expression> nullTests,
            IntFunction<Expression> domainConditions,
            List<CheckConstraint> skippedChecks) {
        List<Expression.When> whens = new ArrayList<>();
        for (int index = 0; index < row.size(); index++) {
            ColumnDefinition column = table.columns().get(index);
            Expression applies = column.domainId() == 0 ? Expressions.TRUE : domainConditions.apply(index);
            if (!applies.equals(Expressions.FALSE)) {
                new UserTypes(context)
                        .listViolationBranches(row.get(index), column)
                        .forEach(branch -> whens.add(new Expression.When(
                                WriteTarget.selectValue(
                                        List.of(new Expression.When(applies, branch.condition())), Expressions.FALSE),
                                branch.result())));
            }
        }
        // NOT NULL takes precedence, and the table writer reports it.
        for (int index = 0; index < row.size(); index++) {
            if (table.columns().get(index).notNull()) {
                whens.add(new Expression.When(nullTests.apply(index), Expressions.TRUE));
            }
        }
        table.checks().stream()
                .filter(check -> !skippedChecks.contains(check))
                .sorted(Comparator.comparing(CheckConstraint::name))
                .forEach(check -> whens.add(new Expression.When(
                        new Expression.Not(context.recordDefinition(bindText(context, table, check.sql(), row))),
                        createViolation(table, check))));
        return WriteTarget.selectValue(whens, Expressions.TRUE);
    }

    private static Expression bindCondition(
            BindContext context, TableDefinition table, ExpressionSyntax syntax, List<Expression> row) {
        // The stored text cannot name the table, which may be renamed.
        Namespace columns = new Namespace(List.of(), context.createFields(table, row));
        return new ExpressionBinder(context, Scope.EMPTY.createChild(columns), Clause.of("check constraints"))
                .bindCondition(syntax, "CHECK");
    }

    private static Expression createViolation(TableDefinition table, CheckConstraint check) {
        String message =
                "new row for relation \"" + table.name() + "\" violates check constraint \"" + check.name() + "\"";
        return FunctionCatalog.createViolation(
                FunctionCatalog.CHECK_VIOLATION,
                message,
                new WharfException.Subject(table.schemaName(), table.name(), null, check.name()));
    }
}
