package io.wharf.executor.point;

import com.google.common.collect.Streams;
import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.executor.bulk.JoinCondition;
import io.wharf.executor.bulk.KeyJoinPlan;
import io.wharf.executor.bulk.RowProgram;
import io.wharf.executor.local.runtime.Membership;
import io.wharf.executor.local.vector.Vectors;
import io.wharf.executor.rewrite.TupleList;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The query of a point write, split into the rows that it lists and what it does with each. The outputs of {@code
 * source} and {@code rowPlan} end with {@link #ROW_NUMBER} once {@link #numberRows} or {@link #readParametersFrom} has run.
 *
 * @param source does not depend on the snapshot
 * @param rowPlan filters and projections over the outputs of {@code source} and the target. Its own input is ignored
 * @param lookup null for a plain INSERT
 */
record PointWritePlan(Plan source, Plan rowPlan, @Nullable Lookup lookup) {
    /** Orders the changes as their source rows are. */
    static final Symbol ROW_NUMBER = new Symbol(1 << 30, SqlType.BIGINT);

    private static final int FIRST_PARAMETER_SYMBOL_ID = ROW_NUMBER.id() + 1;
    private static final Plan SINGLE_ROW = new Plan.Values(List.of(), List.of(List.of()));

    /** A source row matches the row of {@code target} that has the primary key {@code keys}, if {@code residual} holds. */
    record Lookup(Plan.TableScan target, List<Expression> keys, Expression residual, boolean inner) {}

    /** Returns null unless {@code write} reads at most its target, and that by the keys of its source's rows. */
    static @Nullable PointWritePlan analyzeWrite(Write write) {
        Plan changes = write.changes();
        Plan input = RowProgram.findInput(changes);
        Plan.Join join = input instanceof Plan.Join existing ? existing : createCrossJoin(SINGLE_ROW, input);
        boolean inner = join.kind() == Plan.JoinKind.INNER;
        boolean targetIsLeft = inner && KeyJoinPlan.isTarget(join.left());
        if (!((targetIsLeft ? join.left() : join.right()) instanceof Plan.TableScan target)) {
            return new PointWritePlan(changes, new Plan.InputRelation("source", changes.outputs()), null);
        }
        if (!KeyJoinPlan.isTarget(target) || join.lateral() || (!inner && join.kind() != Plan.JoinKind.LEFT)) {
            return null;
        }
        Plan source = targetIsLeft ? join.right() : join.left();
        List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(join.condition()));
        Plan rowPlan = RowProgram.replaceInput(changes, join);
        if (inner) {
            rowPlan = KeyJoinPlan.removeJoinFilter(rowPlan, conjuncts);
            source = joinKeyLists(source, target, conjuncts);
        }
        JoinCondition condition = JoinCondition.splitConjuncts(conjuncts, source, target);
        if (condition == null || !condition.keys().stream().allMatch(key -> Vectors.isComparable(key.type()))) {
            return null;
        }
        List<Expression> others = new ArrayList<>(condition.others());
        source = inner ? KeyJoinPlan.pushConditions(source, others) : source;
        Expression residual = Expressions.combineConjuncts(others);
        return RowProgram.hasSubquery(new Plan.Filter(rowPlan, residual))
                ? null
                : new PointWritePlan(
                        source,
                        RowProgram.replaceInput(rowPlan, target),
                        new Lookup(target, condition.keys(), residual, inner));
    }

    static List<Symbol> listKeySymbols(Plan.TableScan target) {
        return target.table().primaryKey().stream().map(target.columns()::get).toList();
    }

    /** Returns whether {@link #readParametersFrom} applies. */
    boolean hasSingleRow() {
        return RowProgram.findInput(source) instanceof Plan.Values values
                && values.rows().size() == 1;
    }

    /** Adds {@link #ROW_NUMBER} as a placeholder, which the reader of the source replaces. */
    PointWritePlan numberRows() {
        return new PointWritePlan(
                Plans.appendOutputs(
                        source, List.of(new Plan.Assignment(ROW_NUMBER, new Expression.Constant(SqlType.BIGINT, 0L)))),
                appendRowNumber(passThrough(rowPlan, List.of(ROW_NUMBER))),
                lookup);
    }

    /** Returns the plan of many executions. The relation {@code inputName} has the parameters and the number of each. */
    PointWritePlan readParametersFrom(String inputName, List<SqlType> parameterTypes) {
        List<Symbol> symbols = new ArrayList<>();
        parameterTypes.forEach(type -> symbols.add(new Symbol(FIRST_PARAMETER_SYMBOL_ID + symbols.size(), type)));
        symbols.add(ROW_NUMBER);
        UnaryOperator<Expression> rule = node -> node instanceof Expression.Parameter parameter
                ? new Expression.Column(symbols.get(parameter.index()))
                : node;
        Plan.Values values = (Plan.Values) RowProgram.findInput(source);
        Plan rows = new Plan.Project(
                new Plan.InputRelation(inputName, symbols),
                Streams.zip(values.outputs().stream(), values.rows().getFirst().stream(), Plan.Assignment::new)
                        .toList());
        return new PointWritePlan(
                Plans.rewriteExpressions(passThrough(RowProgram.replaceInput(source, rows), symbols), rule),
                Plans.rewriteExpressions(appendRowNumber(passThrough(rowPlan, symbols)), rule),
                lookup == null
                        ? null
                        : new Lookup(
                                lookup.target,
                                lookup.keys.stream()
                                        .map(key -> Expressions.rewrite(key, rule))
                                        .toList(),
                                Expressions.rewrite(lookup.residual, rule),
                                lookup.inner));
    }

    private Plan appendRowNumber(Plan extendedRowPlan) {
        return Plans.selectOutputs(
                extendedRowPlan,
                Stream.concat(rowPlan.outputs().stream(), Stream.of(ROW_NUMBER)).toList());
    }

    /** Makes each projection at the top of {@code plan} pass {@code symbols} on. */
    private static Plan passThrough(Plan plan, List<Symbol> symbols) {
        return switch (plan) {
            case Plan.Filter filter -> new Plan.Filter(passThrough(filter.input(), symbols), filter.condition());
            case Plan.Project project ->
                new Plan.Project(
                        passThrough(project.input(), symbols),
                        Stream.concat(project.assignments().stream(), Plans.passSymbols(symbols).stream())
                                .toList());
            default -> plan;
        };
    }

    /** Replaces each {@code key IN (...)} among {@code conjuncts} with equalities, and joins its distinct members to {@code source}. */
    private static Plan joinKeyLists(Plan source, Plan.TableScan target, List<Expression> conjuncts) {
        List<Expression> keyColumns = listKeySymbols(target).stream()
                .<Expression>map(Expression.Column::new)
                .toList();
        Plan joined = source;
        int firstSymbolId = ROW_NUMBER.id();
        for (int index = conjuncts.size() - 1; index >= 0; index--) {
            Membership membership = Membership.findMembership(conjuncts.get(index));
            if (membership == null
                    || membership.negated()
                    || !membership.hasConstantSet()
                    || !keyColumns.containsAll(membership.operands())) {
                continue;
            }
            firstSymbolId -= membership.operands().size();
            Plan members = listMembers(conjuncts.remove(index), firstSymbolId);
            Plan distinct = new Plan.Aggregate(members, members.outputs(), List.of(members.outputs()), List.of());
            joined = joined.equals(SINGLE_ROW) ? distinct : createCrossJoin(joined, distinct);
            Streams.forEachPair(
                    membership.operands().stream(),
                    members.outputs().stream(),
                    (column, member) -> conjuncts.add(new Expression.Comparison(
                            ComparisonOperator.EQUAL, column, new Expression.Column(member))));
        }
        return joined;
    }

    private static Plan listMembers(Expression membership, int firstSymbolId) {
        return switch (membership) {
            case Expression.ArrayComparison comparison -> {
                SqlType type = Objects.requireNonNull(comparison.array().type().elementType());
                yield new Plan.TableFunction(
                        "unnest", List.of(comparison.array()), false, List.of(new Symbol(firstSymbolId, type)));
            }
            case Expression.InList list ->
                listTuples(
                        new TupleList(
                                List.of(list.operand()),
                                list.items().stream().map(List::of).toList()),
                        firstSymbolId);
            case Expression.Or or -> listTuples(Objects.requireNonNull(TupleList.findTuples(or)), firstSymbolId);
            default -> ((Expression.SubqueryComparison) membership).query();
        };
    }

    private static Plan listTuples(TupleList list, int firstSymbolId) {
        List<Symbol> symbols = new ArrayList<>();
        list.operands()
                .forEach(operand -> symbols.add(new Symbol(firstSymbolId + symbols.size(), widenType(operand.type()))));
        return new Plan.Values(
                symbols,
                list.tuples().stream()
                        .map(tuple -> Streams.zip(
                                        tuple.stream(), symbols.stream().map(Symbol::type), PointWritePlan::castItem)
                                .toList())
                        .toList());
    }

    /** Returns a type that holds every value that can be compared with {@code type} without a cast. */
    private static SqlType widenType(SqlType type) {
        return switch (type.kind()) {
            case SMALLINT, INTEGER -> SqlType.BIGINT;
            case VARCHAR -> SqlType.TEXT;
            case ARRAY -> type;
            default -> SqlType.of(type.kind());
        };
    }

    private static Expression castItem(Expression item, SqlType type) {
        return item.type().equals(type) ? item : new Expression.Cast(type, item, CastContext.EXPLICIT);
    }

    private static Plan.Join createCrossJoin(Plan left, Plan right) {
        return new Plan.Join(Plan.JoinKind.INNER, left, right, Expressions.TRUE, false);
    }
}
