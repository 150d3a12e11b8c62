package io.wharf.sql.plan;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows key expressions down a plan, to find the input rows from which the output rows with a given key stem.
 *
 * @param keys expressions over the outputs of {@code plan}, or over the input of a projection
 * @param conjuncts conditions that a later operator applies to the rows
 */
public record KeyPath(Plan plan, List<Expression> keys, List<Expression> conjuncts) {
    /**
     * A joined input or a part of a subquery, of which an outer row depends only on the rows whose keys equal its {@code outerKeys}.
     *
     * @param nullSensitive whether it also depends on a NULL key and on emptiness, as with {@code NOT IN}
     */
    public record Link(KeyPath inner, List<Expression> outerKeys, boolean nullSensitive) {}

    public static boolean isTargetScan(Plan plan) {
        return plan instanceof Plan.TableScan scan && scan.rowAddress() != null;
    }

    /** Returns whether {@code key} can be computed from {@code symbols} repeatedly, and compared as a boxed value. */
    public static boolean isKeyOver(Expression key, Collection<Symbol> symbols) {
        return symbols.containsAll(Expressions.getReferencedSymbols(key))
                && Expressions.isRepeatable(key)
                && !Set.of(TypeKind.JSON, TypeKind.JSONB, TypeKind.ARRAY)
                        .contains(key.type().kind());
    }

    /** Returns the subquery expressions that {@code node} itself holds. */
    public static List<Expression> listSubqueries(Plan node) {
        List<Expression> subqueries = new ArrayList<>();
        Plans.getExpressions(node)
                .forEach(expression -> Expressions.forEachNode(expression, part -> {
                    if (Expressions.getSubquery(part) != null) {
                        subqueries.add(part);
                    }
                }));
        return subqueries;
    }

    /** Returns the equalities among {@code conjuncts} between {@code inner} and {@code outerSymbols}, or null if there is none. */
    public static @Nullable Link findEqualities(Plan inner, List<Symbol> outerSymbols, List<Expression> conjuncts) {
        List<Expression> innerKeys = new ArrayList<>();
        List<Expression> outerKeys = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            if (conjunct instanceof Expression.Comparison comparison
                    && comparison.operator() == ComparisonOperator.EQUAL) {
                List<Expression> operands = List.of(comparison.left(), comparison.right());
                for (List<Expression> pair : List.of(operands, operands.reversed())) {
                    if (readsColumn(pair.getFirst())
                            && isKeyOver(pair.getFirst(), inner.outputs())
                            && isKeyOver(pair.getLast(), outerSymbols)) {
                        innerKeys.add(pair.getFirst());
                        outerKeys.add(pair.getLast());
                    }
                }
            }
        }
        return innerKeys.isEmpty() || !Plans.getFreeSymbols(inner).isEmpty()
                ? null
                : new Link(new KeyPath(inner, innerKeys, conjuncts), outerKeys, false);
    }

    /** Returns {@code expression} without the outer casts that either keep the value or fail. */
    public static Expression removeLosslessCasts(Expression expression) {
        if (expression instanceof Expression.Cast(SqlType type, Expression operand, var _)) {
            Set<TypeKind> integerKinds = Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);
            Set<TypeKind> textKinds = Set.of(TypeKind.TEXT, TypeKind.VARCHAR);
            List<TypeKind> kinds = List.of(type.kind(), operand.type().kind());
            if (integerKinds.containsAll(kinds)
                    || (textKinds.containsAll(kinds) && type.precision() == SqlType.UNSPECIFIED)) {
                return removeLosslessCasts(operand);
            }
        }
        return expression;
    }

    public KeyPath withKeys(List<Expression> newKeys) {
        return new KeyPath(plan, newKeys, conjuncts);
    }

    public List<SqlType> getKeyTypes() {
        return keys.stream().map(Expression::type).toList();
    }

    /** Returns for each primary key column the index of the key that is that column; none unless the plan is a scan and all have one. */
    public List<Integer> findPrimaryKeyIndexes() {
        if (!(plan instanceof Plan.TableScan scan)) {
            return List.of();
        }
        List<Expression> columns =
                keys.stream().map(KeyPath::removeLosslessCasts).toList();
        List<Integer> indexes = scan.table().primaryKey().stream()
                .map(columnIndex ->
                        columns.indexOf(new Expression.Column(scan.columns().get(columnIndex))))
                .toList();
        return indexes.contains(-1) ? List.of() : indexes;
    }

    /** Returns the inputs whose rows with a key yield exactly the output rows with that key: two for a set operation, none where the path ends. */
    public List<KeyPath> listInputs() {
        return switch (plan) {
            case Plan.Filter filter -> List.of(new KeyPath(filter.input(), keys, addConjuncts(filter.condition())));
            case Plan.SecurityBarrier barrier -> List.of(new KeyPath(barrier.input(), keys, List.of()));
            case Plan.Project project -> substituteKeys(project.input(), project.indexDefinitions());
            case Plan.Sort sort -> List.of(new KeyPath(sort.input(), keys, List.of()));
            case Plan.Aggregate aggregate
            when aggregate.groupingSets().size() == 1 -> followGroups(aggregate.input(), List.of(aggregate.keys()));
            case Plan.DistinctOn distinct -> followGroups(distinct.input(), List.of(distinct.keys()));
            case Plan.Window window ->
                followGroups(
                        window.input(),
                        window.calls().stream().map(WindowCall::partitionBy).toList());
            case Plan.SetOperation set ->
                Stream.of(set.left(), set.right())
                        .flatMap(input -> {
                            Map<Symbol, Expression> definitions = new HashMap<>();
                            for (int index = 0; index < set.outputs().size(); index++) {
                                definitions.put(
                                        set.outputs().get(index),
                                        new Expression.Column(input.outputs().get(index)));
                            }
                            return substituteKeys(input, definitions).stream();
                        })
                        .toList();
            case Plan.Join join
            when followsLeft(join) || followsRight(join) ->
                List.of(new KeyPath(
                        followsLeft(join) ? join.left() : join.right(),
                        keys,
                        join.kind() == Plan.JoinKind.INNER ? addConjuncts(join.condition()) : conjuncts));
            default -> List.of();
        };
    }

    /** Returns the end of the path, through the first input of each set operation. */
    public KeyPath findLeaf() {
        List<KeyPath> inputs = listInputs();
        return inputs.isEmpty() ? this : inputs.getFirst().findLeaf();
    }

    /** Returns whether the path continues in the left input. The caller restricts the target of a MERGE by itself. */
    public boolean followsLeft(Plan.Join join) {
        return (join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.LEFT || isTargetScan(join.right()))
                && hasKeysOver(join.left().outputs());
    }

    /** Returns the input in which the path does not continue. */
    public Plan getJoinedInput(Plan.Join join) {
        return followsLeft(join) ? join.right() : join.left();
    }

    /** Returns the link to {@link #getJoinedInput}, or null if there is none. */
    public @Nullable Link findJoinLink(Plan.Join join) {
        return findEqualities(
                getJoinedInput(join),
                (followsLeft(join) ? join.left() : join.right()).outputs(),
                join.kind() == Plan.JoinKind.INNER
                        ? addConjuncts(join.condition())
                        : Expressions.splitConjuncts(join.condition()));
    }

    /** Returns the link to all or a part of {@code subquery}, one of {@link #listSubqueries}, or null if there is none. */
    public @Nullable Link findSubqueryLink(Expression subquery) {
        if (!(plan instanceof Plan.Filter || plan instanceof Plan.Project)) {
            return null;
        }
        Plan query = Objects.requireNonNull(Expressions.getSubquery(subquery));
        List<Symbol> outerSymbols = Plans.getInputs(plan).getFirst().outputs();
        if (Plans.getFreeSymbols(query).isEmpty()) {
            return subquery instanceof Expression.SubqueryComparison comparison
                    ? findMembershipLink(comparison, outerSymbols)
                    : null;
        }
        List<Link> links = new ArrayList<>();
        Plans.forEachNode(query, node -> {
            Link link = node instanceof Plan.Filter filter
                    ? findEqualities(filter.input(), outerSymbols, Expressions.splitConjuncts(filter.condition()))
                    : null;
            if (link != null
                    && link.outerKeys.stream().anyMatch(KeyPath::readsColumn)
                    && Collections.disjoint(node.outputs(), outerSymbols)) {
                links.add(link);
            }
        });
        return links.isEmpty() ? null : links.getFirst();
    }

    /** Returns the links in which an outer row needs a match to yield any output: those of an inner join, and of IN in a filter. */
    public List<Link> listRequiredLinks() {
        Stream<Link> links = switch (plan) {
            case Plan.Join join when join.kind() == Plan.JoinKind.INNER -> Stream.ofNullable(findJoinLink(join));
            case Plan.Filter filter ->
                Expressions.splitConjuncts(filter.condition()).stream()
                        .filter(conjunct -> conjunct instanceof Expression.SubqueryComparison comparison
                                && !comparison.all()
                                && Plans.getFreeSymbols(comparison.query()).isEmpty())
                        .flatMap(conjunct -> Stream.ofNullable(findSubqueryLink(conjunct)));
            default -> Stream.empty();
        };
        return links.toList();
    }

    private @Nullable Link findMembershipLink(Expression.SubqueryComparison comparison, List<Symbol> outerSymbols) {
        boolean nullSensitive = comparison.all()
                || !(plan instanceof Plan.Filter filter
                        && Expressions.splitConjuncts(filter.condition()).contains(comparison));
        if (comparison.operator() != (comparison.all() ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL)
                || !comparison.operands().stream().allMatch(operand -> isKeyOver(operand, outerSymbols))
                || (nullSensitive && comparison.operands().size() > 1)) {
            return null;
        }
        List<Expression> innerKeys = comparison.query().outputs().stream()
                .<Expression>map(Expression.Column::new)
                .toList();
        return new Link(new KeyPath(comparison.query(), innerKeys, List.of()), comparison.operands(), nullSensitive);
    }

    private boolean followsRight(Plan.Join join) {
        return (join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.RIGHT)
                && !join.lateral()
                && hasKeysOver(join.right().outputs());
    }

    private boolean hasKeysOver(Collection<Symbol> symbols) {
        return keys.stream().allMatch(key -> isKeyOver(key, symbols));
    }

    private List<KeyPath> followGroups(Plan input, List<List<Symbol>> groupings) {
        return groupings.stream().allMatch(grouping -> !grouping.isEmpty() && hasKeysOver(grouping))
                ? List.of(new KeyPath(input, keys, List.of()))
                : List.of();
    }

    private List<KeyPath> substituteKeys(Plan input, Map<Symbol, Expression> definitions) {
        List<Expression> inputKeys = new ArrayList<>();
        for (Expression key : keys) {
            Expression inlined = Expressions.tryInlineColumns(key, definitions);
            if (inlined == null) {
                return List.of();
            }
            inputKeys.add(inlined);
        }
        KeyPath path = new KeyPath(input, List.copyOf(inputKeys), List.of());
        return path.hasKeysOver(input.outputs()) ? List.of(path) : List.of();
    }

    private List<Expression> addConjuncts(Expression condition) {
        return Stream.concat(conjuncts.stream(), Expressions.splitConjuncts(condition).stream())
                .toList();
    }

    private static boolean readsColumn(Expression expression) {
        return !Expressions.getReferencedSymbols(expression).isEmpty();
    }
}
