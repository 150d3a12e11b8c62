package io.wharf.data;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A policy of row security.
 *
 * @param command SELECT, INSERT, UPDATE or DELETE; null for all of them
 * @param roleIds may hold {@link AccessList#PUBLIC}
 * @param using the condition on existing rows
 * @param check the condition on new rows; if null, {@code using} applies to them too
 */
public record RowPolicy(
        String name,
        boolean permissive,
        @Nullable Privilege command,
        Set<String> roleIds,
        @Nullable Condition using,
        @Nullable Condition check) {
    /**
     * The text of a condition. As in a view, its names keep the meaning that they had when it was written.
     *
     * @param table the policy's own table, under its unquoted name without a schema
     * @param dependencies the relations of its subqueries
     */
    public record Condition(
            String sql, ViewDefinition.Dependency table, List<ViewDefinition.Dependency> dependencies) {}

    /** Returns what both conditions refer to, including the policy's own table. */
    public List<ViewDefinition.Dependency> listDependencies() {
        return Stream.concat(Stream.ofNullable(using), Stream.ofNullable(check))
                .flatMap(condition -> Stream.concat(Stream.of(condition.table()), condition.dependencies().stream()))
                .toList();
    }

    /** Returns whether a used relation, column, function or type is absent from {@code newRelations}, or has another type than in {@code previous}. */
    public boolean losesDependency(SchemaCatalog previous, LongFunction<Optional<RelationDefinition>> newRelations) {
        return streamTexts()
                        .flatMap(ObjectReferences::streamIds)
                        .anyMatch(id -> previous.findRelation(id).isPresent()
                                && newRelations.apply(id).isEmpty())
                || listDependencies().stream()
                        .anyMatch(dependency -> newRelations
                                .apply(dependency.relationId())
                                .filter(relation -> dependency.hasSameUsedColumns(
                                        previous.findRelation(relation.id()).orElse(relation), relation))
                                .isEmpty());
    }

    public RowPolicy withRoleIds(Set<String> newRoleIds) {
        return new RowPolicy(name, permissive, command, Set.copyOf(newRoleIds), using, check);
    }

    public Stream<String> streamTexts() {
        return Stream.concat(Stream.ofNullable(using), Stream.ofNullable(check)).map(Condition::sql);
    }

    public RowPolicy mapRelationIds(LongUnaryOperator mapId) {
        UnaryOperator<ViewDefinition.Dependency> mapDependency = dependency -> new ViewDefinition.Dependency(
                dependency.writtenName(), mapId.applyAsLong(dependency.relationId()), dependency.columns());
        UnaryOperator<Condition> mapCondition = condition -> new Condition(
                condition.sql,
                mapDependency.apply(condition.table),
                condition.dependencies.stream().map(mapDependency).toList());
        return new RowPolicy(
                name,
                permissive,
                command,
                roleIds,
                using == null ? null : mapCondition.apply(using),
                check == null ? null : mapCondition.apply(check));
    }
}
