package io.wharf.sql.binder;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.NullPropagation;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the symbols of a plan whose values may derive from the NULLs that stand for an absent row. It includes each doubtful one. */
final class NullExtendedSymbols {
    private final Set<Symbol> symbols = new HashSet<>();
    private final Map<Integer, List<Symbol>> outputsByCommonTableId = new HashMap<>();

    private NullExtendedSymbols() {}

    static Set<Symbol> collectSymbols(Plan plan) {
        NullExtendedSymbols analysis = new NullExtendedSymbols();
        analysis.visitNode(plan);
        return analysis.symbols;
    }

    private void visitNode(Plan plan) {
        visitNode(plan, List.of());
    }

    /** {@code conditions} hold for each row of {@code plan} that contributes to the result. */
    private void visitNode(Plan plan, List<Expression> conditions) {
        if (plan instanceof Plan.With with) {
            for (Plan.CommonTable table : with.tables()) {
                visitNode(table.query());
                outputsByCommonTableId.put(table.id(), table.query().outputs());
            }
            visitNode(with.input());
            return;
        }
        List<Expression> inputConditions = switch (plan) {
            case Plan.Filter filter -> addCondition(conditions, filter.condition());
            case Plan.Join join ->
                join.kind() == Plan.JoinKind.INNER ? addCondition(conditions, join.condition()) : conditions;
            default -> List.of();
        };
        Plans.getInputs(plan).forEach(input -> visitNode(input, inputConditions));
        switch (plan) {
            case Plan.TableScan _, Plan.PassThrough _ -> {}
            case Plan.Join join -> {
                if (join.kind() == Plan.JoinKind.RIGHT || join.kind() == Plan.JoinKind.FULL) {
                    addNullableInput(join.left(), conditions);
                }
                if (join.kind() == Plan.JoinKind.LEFT || join.kind() == Plan.JoinKind.FULL) {
                    addNullableInput(join.right(), conditions);
                }
            }
            case Plan.Project project ->
                project.assignments().stream()
                        .filter(assignment -> mayBeExtended(assignment.expression()))
                        .forEach(assignment -> symbols.add(assignment.symbol()));
            case Plan.Aggregate aggregate ->
                aggregate.calls().forEach(call -> addCallResult(call.arguments(), call.symbol()));
            case Plan.Window window -> window.calls().forEach(call -> addCallResult(call.arguments(), call.symbol()));
            case Plan.SetOperation operation -> {
                addDerivedSymbols(operation.left().outputs(), operation.outputs());
                addDerivedSymbols(operation.right().outputs(), operation.outputs());
            }
            case Plan.CommonTableScan scan
            when outputsByCommonTableId.containsKey(scan.id()) ->
                addDerivedSymbols(outputsByCommonTableId.get(scan.id()), scan.outputs());
            case Plan.Values _, Plan.TableFunction _ -> {
                if (Plans.getExpressions(plan).stream().anyMatch(this::mayBeExtended)) {
                    symbols.addAll(plan.outputs());
                }
            }
            case Plan.CommonTableScan _, Plan.InputRelation _ -> symbols.addAll(plan.outputs());
        }
    }

    private static List<Expression> addCondition(List<Expression> conditions, Expression condition) {
        return Stream.concat(conditions.stream(), Stream.of(condition)).toList();
    }

    private void addNullableInput(Plan input, List<Expression> conditions) {
        if (conditions.stream().noneMatch(condition -> rejectsNulls(condition, input.outputs()))) {
            symbols.addAll(input.outputs());
        }
    }

    private static boolean rejectsNulls(Expression condition, List<Symbol> nullSymbols) {
        return switch (condition) {
            case Expression.And(List<Expression> operands) ->
                operands.stream().anyMatch(operand -> rejectsNulls(operand, nullSymbols));
            case Expression.Or(List<Expression> operands) ->
                operands.stream().allMatch(operand -> rejectsNulls(operand, nullSymbols));
            case Expression.Not(Expression.IsNull(Expression operand)) ->
                NullPropagation.yieldsNull(operand, nullSymbols);
            case Expression.InList(Expression operand, var _) -> NullPropagation.yieldsNull(operand, nullSymbols);
            default -> NullPropagation.yieldsNull(condition, nullSymbols);
        };
    }

    private boolean mayBeExtended(Expression expression) {
        return Expressions.anyMatch(expression, node -> Expressions.getSubquery(node) != null)
                || !Collections.disjoint(symbols, Expressions.getReferencedSymbols(expression));
    }

    private void addCallResult(List<Symbol> arguments, Symbol result) {
        if (!Collections.disjoint(symbols, arguments)) {
            symbols.add(result);
        }
    }

    private void addDerivedSymbols(List<Symbol> sources, List<Symbol> outputs) {
        for (int index = 0; index < outputs.size(); index++) {
            if (symbols.contains(sources.get(index))) {
                symbols.add(outputs.get(index));
            }
        }
    }
}
