package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.IndexDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.sql.ast.WriteSyntax;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Infers the arbiters of ON CONFLICT: the unique indexes whose conflicts it handles. */
record ConflictTargets(BindContext context, WriteTarget target) {
    /** Returns the arbiters. If the clause has a target, every conflict on one of them is a conflict on the first. */
    List<IndexDefinition> resolveArbiters(WriteSyntax.OnConflict onConflict) {
        TableDefinition table = target.getTable();
        List<IndexDefinition> candidates = Stream.concat(
                        table.primaryKey().isEmpty() ? Stream.empty() : Stream.of(table.describePrimaryKey()),
                        table.indexes().stream().filter(IndexDefinition::isUnique))
                .toList();
        String constraintName = onConflict.constraintName();
        if (constraintName != null) {
            IndexDefinition constraint = candidates.stream()
                    .filter(index ->
                            index.name().equals(constraintName) && index.kind() != IndexDefinition.Kind.UNIQUE_INDEX)
                    .findFirst()
                    .orElseThrow(() -> new WharfException(
                            SqlState.UNDEFINED_OBJECT,
                            "constraint \"" + constraintName + "\" for table \"" + table.name() + "\" does not exist"));
            // As for a target that names them, the result tells whether a row has given values in these columns.
            List<Expression> row = Field.referenceSymbols(context.createSymbols(table.getColumnTypes()));
            var _ = target.nameRow(row);
            BoundIndex.bindIndex(context, table, constraint, row)
                    .keys()
                    .forEach(context.getColumnUses()::recordReference);
            return List.of(constraint);
        }
        return onConflict.keys().isEmpty() ? candidates : List.of(inferIndex(onConflict, candidates));
    }

    private IndexDefinition inferIndex(WriteSyntax.OnConflict onConflict, List<IndexDefinition> candidates) {
        TableDefinition table = target.getTable();
        List<Expression> row = Field.referenceSymbols(context.createSymbols(table.getColumnTypes()));
        ExpressionBinder binder = new ExpressionBinder(
                context, Scope.EMPTY.createChild(target.nameRow(row)), Clause.of("index expressions"));
        UnaryOperator<Expression> pinZones = expression ->
                IndexZones.pinExpression(expression, context.getEnvironment().timeZone());
        Set<Expression> keys =
                onConflict.keys().stream().map(binder::bindTyped).map(pinZones).collect(Collectors.toSet());
        List<Expression> conditions =
                Expressions.splitConjuncts(pinZones.apply(binder.bindCondition(onConflict.predicate(), "WHERE")));
        Map<IndexDefinition, Expression> predicatesByMatch = new LinkedHashMap<>();
        for (IndexDefinition index : candidates) {
            BoundIndex bound = BoundIndex.bindIndex(context, table, index, row);
            if (keys.equals(bound.keys().stream().map(pinZones).collect(Collectors.toSet()))
                    && (index.predicateSql() == null
                            || conditions.containsAll(Expressions.splitConjuncts(pinZones.apply(bound.predicate()))))) {
                predicatesByMatch.put(index, bound.predicate());
            }
        }
        if (predicatesByMatch.isEmpty()) {
            throw new WharfException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "there is no unique or exclusion constraint matching the ON CONFLICT specification");
        }
        return predicatesByMatch.keySet().stream()
                .filter(index -> index.kind() == IndexDefinition.Kind.PRIMARY_KEY
                        || predicatesByMatch.entrySet().stream()
                                .allMatch(other -> (index.predicateSql() == null
                                                || other.getValue().equals(predicatesByMatch.get(index)))
                                        && (index.nullsNotDistinct()
                                                || !other.getKey().nullsNotDistinct())))
                .findFirst()
                .orElseThrow(() -> WharfException.createUnsupported(
                        "an ON CONFLICT target that matches indexes of different rows"));
    }
}
