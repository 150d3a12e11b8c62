package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Symbol;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns and common tables that are visible at one query level, and those of the levels around it.
 *
 * @param aggregation receives the aggregate calls of subqueries over this level's columns; null where they are not allowed
 * @param mergeAction the value of {@code merge_action()} in the subqueries of MERGE's RETURNING list
 * @param hasArguments whether the fields are the arguments of a function, whose body cannot add an aggregate to its caller
 */
record Scope(
        @Nullable Scope parent,
        Namespace namespace,
        Map<String, CommonTables.Entry> commonTables,
        @Nullable Aggregation aggregation,
        @Nullable Expression mergeAction,
        boolean hasArguments) {
    static final Scope EMPTY = new Scope(null, Namespace.EMPTY, Map.of(), null, null, false);

    static Scope createForArguments(Namespace arguments) {
        return new Scope(EMPTY, arguments, Map.of(), null, null, true);
    }

    Scope createChild(Namespace childNamespace) {
        return new Scope(this, childNamespace, Map.of(), null, mergeAction, false);
    }

    /** Returns this scope as the subqueries in {@code clause} see it. */
    Scope withClause(Clause clause) {
        return new Scope(
                parent,
                namespace,
                commonTables,
                clause.aggregation(),
                clause.mergeAction() == null ? mergeAction : clause.mergeAction(),
                hasArguments);
    }

    /** Returns the innermost level with a column or an aggregate among {@code symbols}, or null. The arguments of a function are no columns. */
    @Nullable
    Scope findDefiningScope(Set<Symbol> symbols) {
        if (hasArguments) {
            return null;
        }

        boolean definesSymbol = Stream.concat(
                        namespace.fields().stream(),
                        namespace.relations().stream().flatMap(relation -> relation.fields().stream()))
                .anyMatch(field -> !Collections.disjoint(Expressions.getReferencedSymbols(field.value()), symbols));
        if (definesSymbol || (aggregation != null && aggregation.definesAny(symbols))) {
            return this;
        }
        return parent == null ? null : parent.findDefiningScope(symbols);
    }

    CommonTables.@Nullable Entry findCommonTable(String name) {
        CommonTables.Entry entry = commonTables.get(name);
        return entry != null || parent == null ? entry : parent.findCommonTable(name);
    }

    Field resolveColumn(QualifiedName name) {
        String columnName = name.getLastPart();
        if (name.getQualifier() != null) {
            Namespace.Relation relation =
                    resolveRelation(name.parts().subList(0, name.parts().size() - 1));
            Field field = findField(relation.fields(), columnName);
            field = field != null ? field : findField(relation.listSystemFields(), columnName);
            if (field == null) {
                throw new WharfException(
                        SqlState.UNDEFINED_COLUMN,
                        "column " + name.getQualifier() + "." + columnName + " does not exist");
            }
            return field;
        }
        boolean namesRelation = false;
        for (Scope scope = this; scope != null; scope = scope.parent) {
            Field field = findField(scope.namespace.fields(), columnName);
            if (field == null && columnName.equals("tableoid")) {
                field = findField(
                        scope.namespace.relations().stream()
                                .flatMap(relation -> relation.listSystemFields().stream())
                                .toList(),
                        columnName);
            }
            if (field != null) {
                return field;
            }
            namesRelation |= scope.namespace.hasRelation(columnName);
        }
        if (!namesRelation) {
            throw new WharfException(SqlState.UNDEFINED_COLUMN, "column \"" + columnName + "\" does not exist");
        }
        Namespace.Relation relation = resolveRelation(name.parts());
        if (!relation.scalar()) {
            throw WharfException.createUnsupported("a whole-row reference outside a JSON function");
        }
        return relation.fields().getFirst();
    }

    /** Returns whether the qualified {@code name} is that of a function's parameter. */
    boolean namesArgument(QualifiedName name) {
        if (name.parts().size() != 2) {
            return false;
        }
        return namespace.hasRelation(name.parts().getFirst())
                ? hasArguments
                : parent != null && parent.namesArgument(name);
    }

    /** Returns the columns that {@code qualifier.*} stands for. */
    List<Field> expandStar(List<String> qualifier) {
        if (!qualifier.isEmpty()) {
            return resolveRelation(qualifier).fields();
        }
        if (namespace.equals(Namespace.EMPTY)) {
            throw new WharfException(SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
        }
        return namespace.fields();
    }

    /** Returns the relation whose whole row {@code name} stands for, or null if it names a column or nothing. */
    Namespace.@Nullable Relation findWholeRow(QualifiedName name) {
        boolean namesRelation = false;
        for (Scope scope = this; scope != null && name.getQualifier() == null; scope = scope.parent) {
            if (findField(scope.namespace.fields(), name.getLastPart()) != null) {
                return null;
            }
            namesRelation |= scope.namespace.hasRelation(name.getLastPart());
        }
        Namespace.Relation relation = namesRelation ? resolveRelation(name.parts()) : null;
        return relation == null || relation.scalar() ? null : relation;
    }

    Namespace.Relation resolveRelation(List<String> qualifier) {
        String name = qualifier.getLast();
        String schemaName = qualifier.size() < 2 ? null : qualifier.get(qualifier.size() - 2);
        String databaseName = qualifier.size() < 3 ? null : qualifier.get(qualifier.size() - 3);
        return findRelation(databaseName, schemaName, name)
                .or(() -> findRelation(databaseName, Namespace.UNKNOWN_SCHEMA, name))
                .orElseThrow(() -> new WharfException(
                        SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + name + "\""));
    }

    private Optional<Namespace.Relation> findRelation(
            @Nullable String databaseName, @Nullable String schemaName, String name) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            Namespace.Relation found = null;
            for (Namespace.Relation relation : scope.namespace.relations()) {
                if (relation.name().equals(name)
                        && (schemaName == null || schemaName.equals(relation.schemaName()))
                        && !Namespace.areDifferent(databaseName, relation.databaseName())) {
                    if (found != null) {
                        throw new WharfException(
                                SqlState.AMBIGUOUS_ALIAS, "table reference \"" + name + "\" is ambiguous");
                    }
                    found = relation;
                }
            }
            if (found != null) {
                return Optional.of(found);
            }
        }
        return Optional.empty();
    }

    static @Nullable Field findField(List<Field> fields, String name) {
        Field found = null;
        for (Field field : fields) {
            if (field.name().equals(name)) {
                if (found != null) {
                    throw new WharfException(
                            SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
                }
                found = field;
            }
        }
        return found;
    }
}
