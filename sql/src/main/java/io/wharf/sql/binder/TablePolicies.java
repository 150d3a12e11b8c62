package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Privilege;
import io.wharf.data.RowPolicy;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds to a plan the row security that applies to one reader of one table. Without any, each method returns its argument or TRUE. */
final class TablePolicies {
    private final BindContext context;
    private final TableDefinition table;
    /** Null if row security does not apply. */
    private final @Nullable List<RowPolicy> policies;

    private @Nullable TablePolicies partitionPolicies;

    /** {@code table} may be a past definition, to which the current policies apply. */
    TablePolicies(BindContext context, TableDefinition table) {
        this(context, table, context.getRelations().selectPolicies(table.id()).orElse(null));
    }

    private TablePolicies(BindContext context, TableDefinition table, @Nullable List<RowPolicy> policies) {
        this.context = context;
        this.table = table;
        this.policies = policies;
    }

    static TablePolicies createExempt(BindContext context, TableDefinition table) {
        return new TablePolicies(context, table, null);
    }

    /** Makes the policies of {@code partition}, which a write names, apply in addition to those of its table. */
    void addPartition(TableDefinition partition) {
        partitionPolicies = new TablePolicies(context, partition);
    }

    boolean isRestricted() {
        return policies != null || (partitionPolicies != null && partitionPolicies.isRestricted());
    }

    /** Throws 42501 if row security applies, because {@code commandName} copies all rows. */
    void requireAllRows(String commandName) {
        if (isRestricted()) {
            throw new WharfException(
                            SqlState.INSUFFICIENT_PRIVILEGE,
                            "%s would be affected by row-level security policy for table \"%s\""
                                    .formatted(commandName, table.name()))
                    .withHint("CREATE TABLE AS copies the visible rows.");
        }
    }

    /** Returns the rows of {@code scan} that the policies of all {@code commands} show. */
    Plan filterScan(Plan.TableScan scan, List<Privilege> commands) {
        return filterRows(scan, Field.referenceSymbols(scan.columns()), commands);
    }

    /** The same for {@code input}, whose table columns are {@code row}. It omits the policies of {@link #addPartition}. */
    Plan filterRows(Plan input, List<Expression> row, List<Privilege> commands) {
        return addBarrier(input, createOwnCondition(commands, row, false));
    }

    /** Applies the policies of {@link #addPartition} to {@code input}, which has only rows of that partition. */
    Plan filterPartitionRows(Plan input, List<Expression> row, List<Privilege> commands) {
        return partitionPolicies == null ? input : partitionPolicies.filterRows(input, row, commands);
    }

    /** Evaluates {@code test}, which is true unless it raises an error, on exactly the rows of {@code input}, and before any later expression. */
    static Plan addTest(Plan input, Expression test) {
        return test.equals(Expressions.TRUE) ? input : addBarrier(new Plan.SecurityBarrier(input), test);
    }

    private static Plan addBarrier(Plan input, Expression condition) {
        return condition.equals(Expressions.TRUE) ? input : new Plan.SecurityBarrier(new Plan.Filter(input, condition));
    }

    /** Returns an expression that is true if the policies of all {@code commands} show the existing {@code row}, and otherwise error 42501. */
    Expression testExistingRow(List<Privilege> commands, List<Expression> row) {
        return requireCondition(
                createCondition(commands, row, false),
                "target row violates row-level security policy (USING expression)");
    }

    /** As {@link #testExistingRow}, for a row that a statement stores. */
    Expression testNewRow(List<Privilege> commands, List<Expression> row) {
        return requireCondition(createCondition(commands, row, true), "new row violates row-level security policy");
    }

    private Expression requireCondition(Expression condition, String message) {
        return WriteTarget.selectValue(
                List.of(new Expression.When(condition, Expressions.TRUE)),
                new Expression.Call(
                        FunctionCatalog.POLICY_VIOLATION,
                        List.of(new Expression.Constant(
                                SqlType.TEXT, "%s for table \"%s\"".formatted(message, table.name())))));
    }

    private Expression createCondition(List<Privilege> commands, List<Expression> row, boolean isNewRow) {
        Expression condition = createOwnCondition(commands, row, isNewRow);
        if (partitionPolicies == null || !partitionPolicies.isRestricted()) {
            return condition;
        }
        // A row of another partition is error 23514, and these policies must not see it.
        Expression isInside = Partitions.of(context, table).createCondition(partitionPolicies.table, row);
        return Expressions.combineConjuncts(List.of(
                condition,
                WriteTarget.selectValue(
                        List.of(new Expression.When(
                                isInside, partitionPolicies.createOwnCondition(commands, row, isNewRow))),
                        Expressions.TRUE)));
    }

    /** For each command, one permissive policy and all restrictive ones must hold. Commands with the same conditions share them. */
    private Expression createOwnCondition(List<Privilege> commands, List<Expression> row, boolean isNewRow) {
        if (policies == null) {
            return Expressions.TRUE;
        }
        Set<List<RowPolicy.Condition>> disjunctions = new LinkedHashSet<>();
        for (Privilege command : commands) {
            List<RowPolicy.Condition> alternatives = new ArrayList<>();
            for (RowPolicy policy : policies) {
                RowPolicy.Condition condition = isNewRow && command != Privilege.SELECT && policy.check() != null
                        ? policy.check()
                        : policy.using();
                if (condition == null || (policy.command() != null && policy.command() != command)) {
                    continue;
                }
                if (policy.permissive()) {
                    alternatives.add(condition);
                } else {
                    disjunctions.add(List.of(condition));
                }
            }
            if (alternatives.isEmpty()) {
                return Expressions.FALSE;
            }
            disjunctions.add(alternatives);
        }
        return Expressions.combineConjuncts(disjunctions.stream()
                .map(alternatives -> Comparisons.combineAlternatives(alternatives.stream()
                        .map(condition -> bindCondition(condition, row))
                        .toList()))
                .toList());
    }

    private Expression bindCondition(RowPolicy.Condition condition, List<Expression> row) {
        if (!condition
                .table()
                .hasSameUsedColumns(
                        context.getEnvironment()
                                .catalog()
                                .findRelation(table.id())
                                .orElseThrow(),
                        table)) {
            throw new WharfException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "a row-level security policy of table \"%s\" reads a column that this version lacks or has with another type"
                            .formatted(table.name()));
        }
        return PolicyBinder.bindStoredCondition(context, table, condition, row);
    }
}
