package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.sql.plan.Expression;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that some FROM items make visible.
 *
 * @param relations what a qualified name can refer to
 * @param fields what an unqualified name can refer to, in the order of {@code *}
 */
record Namespace(List<Relation> relations, List<Field> fields) {
    static final Namespace EMPTY = new Namespace(List.of(), List.of());

    /** The schema of a relation that a stored view names without one. It matches any qualifier that no other relation has. */
    static final String UNKNOWN_SCHEMA = "";

    /**
     * A table, subquery or function under its alias.
     *
     * @param schemaName present only for a table or view without an alias
     * @param primaryKey the key columns of a table; otherwise empty
     * @param scalar whether it is a function with one column, for which its name also stands
     * @param rowTypeFields the current columns of a table or view, whatever its column aliases and its columns at the
     *     creation of an enclosing view; otherwise null
     * @param systemOid the OID of a system relation, which has the column {@code tableoid}; otherwise null
     * @param databaseName the database of {@code schemaName}; if null, any qualifier matches
     */
    record Relation(
            String name,
            @Nullable String schemaName,
            List<Field> fields,
            List<Expression> primaryKey,
            boolean scalar,
            @Nullable List<Field> rowTypeFields,
            @Nullable Long systemOid,
            @Nullable String databaseName) {
        Relation(String name, @Nullable String schemaName, List<Field> fields, List<Expression> primaryKey) {
            this(name, schemaName, fields, primaryKey, false, null, null, null);
        }

        /** Returns the columns that {@code *} omits. The first column of a system relation is NULL only where an outer join has no row. */
        List<Field> listSystemFields() {
            return systemOid == null
                    ? List.of()
                    : List.of(new Field(
                            "tableoid",
                            new Expression.Case(
                                    SqlType.OID,
                                    List.of(new Expression.When(
                                            new Expression.IsNull(
                                                    fields.getFirst().value()),
                                            Coercions.createNull(SqlType.OID))),
                                    new Expression.Constant(SqlType.OID, systemOid))));
        }
    }

    static Namespace of(Relation relation) {
        return new Namespace(List.of(relation), relation.fields());
    }

    static Namespace of(String relationName, List<Field> fields) {
        return of(new Relation(relationName, null, fields, List.of()));
    }

    /** Returns these relations with their columns reachable only by qualified names. */
    Namespace hideFields() {
        return new Namespace(relations, List.of());
    }

    boolean hasRelation(String name) {
        return relations.stream().anyMatch(relation -> relation.name().equals(name));
    }

    /** An absent name differs from no other. */
    static boolean areDifferent(@Nullable String first, @Nullable String second) {
        return first != null && second != null && !first.equals(second);
    }

    Namespace concatenate(Namespace other) {
        for (Relation relation : relations) {
            for (Relation otherRelation : other.relations) {
                boolean inDifferentSchemas = areDifferent(relation.schemaName(), otherRelation.schemaName())
                        || areDifferent(relation.databaseName(), otherRelation.databaseName());
                if (relation.name().equals(otherRelation.name()) && !inDifferentSchemas) {
                    throw new WharfException(
                            SqlState.DUPLICATE_ALIAS,
                            "table name \"" + relation.name() + "\" specified more than once");
                }
            }
        }
        return new Namespace(
                Stream.concat(relations.stream(), other.relations.stream()).toList(),
                Stream.concat(fields.stream(), other.fields.stream()).toList());
    }
}
