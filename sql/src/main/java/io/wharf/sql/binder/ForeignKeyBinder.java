package io.wharf.sql.binder;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.Casts;
import io.wharf.data.ForeignKey;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableReference;
import io.wharf.data.TypeKind;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.system.ObjectNames;
import io.wharf.sql.system.SystemCatalog;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Adds and alters the foreign keys of the table that {@code builder} edits. */
record ForeignKeyBinder(BindContext context, TableBuilder builder) {
    /** The unique keys of the same statement must have been added before. */
    void addKey(SchemaSyntax.ForeignKeyElement element) {
        TableDefinition child = builder.build();
        TableDefinition parent = resolveParent(element.parentName(), child);
        List<Integer> columnIds = resolveColumns(child, element.columnNames());
        List<Integer> resetColumnIds = resolveColumns(child, element.resetColumnNames());
        if (!columnIds.containsAll(resetColumnIds)) {
            throw new WharfException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "a column referenced in ON DELETE SET action must be part of foreign key");
        }
        List<String> usedNames = builder.listConstraintNames();
        String name = Objects.requireNonNullElseGet(
                element.name(),
                () -> ObjectNames.generateName(
                        child.name(),
                        String.join("_", Lists.transform(element.columnNames(), Identifier::name)),
                        "fkey",
                        usedNames::contains));
        if (usedNames.contains(name)) {
            throw new WharfException(
                    SqlState.DUPLICATE_OBJECT,
                    "constraint \"%s\" for relation \"%s\" already exists".formatted(name, child.name()));
        }
        ForeignKey.State state = Objects.requireNonNullElse(element.attributes().state(), ForeignKey.State.VALID);
        boolean isNewTable =
                context.getEnvironment().catalog().findRelation(child.id()).isEmpty();
        ForeignKey key = new ForeignKey(
                name,
                columnIds,
                parent.id(),
                resolveParentKey(parent, element),
                element.matchesFull(),
                element.onDelete(),
                element.onUpdate(),
                resetColumnIds,
                Objects.requireNonNullElse(element.attributes().deferral(), ForeignKey.Deferral.NOT_DEFERRABLE),
                isNewTable && state == ForeignKey.State.NOT_VALID ? ForeignKey.State.VALID : state);
        builder.getForeignKeys().add(key);
    }

    private TableDefinition resolveParent(QualifiedName name, TableDefinition child) {
        String schemaName = context.getRelations().findSchemaName(name);
        List<String> schemaNames = schemaName == null ? context.getEnvironment().searchPath() : List.of(schemaName);
        if (name.getLastPart().equals(child.name())
                && schemaNames.contains(child.schemaName())
                && context.getRelations()
                        .findRelation(name)
                        .filter(other ->
                                schemaNames.indexOf(other.schemaName()) < schemaNames.indexOf(child.schemaName()))
                        .isEmpty()) {
            return child;
        }
        RelationDefinition parent = context.getRelations().resolveRelation(name);
        DropBinder.checkKind(parent, SchemaSyntax.ObjectKind.TABLE);
        if (((TableDefinition) parent).isPartition()) {
            throw WharfException.createUnsupported("a foreign key to a partition");
        }
        if (SystemCatalog.isTemporarySchema(parent.schemaName())
                != SystemCatalog.isTemporarySchema(child.schemaName())) {
            throw new WharfException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "a foreign key cannot connect a temporary table and a permanent table");
        }
        return (TableDefinition) parent;
    }

    private static List<Integer> resolveParentKey(TableDefinition parent, SchemaSyntax.ForeignKeyElement element) {
        if (element.parentColumnNames().isEmpty() && parent.primaryKey().isEmpty()) {
            throw new WharfException(
                    SqlState.UNDEFINED_OBJECT,
                    "there is no primary key for referenced table \"%s\"".formatted(parent.name()));
        }
        List<Integer> columnIds = element.parentColumnNames().isEmpty()
                ? parent.describePrimaryKey().columnIds()
                : resolveColumns(parent, element.parentColumnNames());
        if (Set.copyOf(columnIds).size() < columnIds.size()
                || parent.findUniqueKey(columnIds).isEmpty()) {
            throw new WharfException(
                    SqlState.INVALID_FOREIGN_KEY,
                    "there is no unique constraint matching given keys for referenced table \"%s\""
                            .formatted(parent.name()));
        } else if (columnIds.size() != element.columnNames().size()) {
            throw new WharfException(
                    SqlState.INVALID_FOREIGN_KEY,
                    "number of referencing and referenced columns for foreign key disagree");
        }
        return columnIds;
    }

    private static List<Integer> resolveColumns(TableDefinition table, List<Identifier> names) {
        return names.stream()
                .map(name -> table.columns().stream()
                        .filter(column -> column.name().equals(name.name()))
                        .findFirst()
                        .orElseThrow(() -> new WharfException(
                                SqlState.UNDEFINED_COLUMN,
                                "column \"%s\" referenced in foreign key constraint does not exist"
                                        .formatted(name.name())))
                        .id())
                .toList();
    }

    /** Throws unless each value of a child column equals at most one value of its parent column, in every session. */
    static void checkTypes(TableReference reference) {
        Streams.forEachPair(
                reference.getChildColumns().stream(), reference.getParentColumns().stream(), (column, parentColumn) -> {
                    SqlType type = column.type();
                    SqlType parentType = parentColumn.type();
                    if ((Comparisons.isDirectlyComparable(type, parentType)
                                    && Comparisons.isDirectlyComparable(parentType, type))
                            || (Comparisons.isDirectlyComparable(type, SqlType.BIGINT)
                                    && parentType.kind() == TypeKind.NUMERIC)) {
                        return;
                    }
                    throw Casts.findCastContext(type, parentType).orElse(CastContext.EXPLICIT) == CastContext.IMPLICIT
                            ? WharfException.createUnsupported(
                                    "a foreign key from type %s to type %s".formatted(type, parentType))
                            : new WharfException(
                                            SqlState.DATATYPE_MISMATCH,
                                            "foreign key constraint \"%s\" cannot be implemented"
                                                    .formatted(reference.key().name()))
                                    .withDetail("Key columns \"%s\" and \"%s\" are of incompatible types: %s and %s."
                                            .formatted(column.name(), parentColumn.name(), type, parentType));
                });
    }

    void alterKey(SchemaSyntax.AlterConstraint alteration) {
        ForeignKey key = getKey(alteration.constraintName());
        ForeignKey.State state = alteration.attributes().state();
        Collections.replaceAll(
                builder.getForeignKeys(),
                key,
                key.withAttributes(
                        Objects.requireNonNullElse(alteration.attributes().deferral(), key.deferral()),
                        state == null || (state == ForeignKey.State.VALID && key.isEnforced()) ? key.state() : state));
    }

    void validateConstraint(String name) {
        if (builder.build().checks().stream().anyMatch(check -> check.name().equals(name))) {
            return;
        }
        ForeignKey key = getKey(name);
        if (!key.isEnforced()) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cannot validate NOT ENFORCED constraint");
        }
        Collections.replaceAll(
                builder.getForeignKeys(), key, key.withAttributes(key.deferral(), ForeignKey.State.VALID));
    }

    private ForeignKey getKey(String name) {
        String subject = "constraint \"%s\" of relation \"%s\""
                .formatted(name, builder.build().name());
        return builder.getForeignKeys().stream()
                .filter(key -> key.name().equals(name))
                .findFirst()
                .orElseThrow(() -> builder.listConstraintNames().contains(name)
                        ? new WharfException(SqlState.WRONG_OBJECT_TYPE, subject + " is not a foreign key constraint")
                        : new WharfException(SqlState.UNDEFINED_OBJECT, subject + " does not exist"));
    }
}
