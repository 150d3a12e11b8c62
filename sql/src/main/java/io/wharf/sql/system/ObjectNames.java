package io.wharf.sql.system;

import com.google.common.base.Utf8;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import java.util.Optional;
import java.util.function.Predicate;

/** The namespace that the tables, views and indexes of a schema share, and the names that PostgreSQL generates in it. */
public final class ObjectNames {
    private static final int MAX_NAME_BYTES = 63;

    private ObjectNames() {}

    /** Returns whether {@code relation} or one of its indexes is named {@code name}. */
    public static boolean usesName(RelationDefinition relation, String name) {
        return relation.name().equals(name)
                || (relation instanceof TableDefinition table
                        && table.listIndexNames().contains(name));
    }

    /** Returns the relation in {@code schemaName} that {@linkplain #usesName uses} {@code name}. */
    public static Optional<RelationDefinition> findOwner(SchemaCatalog catalog, String schemaName, String name) {
        return catalog.findRelation(schemaName, name)
                .or(() -> catalog.getRelations().stream()
                        .filter(relation -> relation.schemaName().equals(schemaName) && usesName(relation, name))
                        .findFirst());
    }

    /** Returns whether {@code name} is in use in the schema of {@code table}, which replaces its version in {@code catalog}. */
    public static boolean isUsed(SchemaCatalog catalog, TableDefinition table, String name) {
        return usesName(table, name)
                || findOwner(catalog, table.schemaName(), name)
                        .filter(owner -> owner.id() != table.id())
                        .isPresent();
    }

    /** Joins the parts with underscores, shortens them to fit an identifier, and adds a number if the name is in use. */
    public static String generateName(String tableName, String columnPart, String label, Predicate<String> isUsed) {
        for (int number = 0; ; number++) {
            String name = joinParts(tableName, columnPart, number == 0 ? label : label + number);
            if (!isUsed.test(name)) {
                return name;
            }
        }
    }

    private static String joinParts(String tableName, String columnPart, String label) {
        String first = tableName;
        String second = columnPart;
        while (true) {
            String name = first + (second.isEmpty() ? "" : "_" + second) + "_" + label;
            if (Utf8.encodedLength(name) <= MAX_NAME_BYTES) {
                return name;
            } else if (Utf8.encodedLength(first) > Utf8.encodedLength(second)) {
                first = removeLastCharacter(first);
            } else {
                second = removeLastCharacter(second);
            }
        }
    }

    private static String removeLastCharacter(String text) {
        return text.substring(0, text.offsetByCodePoints(text.length(), -1));
    }
}
