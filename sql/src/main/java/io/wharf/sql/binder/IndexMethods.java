package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ProjectionDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.system.SystemCatalog;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;

/** Checks the access method and the operator classes of a new index. */
final class IndexMethods {
    private static final Set<String> BUILT_METHODS = Set.of("btree", "hash", ProjectionDefinition.METHOD);
    private static final Set<TypeKind> TEXT_KINDS = EnumSet.of(TypeKind.TEXT, TypeKind.VARCHAR);

    private IndexMethods() {}

    static void checkMethod(String method, boolean isUnique) {
        if (!SystemCatalog.INDEX_METHOD_OIDS.containsKey(method)) {
            throw new WharfException(SqlState.UNDEFINED_OBJECT, "access method \"" + method + "\" does not exist");
        } else if (isUnique && !method.equals("btree")) {
            throw new WharfException(
                    SqlState.FEATURE_NOT_SUPPORTED, "access method \"" + method + "\" does not support unique indexes");
        } else if (!BUILT_METHODS.contains(method)) {
            throw WharfException.createUnsupported("access method \"" + method + "\"")
                    .withHint(
                            "Use btree, hash or projection, or omit the index: queries return the same rows without it.");
        }
    }

    /** Every accepted operator class has the order in which values of {@code keyType} are stored. {@code name} may be empty. */
    static void checkOperatorClass(String name, String method, SqlType keyType) {
        if (name.isEmpty() || listOperatorClasses(keyType).anyMatch(name::equals)) {
            return;
        }
        if (name.equals("enum_ops")
                || Stream.of(TypeKind.values())
                        .flatMap(kind -> listOperatorClasses(SqlType.of(kind)))
                        .anyMatch(name::equals)) {
            throw new WharfException(
                    SqlState.DATATYPE_MISMATCH,
                    "operator class \"" + name + "\" does not accept data type " + keyType.removeModifiers());
        }
        throw new WharfException(
                SqlState.UNDEFINED_OBJECT,
                "operator class \"" + name + "\" does not exist for access method \"" + method + "\"");
    }

    private static Stream<String> listOperatorClasses(SqlType type) {
        if (type.kind() == TypeKind.ARRAY) {
            return Stream.of("array_ops");
        } else if (type.getEnumId() != 0) {
            return Stream.of("enum_ops");
        } else if (TEXT_KINDS.contains(type.kind())) {
            return Stream.of("text", "varchar", "bpchar")
                    .flatMap(name -> Stream.of(name + "_ops", name + "_pattern_ops"));
        } else if (type.kind() == TypeKind.CHAR) {
            return Stream.of("bpchar_ops", "bpchar_pattern_ops");
        } else if (type.kind().isNetworkAddress()) {
            return Stream.of("inet_ops", "cidr_ops");
        }
        return Stream.of(
                type.kind().findBoundKind() != null ? "range_ops" : type.kind().getCatalogName() + "_ops");
    }
}
