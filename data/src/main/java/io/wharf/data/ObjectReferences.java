package io.wharf.data;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stored text names a {@link UserObject} as {@code "wharf#<id>"."<name>"}, so that it keeps its meaning after a rename and under any search path. */
public final class ObjectReferences {
    private static final String ID_PREFIX = "wharf#";
    private static final Pattern REFERENCE =
            Pattern.compile("\"" + ID_PREFIX + "(\\d{1,19})\"\\.\"(?:[^\"]|\"\"){1,63}\"");

    private ObjectReferences() {}

    public static String formatReference(long id, String name) {
        return "\"" + ID_PREFIX + id + "\".\"" + name.replace("\"", "\"\"") + "\"";
    }

    /** Returns the value of a {@code regtype} literal for the type {@code id}, or for its array. */
    public static String formatTypeLiteral(long id, boolean isArray) {
        return formatReference(id, "type") + (isArray ? "[]" : "");
    }

    /** Returns {@code sql} without the references in its {@code regtype} literals, which use no value of their types. */
    public static String removeTypeLiterals(String sql) {
        return sql.replace("'\"" + ID_PREFIX, "'");
    }

    /** The inverse of {@link #findId}. */
    public static List<String> listNameParts(TypeDefinition type) {
        return List.of(ID_PREFIX + type.id(), type.name());
    }

    /** Returns null if {@code nameParts} is an ordinary name. */
    public static @Nullable Long findId(List<String> nameParts) {
        return nameParts.size() == 2 && nameParts.getFirst().startsWith(ID_PREFIX)
                ? Longs.tryParse(nameParts.getFirst().substring(ID_PREFIX.length()))
                : null;
    }

    /** Replaces each reference to an object of {@code catalog} by the result of {@code formatName}. */
    public static String replaceReferences(String sql, SchemaCatalog catalog, Function<UserObject, String> formatName) {
        return !sql.contains(ID_PREFIX)
                ? sql
                : REFERENCE
                        .matcher(sql)
                        .replaceAll(match -> Matcher.quoteReplacement(
                                catalog.findRelation(parseId(match)).orElse(null) instanceof UserObject object
                                        ? sql.startsWith("'", match.start() - 1)
                                                ? formatName.apply(object).replace("'", "''")
                                                : formatName.apply(object)
                                        : match.group()));
    }

    public static Stream<Long> streamIds(String sql) {
        return sql.contains(ID_PREFIX)
                ? REFERENCE.matcher(sql).results().map(ObjectReferences::parseId)
                : Stream.empty();
    }

    private static long parseId(MatchResult match) {
        return Long.parseUnsignedLong(match.group(1));
    }

    /** Returns the ids of the types and functions that {@code relation} uses. */
    public static List<Long> listIds(RelationDefinition relation) {
        return Stream.concat(
                        streamColumns(relation)
                                .flatMap(column -> Stream.of(
                                        column.domainId(), column.type().getEnumId())),
                        streamTexts(relation).flatMap(ObjectReferences::streamIds))
                .filter(id -> id != 0)
                .distinct()
                .toList();
    }

    /** Returns the SQL texts, stored values and labels of {@code relation}. */
    public static Stream<String> streamTexts(RelationDefinition relation) {
        Stream<String> texts = switch (relation.describeAsView()) {
            case SequenceDefinition _ -> Stream.empty();
            case ViewDefinition view -> Stream.of(view.querySql());
            case FunctionDefinition function -> Stream.of(function.getDependentSql());
            case TypeDefinition type ->
                Stream.concat(type.labels().stream(), type.checks().stream().map(CheckConstraint::sql));
            case TableDefinition table ->
                Stream.concat(
                        table.checks().stream().map(CheckConstraint::sql),
                        table.indexes().stream().map(IndexDefinition::toString));
        };
        return Stream.concat(
                texts,
                streamColumns(relation)
                        .flatMap(column -> Stream.concat(
                                Stream.ofNullable(column.defaultSql()), Stream.ofNullable(column.missingValueText()))));
    }

    public static Stream<String> streamPolicyTexts(SchemaCatalog catalog, RelationDefinition table) {
        return catalog.getRowSecurity(table.id()).policies().stream().flatMap(RowPolicy::streamTexts);
    }

    public static Stream<ColumnDefinition> streamColumns(RelationDefinition relation) {
        return relation instanceof FunctionDefinition function
                ? Stream.concat(function.parameters().stream(), function.results().stream())
                : relation.columns().stream();
    }

    /** Returns the name of {@code type} for a stored text. */
    public static String formatType(SqlType type) {
        TypeName name = type.findScalarName();
        return name != null
                ? formatReference(name.id(), name.parts().getLast()) + (type.elementType() == null ? "" : "[]")
                : type.toString();
    }
}
