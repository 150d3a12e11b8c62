package io.wharf.data;

import io.wharf.data.format.TextFormat;
import java.time.ZoneOffset;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table column.
 *
 * @param id identifies the column in data files; it survives a rename and is never reused among the committed versions of the table
 * @param defaultSql the text of the DEFAULT expression, or null if there is none
 * @param missingValueText the value, in text format, of rows written before the column was added; null for NULL
 * @param hasAsciiCollation whether the collation is "C" or "POSIX", in which only ASCII characters are letters
 * @param notNullName the name of the NOT NULL constraint; null if there is none, or if it has the default name
 * @param domainId the domain whose base type is {@code type}, or 0
 * @param generation present for a generated column, whose expression is {@code defaultSql}
 */
public record ColumnDefinition(
        int id,
        String name,
        SqlType type,
        boolean notNull,
        @Nullable String defaultSql,
        @Nullable String missingValueText,
        boolean hasAsciiCollation,
        @Nullable String notNullName,
        long domainId,
        @Nullable Generation generation) {
    /** Both kinds are computed when a row is written. The names are stored. */
    public enum Generation {
        STORED,
        VIRTUAL
    }

    public ColumnDefinition(
            int id,
            String name,
            SqlType type,
            boolean notNull,
            @Nullable String defaultSql,
            @Nullable String missingValueText,
            boolean hasAsciiCollation,
            @Nullable String notNullName) {
        this(id, name, type, notNull, defaultSql, missingValueText, hasAsciiCollation, notNullName, 0, null);
    }

    public ColumnDefinition(
            int id,
            String name,
            SqlType type,
            boolean notNull,
            @Nullable String defaultSql,
            @Nullable String missingValueText) {
        this(id, name, type, notNull, defaultSql, missingValueText, false, null);
    }

    public ColumnDefinition(int id, String name, SqlType type, boolean notNull) {
        this(id, name, type, notNull, null, null);
    }

    public ColumnDefinition withName(String newName) {
        return new ColumnDefinition(
                id,
                newName,
                type,
                notNull,
                defaultSql,
                missingValueText,
                hasAsciiCollation,
                notNullName,
                domainId,
                generation);
    }

    public ColumnDefinition withNotNull(boolean newNotNull) {
        return new ColumnDefinition(
                id,
                name,
                type,
                newNotNull,
                defaultSql,
                missingValueText,
                hasAsciiCollation,
                newNotNull ? notNullName : null,
                domainId,
                generation);
    }

    public ColumnDefinition withNotNullName(@Nullable String newName) {
        return new ColumnDefinition(
                id,
                name,
                type,
                notNull,
                defaultSql,
                missingValueText,
                hasAsciiCollation,
                newName,
                domainId,
                generation);
    }

    /** Returns whether the definition keeps, for the rows from before the column was added, a value that is no longer its default. */
    public boolean hasFormerDefault() {
        return missingValueText != null && (defaultSql == null || !defaultSql.contains(missingValueText));
    }

    /** Returns the name of the NOT NULL constraint, given that this is a column of {@code tableName}. */
    public String getNotNullName(String tableName) {
        return notNullName == null ? tableName + "_" + name + "_not_null" : notNullName;
    }

    public ColumnDefinition withType(SqlType newType, long newDomainId) {
        return new ColumnDefinition(
                id,
                name,
                newType,
                notNull,
                defaultSql,
                missingValueText,
                hasAsciiCollation,
                notNullName,
                newDomainId,
                generation);
    }

    public ColumnDefinition withGeneration(@Nullable Generation newGeneration) {
        return new ColumnDefinition(
                id,
                name,
                type,
                notNull,
                defaultSql,
                missingValueText,
                hasAsciiCollation,
                notNullName,
                domainId,
                newGeneration);
    }

    /** Returns the OID of the declared type, which may be a domain. */
    public int getTypeOid() {
        return domainId == 0 ? type.getClientOid() : UserObject.computeOid(domainId);
    }

    public ColumnDefinition withDefaultSql(@Nullable String newDefaultSql) {
        return new ColumnDefinition(
                id,
                name,
                type,
                notNull,
                newDefaultSql,
                missingValueText,
                hasAsciiCollation,
                notNullName,
                domainId,
                generation);
    }

    public ColumnDefinition withMissingValueText(@Nullable String newMissingValueText) {
        return new ColumnDefinition(
                id,
                name,
                type,
                notNull,
                defaultSql,
                newMissingValueText,
                hasAsciiCollation,
                notNullName,
                domainId,
                generation);
    }

    /**
     * Returns whether this column and {@code other} read the same values from any one segment. Equal ids do not imply it:
     * a column's type can change, and transactions that do not both commit can assign one id to different columns.
     */
    @SuppressWarnings("ReferenceEquality") // Scans call this for each file, nearly always with one instance.
    public boolean hasSameValues(ColumnDefinition other) {
        return this == other
                || (id == other.id
                        && type.equals(other.type)
                        && Objects.equals(missingValueText, other.missingValueText));
    }

    /** Returns the boxed value of rows written before the column was added. */
    public @Nullable Object parseMissingValue() {
        return missingValueText == null ? null : TextFormat.parseValue(missingValueText, type, ZoneOffset.UTC);
    }
}
