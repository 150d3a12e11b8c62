package io.wharf.optimizer.rewrite;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Moves the computed columns that can reject their input above joins and filters, where PostgreSQL evaluates them. */
public final class LateProjections {
    /** Bounds the growth of nested definitions, which are substituted into each other. */
    static final int MAX_DEFERRED_NODE_COUNT = 200;

    /** Bounds the growth of a union, in which each branch has a NULL for each operand of the other branches. */
    private static final int MAX_UNION_VALUE_COUNT = 2000;

    private static final int FIRST_SYMBOL_ID = 1 << 24;
    private static final Set<TypeKind> EARLY_OPERAND_KINDS = Set.of(TypeKind.TEXT, TypeKind.JSON, TypeKind.JSONB);

    /** {@code rows} has the operands of {@code definitions} instead of their symbols. */
    private record Deferred(Plan rows, Map<Symbol, Expression> definitions) {
        Expression getValue(Symbol symbol) {
            return definitions.getOrDefault(symbol, new Expression.Column(symbol));
        }
    }

    /** {@code outputs} are the original outputs of a common table. */
    private record DeferredTable(Deferred query, List<Symbol> outputs) {}

    private final Map<Integer, DeferredTable> tablesById = new HashMap<>();
    private int nextSymbolId = FIRST_SYMBOL_ID;
    private boolean skipsRows;

    private LateProjections() {}

    /** Moves all such columns, also into conditions. Returns empty if none would be computed for fewer rows. */
    public static Optional<Plan> rewritePlan(Plan plan) {
        if (!isRewritable(plan)) {
            return Optional.empty();
        }
        Plan guarded = GuardPushdown.rewritePlan(plan);
        LateProjections rewriter = new LateProjections();
        Plan rewritten = rewriter.computeOutputs(guarded);
        return rewriter.skipsRows || !guarded.equals(plan) ? Optional.of(rewritten) : Optional.empty();
    }

    private static boolean isRewritable(Plan plan) {
        return Plans.containsNode(
                        plan,
                        node -> node instanceof Plan.Project
                                && Plans.getExpressions(node).stream().anyMatch(Expressions::mayRejectInput))
                && !definesSymbolTwice(plan);
    }

    /** The operands of one copy of a repeated subtree could be confused with the columns of another. */
    private static boolean definesSymbolTwice(Plan plan) {
        Set<Symbol> definedSymbols = new HashSet<>();
        return Plans.containsNode(plan, node -> {
            Set<Symbol> newSymbols = new HashSet<>(node.outputs());
            Plans.getInputs(node).forEach(input -> input.outputs().forEach(newSymbols::remove));
            return !newSymbols.stream().allMatch(definedSymbols::add);
        });
    }

    private Symbol createSymbol(SqlType type) {
        return new Symbol(nextSymbolId++, type);
    }

    private Plan computeOutputs(Plan plan) {
        Deferred deferred = deferColumns(plan, false);
        List<Plan.Assignment> assignments = plan.outputs().stream()
                .filter(deferred.definitions::containsKey)
                .distinct()
                .map(symbol -> new Plan.Assignment(symbol, deferred.getValue(symbol)))
                .toList();
        return Plans.selectOutputs(Plans.appendOutputs(deferred.rows, assignments), plan.outputs());
    }

    private Expression rewriteSubqueries(Expression expression) {
        return Expressions.mapSubquery(
                Expressions.mapOperands(expression, this::rewriteSubqueries), this::computeOutputs);
    }

    /** {@code isFiltered} is whether the definitions of the result can move above a join or a filter. */
    private Deferred deferColumns(Plan original, boolean isFiltered) {
        Plan plan = Plans.mapExpressions(original, this::rewriteSubqueries);
        return switch (plan) {
            case Plan.Project project ->
                deferAssignments(deferColumns(project.input(), isFiltered), project.assignments());
            case Plan.Filter filter -> {
                Deferred input = deferColumns(filter.input(), true);
                skipsRows |= !input.definitions.isEmpty();
                yield new Deferred(
                        new Plan.Filter(input.rows, Expressions.replaceColumns(filter.condition(), input.definitions)),
                        input.definitions);
            }
            case Plan.Join join when !join.ordered() -> deferAboveJoin(join);
            case Plan.SetOperation union
            when isFiltered && union.operator() == Plan.SetOperator.UNION && union.all() && isSmallUnion(union) ->
                deferAboveUnion(union);
            case Plan.With with -> {
                List<Plan.CommonTable> tables = new ArrayList<>();
                with.tables().forEach(table -> tables.add(deferTableColumns(table)));
                Deferred input = deferColumns(with.input(), isFiltered);
                yield new Deferred(new Plan.With(tables, input.rows), input.definitions);
            }
            case Plan.CommonTableScan scan when tablesById.containsKey(scan.id()) -> deferAboveScan(scan);
            default -> new Deferred(Plans.mapInputs(plan, this::computeOutputs), Map.of());
        };
    }

    private static boolean isSmallUnion(Plan.SetOperation union) {
        long branchCount = countSetOperations(union) + 1;
        return branchCount * branchCount * union.outputs().size() <= MAX_UNION_VALUE_COUNT;
    }

    private static long countSetOperations(Plan plan) {
        long operationCount = plan instanceof Plan.SetOperation ? 1 : 0;
        for (Plan input : Plans.getInputs(plan)) {
            operationCount += countSetOperations(input);
        }
        return operationCount;
    }

    private Deferred deferAssignments(Deferred input, List<Plan.Assignment> originalAssignments) {
        Set<Symbol> inputSymbols = Set.copyOf(input.rows.outputs());
        Set<Plan.Assignment> assignments = new LinkedHashSet<>();
        Map<Symbol, Expression> definitions = new HashMap<>();
        for (Plan.Assignment assignment : originalAssignments) {
            Expression value = Expressions.replaceColumns(assignment.expression(), input.definitions);
            skipsRows |= !value.equals(assignment.expression())
                    && Expressions.anyMatch(assignment.expression(), Expression.Case.class::isInstance);
            if (Expressions.mayRejectInput(value)
                    && Expressions.isRepeatable(value)
                    && !Expressions.getReferencedSymbols(value).isEmpty()
                    && EvaluationBarriers.countNodes(value) <= MAX_DEFERRED_NODE_COUNT) {
                definitions.put(assignment.symbol(), extractOperands(value, inputSymbols, assignments));
            } else {
                assignments.add(new Plan.Assignment(assignment.symbol(), value));
            }
        }
        return new Deferred(new Plan.Project(input.rows, List.copyOf(assignments)), definitions);
    }

    /**
     * Returns {@code value} over columns that this adds to {@code assignments}. An operand such as {@code document ->> 'key'} is
     * computed early, so that a join does not copy the whole document.
     */
    private Expression extractOperands(Expression value, Set<Symbol> inputSymbols, Set<Plan.Assignment> assignments) {
        if (value instanceof Expression.Column(Symbol symbol) && inputSymbols.contains(symbol)) {
            assignments.add(new Plan.Assignment(symbol, value));
            return value;
        }
        if (value instanceof Expression.Column
                || (EARLY_OPERAND_KINDS.contains(value.type().kind())
                        && !Fallibility.canFail(value)
                        && !Expressions.getReferencedSymbols(value).isEmpty())) {
            Symbol operand = createSymbol(value.type());
            assignments.add(new Plan.Assignment(operand, value));
            return new Expression.Column(operand);
        }
        return Expressions.mapOperands(value, operand -> extractOperands(operand, inputSymbols, assignments));
    }

    private Deferred deferAboveJoin(Plan.Join join) {
        boolean isFull = join.kind() == Plan.JoinKind.FULL;
        Deferred left = deferJoinInput(join.left(), isFull || join.kind() == Plan.JoinKind.RIGHT);
        Plan rightInput = join.lateral()
                ? Plans.rewriteExpressions(
                        join.right(),
                        node -> node instanceof Expression.Column(Symbol symbol) ? left.getValue(symbol) : node)
                : join.right();
        Deferred right = deferJoinInput(rightInput, isFull || join.kind() == Plan.JoinKind.LEFT);
        Map<Symbol, Expression> definitions = new HashMap<>(left.definitions);
        definitions.putAll(right.definitions);
        skipsRows |= !definitions.isEmpty();
        Expression condition = Expressions.replaceColumns(join.condition(), definitions);
        return new Deferred(new Plan.Join(join.kind(), left.rows, right.rows, condition, join.lateral()), definitions);
    }

    private Deferred deferJoinInput(Plan input, boolean isNullExtended) {
        Deferred deferred = deferColumns(input, true);
        if (!isNullExtended || deferred.definitions.values().stream().allMatch(LateProjections::isNullForNullColumns)) {
            return deferred;
        }
        Symbol isMatched = createSymbol(SqlType.BOOLEAN);
        Map<Symbol, Expression> definitions = new HashMap<>(deferred.definitions);
        definitions.replaceAll((_, value) -> isNullForNullColumns(value)
                ? value
                : createCase(new Expression.Column(isMatched), value, createNull(value)));
        return new Deferred(
                Plans.appendOutputs(deferred.rows, List.of(new Plan.Assignment(isMatched, Expressions.TRUE))),
                definitions);
    }

    private static boolean isNullForNullColumns(Expression expression) {
        return switch (expression) {
            case Expression.Column _ -> true;
            case Expression.Cast cast -> isNullForNullColumns(cast.operand());
            case Expression.Call call ->
                call.function().strict() && call.arguments().stream().anyMatch(LateProjections::isNullForNullColumns);
            default -> false;
        };
    }

    /** The new union has the operands of both inputs, and a column that tells which input a row is from. */
    private Deferred deferAboveUnion(Plan.SetOperation union) {
        List<Symbol> leftOutputs = union.left().outputs();
        List<Symbol> rightOutputs = union.right().outputs();
        Deferred left = deferColumns(union.left(), true);
        Deferred right = deferColumns(union.right(), true);
        if (left.definitions.isEmpty() && right.definitions.isEmpty()) {
            Plan leftRows = Plans.selectOutputs(left.rows, leftOutputs);
            Plan rightRows = Plans.selectOutputs(right.rows, rightOutputs);
            return new Deferred(
                    new Plan.SetOperation(union.operator(), true, leftRows, rightRows, union.outputs()), Map.of());
        }
        UnionColumns columns = new UnionColumns();
        Expression isLeft = columns.addColumn(Expressions.TRUE, Expressions.FALSE);
        List<Plan.Assignment> assignments = new ArrayList<>();
        for (int index = 0; index < leftOutputs.size(); index++) {
            Expression leftValue = left.getValue(leftOutputs.get(index));
            Expression rightValue = right.getValue(rightOutputs.get(index));
            Expression value = leftValue instanceof Expression.Column && rightValue instanceof Expression.Column
                    ? columns.addColumn(leftValue, rightValue)
                    : createCase(
                            isLeft,
                            mapColumns(leftValue, operand -> columns.addColumn(operand, createNull(operand))),
                            mapColumns(rightValue, operand -> columns.addColumn(createNull(operand), operand)));
            assignments.add(new Plan.Assignment(union.outputs().get(index), value));
        }
        return deferAssignments(new Deferred(columns.createUnion(left.rows, right.rows), Map.of()), assignments);
    }

    private final class UnionColumns {
        private final List<Plan.Assignment> leftAssignments = new ArrayList<>();
        private final List<Plan.Assignment> rightAssignments = new ArrayList<>();
        private final List<Symbol> outputs = new ArrayList<>();

        Expression addColumn(Expression leftValue, Expression rightValue) {
            leftAssignments.add(new Plan.Assignment(createSymbol(leftValue.type()), leftValue));
            rightAssignments.add(new Plan.Assignment(createSymbol(leftValue.type()), rightValue));
            outputs.add(createSymbol(leftValue.type()));
            return new Expression.Column(outputs.getLast());
        }

        Plan createUnion(Plan left, Plan right) {
            return new Plan.SetOperation(
                    Plan.SetOperator.UNION,
                    true,
                    new Plan.Project(left, leftAssignments),
                    new Plan.Project(right, rightAssignments),
                    outputs);
        }
    }

    private Plan.CommonTable deferTableColumns(Plan.CommonTable table) {
        if (table.recursive()) {
            return new Plan.CommonTable(table.id(), Plans.mapInputs(table.query(), this::computeOutputs), true);
        }
        Deferred query = deferColumns(table.query(), true);
        tablesById.put(table.id(), new DeferredTable(query, table.query().outputs()));
        return new Plan.CommonTable(table.id(), query.rows, false);
    }

    private Deferred deferAboveScan(Plan.CommonTableScan scan) {
        DeferredTable table = Objects.requireNonNull(tablesById.get(scan.id()));
        List<Symbol> scannedSymbols = new ArrayList<>();
        Map<Symbol, Expression> scannedColumns = new HashMap<>();
        for (Symbol source : table.query.rows.outputs()) {
            scannedSymbols.add(createSymbol(source.type()));
            scannedColumns.put(source, new Expression.Column(scannedSymbols.getLast()));
        }
        List<Plan.Assignment> assignments = new ArrayList<>();
        for (Symbol output : scan.outputs()) {
            Expression value = table.query.getValue(table.outputs.get(assignments.size()));
            assignments.add(new Plan.Assignment(output, Expressions.replaceColumns(value, scannedColumns)));
        }
        return deferAssignments(
                new Deferred(new Plan.CommonTableScan(scan.id(), scannedSymbols), Map.of()), assignments);
    }

    private static Expression mapColumns(Expression value, Function<Expression, Expression> mapper) {
        return Expressions.rewrite(value, node -> node instanceof Expression.Column ? mapper.apply(node) : node);
    }

    private static Expression createCase(Expression condition, Expression result, Expression otherwise) {
        return new Expression.Case(result.type(), List.of(new Expression.When(condition, result)), otherwise);
    }

    private static Expression createNull(Expression typedValue) {
        return new Expression.Constant(typedValue.type(), null);
    }
}
