package io.wharf.sql.plan;

import static io.wharf.sql.plan.Expressions.mapAll;

import io.wharf.sql.function.Volatility;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generic traversal and rewriting of {@link Plan} trees. */
public final class Plans {
    private Plans() {}

    /** Returns the direct inputs. The common tables of a {@link Plan.With} come before its input. */
    public static List<Plan> getInputs(Plan plan) {
        List<Plan> inputs = new ArrayList<>(2);
        mapInputs(plan, input -> {
            inputs.add(input);
            return input;
        });
        return inputs;
    }

    /** Returns the expressions that the node itself holds. {@link ConstantRows} count as data. */
    public static List<Expression> getExpressions(Plan plan) {
        List<Expression> expressions = new ArrayList<>();
        if (plan instanceof Plan.Values values && !(values.rows() instanceof ConstantRows)) {
            values.rows().forEach(expressions::addAll);
            return expressions;
        }
        mapExpressions(plan, expression -> {
            expressions.add(expression);
            return expression;
        });
        return expressions;
    }

    /** Returns {@code plan} with {@code mapper} applied to each direct input. */
    public static Plan mapInputs(Plan plan, UnaryOperator<Plan> mapper) {
        return switch (plan) {
            case Plan.TableScan _, Plan.InputRelation _, Plan.Values _, Plan.TableFunction _, Plan.CommonTableScan _ ->
                plan;
            case Plan.Filter filter -> new Plan.Filter(mapper.apply(filter.input()), filter.condition());
            case Plan.SecurityBarrier barrier -> new Plan.SecurityBarrier(mapper.apply(barrier.input()));
            case Plan.Project project -> new Plan.Project(mapper.apply(project.input()), project.assignments());
            case Plan.Join join ->
                new Plan.Join(
                        join.kind(),
                        mapper.apply(join.left()),
                        mapper.apply(join.right()),
                        join.condition(),
                        join.lateral(),
                        join.ordered());
            case Plan.Aggregate aggregate ->
                new Plan.Aggregate(
                        mapper.apply(aggregate.input()), aggregate.keys(), aggregate.groupingSets(), aggregate.calls());
            case Plan.Window window -> new Plan.Window(mapper.apply(window.input()), window.calls());
            case Plan.Sort sort -> new Plan.Sort(mapper.apply(sort.input()), sort.keys());
            case Plan.Limit limit -> new Plan.Limit(mapper.apply(limit.input()), limit.count(), limit.offset());
            case Plan.DistinctOn distinct ->
                new Plan.DistinctOn(mapper.apply(distinct.input()), distinct.keys(), distinct.orderBy());
            case Plan.SetOperation set ->
                new Plan.SetOperation(
                        set.operator(), set.all(), mapper.apply(set.left()), mapper.apply(set.right()), set.outputs());
            case Plan.With with ->
                new Plan.With(
                        mapAll(
                                with.tables(),
                                table -> new Plan.CommonTable(
                                        table.id(), mapper.apply(table.query()), table.recursive())),
                        mapper.apply(with.input()));
        };
    }

    /** Returns {@code plan} with {@code mapper} applied to each expression that the node itself holds. */
    public static Plan mapExpressions(Plan plan, UnaryOperator<Expression> mapper) {
        return switch (plan) {
            case Plan.TableScan _,
                    Plan.InputRelation _,
                    Plan.CommonTableScan _,
                    Plan.SecurityBarrier _,
                    Plan.Aggregate _,
                    Plan.Sort _,
                    Plan.DistinctOn _,
                    Plan.SetOperation _,
                    Plan.With _ -> plan;
            case Plan.Values values when values.rows() instanceof ConstantRows -> plan;
            case Plan.Values values ->
                new Plan.Values(values.outputs(), mapAll(values.rows(), row -> mapAll(row, mapper)));
            case Plan.TableFunction function ->
                new Plan.TableFunction(
                        function.name(),
                        mapAll(function.arguments(), mapper),
                        function.withOrdinality(),
                        function.outputs());
            case Plan.Filter filter -> new Plan.Filter(filter.input(), mapper.apply(filter.condition()));
            case Plan.Project project ->
                new Plan.Project(
                        project.input(),
                        mapAll(
                                project.assignments(),
                                assignment -> new Plan.Assignment(
                                        assignment.symbol(), mapper.apply(assignment.expression()))));
            case Plan.Join join ->
                new Plan.Join(
                        join.kind(),
                        join.left(),
                        join.right(),
                        mapper.apply(join.condition()),
                        join.lateral(),
                        join.ordered());
            case Plan.Limit limit ->
                new Plan.Limit(limit.input(), mapper.apply(limit.count()), mapper.apply(limit.offset()));
            case Plan.Window window ->
                new Plan.Window(window.input(), mapAll(window.calls(), call -> mapFrameOffsets(call, mapper)));
        };
    }

    private static WindowCall mapFrameOffsets(WindowCall call, UnaryOperator<Expression> mapper) {
        UnaryOperator<WindowCall.Bound> mapBound = bound ->
                bound.offset() == null ? bound : new WindowCall.Bound(bound.kind(), mapper.apply(bound.offset()));
        WindowCall.Frame frame = call.frame();
        return new WindowCall(
                call.symbol(),
                call.function(),
                call.arguments(),
                call.filter(),
                call.partitionBy(),
                call.orderBy(),
                new WindowCall.Frame(
                        frame.unit(), mapBound.apply(frame.start()), mapBound.apply(frame.end()), frame.exclusion()));
    }

    /** Applies {@code rule} bottom-up to every plan node, including those inside subqueries. */
    public static Plan rewrite(Plan plan, UnaryOperator<Plan> rule) {
        Plan rewritten = mapInputs(plan, input -> rewrite(input, rule));
        return rule.apply(mapExpressions(rewritten, expression -> rewriteSubqueries(expression, rule)));
    }

    private static Expression rewriteSubqueries(Expression expression, UnaryOperator<Plan> rule) {
        Expression rewritten = Expressions.mapOperands(expression, operand -> rewriteSubqueries(operand, rule));
        return Expressions.mapSubquery(rewritten, query -> rewrite(query, rule));
    }

    /** Applies {@code rule} bottom-up to every expression node in the tree, including those inside subqueries. */
    public static Plan rewriteExpressions(Plan plan, UnaryOperator<Expression> rule) {
        Plan rewritten = mapInputs(plan, input -> rewriteExpressions(input, rule));
        return mapExpressions(rewritten, expression -> Expressions.rewrite(expression, rule));
    }

    /** Visits every plan node top-down, including those inside subqueries. */
    public static void forEachNode(Plan plan, Consumer<Plan> visitor) {
        visitor.accept(plan);
        for (Expression expression : getExpressions(plan)) {
            if (expression instanceof Expression.Constant) {
                continue;
            }
            Expressions.forEachNode(expression, node -> {
                Plan query = Expressions.getSubquery(node);
                if (query != null) {
                    forEachNode(query, visitor);
                }
            });
        }
        getInputs(plan).forEach(input -> forEachNode(input, visitor));
    }

    /** Returns whether any expression in the tree, or in its subqueries, is a parameter. */
    public static boolean usesParameters(Plan plan) {
        List<Expression> expressions = new ArrayList<>();
        forEachNode(plan, node -> expressions.addAll(getExpressions(node)));
        return expressions.stream()
                .anyMatch(expression -> Expressions.anyMatch(expression, Expression.Parameter.class::isInstance));
    }

    /** Returns whether any expression in the tree, or in its subqueries, calls a volatile function. */
    public static boolean isVolatile(Plan plan) {
        List<Expression> expressions = new ArrayList<>();
        forEachNode(plan, node -> expressions.addAll(getExpressions(node)));
        return expressions.stream()
                .anyMatch(expression -> Expressions.getVolatility(expression) == Volatility.VOLATILE);
    }

    /** Returns whether the form of {@code query} limits it to one row. */
    public static boolean hasAtMostOneRow(Plan query) {
        return switch (query) {
            case Plan.Project project -> hasAtMostOneRow(project.input());
            case Plan.SecurityBarrier barrier -> hasAtMostOneRow(barrier.input());
            case Plan.Values values -> values.rows().size() <= 1;
            case Plan.Aggregate aggregate ->
                aggregate.keys().isEmpty() && aggregate.groupingSets().size() <= 1;
            case Plan.Limit limit -> limit.count() instanceof Expression.Constant(var _, Long count) && count <= 1;
            default -> false;
        };
    }

    /** Returns the symbols that the node itself reads, from its inputs or from an outer query. */
    public static Set<Symbol> getReferencedSymbols(Plan plan) {
        Set<Symbol> symbols = new LinkedHashSet<>();
        for (Expression expression : getExpressions(plan)) {
            if (!(expression instanceof Expression.Constant)) {
                symbols.addAll(Expressions.getReferencedSymbols(expression));
            }
        }
        switch (plan) {
            case Plan.Aggregate aggregate -> {
                symbols.addAll(aggregate.keys());
                aggregate
                        .calls()
                        .forEach(call -> addCallSymbols(symbols, call.arguments(), call.filter(), call.orderBy()));
            }
            case Plan.Window window ->
                window.calls().forEach(call -> {
                    symbols.addAll(call.partitionBy());
                    addCallSymbols(symbols, call.arguments(), call.filter(), call.orderBy());
                });
            case Plan.Sort sort -> addCallSymbols(symbols, List.of(), null, sort.keys());
            case Plan.DistinctOn distinct -> addCallSymbols(symbols, distinct.keys(), null, distinct.orderBy());
            case Plan.SetOperation set -> {
                symbols.addAll(set.left().outputs());
                symbols.addAll(set.right().outputs());
            }
            default -> {}
        }
        return symbols;
    }

    private static void addCallSymbols(
            Set<Symbol> symbols, List<Symbol> arguments, @Nullable Symbol filter, List<SortKey> orderBy) {
        symbols.addAll(arguments);
        if (filter != null) {
            symbols.add(filter);
        }
        orderBy.forEach(key -> symbols.add(key.symbol()));
    }

    /** Returns the symbols that the tree reads but does not define: its references to outer queries. */
    public static Set<Symbol> getFreeSymbols(Plan plan) {
        Set<Symbol> symbols = getReferencedSymbols(plan);
        List<Plan> inputs = getInputs(plan);
        for (Plan input : inputs.reversed()) {
            Set<Symbol> inputFreeSymbols = getFreeSymbols(input);
            input.outputs().forEach(symbols::remove);
            symbols.addAll(inputFreeSymbols);
        }
        return symbols;
    }

    /** Returns assignments that pass each of {@code symbols} on under the same symbol. */
    public static List<Plan.Assignment> passSymbols(List<Symbol> symbols) {
        return symbols.stream()
                .map(symbol -> new Plan.Assignment(symbol, new Expression.Column(symbol)))
                .toList();
    }

    /** Returns {@code plan} with exactly {@code outputs}, all of which it produces. */
    public static Plan selectOutputs(Plan plan, List<Symbol> outputs) {
        return plan.outputs().equals(outputs) ? plan : new Plan.Project(plan, passSymbols(outputs));
    }

    /** Returns the rows of {@code input} that satisfy {@code conjuncts}, which follow any that it already has. */
    public static Plan addFilter(Plan input, List<Expression> conjuncts) {
        if (conjuncts.isEmpty()) {
            return input;
        }
        Expression condition = Expressions.combineConjuncts(conjuncts);
        return input instanceof Plan.Filter filter
                ? new Plan.Filter(filter.input(), Expressions.combineConjuncts(List.of(filter.condition(), condition)))
                : new Plan.Filter(input, condition);
    }

    /** Returns the rows of {@code plan} under the symbols {@code outputs}. */
    public static Plan renameOutputs(Plan plan, List<Symbol> outputs) {
        return new Plan.Project(
                plan,
                IntStream.range(0, outputs.size())
                        .mapToObj(index -> new Plan.Assignment(
                                outputs.get(index),
                                new Expression.Column(plan.outputs().get(index))))
                        .toList());
    }

    /** Returns a plan with the outputs of {@code plan}, followed by those of {@code assignments}. */
    public static Plan appendOutputs(Plan plan, List<Plan.Assignment> assignments) {
        return assignments.isEmpty()
                ? plan
                : new Plan.Project(
                        plan,
                        Stream.concat(passSymbols(plan.outputs()).stream(), assignments.stream())
                                .toList());
    }

    /** Returns whether {@code predicate} holds for any node, including those inside subqueries. */
    public static boolean containsNode(Plan plan, Predicate<Plan> predicate) {
        List<Plan> nodes = new ArrayList<>();
        forEachNode(plan, nodes::add);
        return nodes.stream().anyMatch(predicate);
    }
}
