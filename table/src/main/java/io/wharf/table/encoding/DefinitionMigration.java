package io.wharf.table.encoding;

import io.wharf.table.proto.ColumnRecord;
import io.wharf.table.proto.RelationRecord;
import io.wharf.table.proto.SchemaChangeRecord;
import java.util.regex.Pattern;

/** Rewrites the SQL text in the definitions of earlier format versions, where today's binder would give it another meaning. */
public final class DefinitionMigration {
    /** Up to this version of commits and checkpoints, {@code N'a '} was an untyped literal, and so kept its trailing spaces. */
    private static final int LAST_UNTYPED_NATIONAL_VERSION = 1;

    /** The tokens that can contain {@code N'}. */
    private static final Pattern TOKEN = Pattern.compile(
            "[nN](?<literal>'[^']*+')|[eE]'(?:[^'\\\\]++|\\\\.|'')*+'|'[^']*+'|\"[^\"]*+\"|--[^\\n]*+|/\\*.*?\\*/"
                    + "|(?<tag>\\$[\\w\\P{ASCII}]*+\\$).*?\\k<tag>|[\\w\\P{ASCII}][\\w$\\P{ASCII}]*+",
            Pattern.DOTALL);

    private DefinitionMigration() {}

    public static SchemaChangeRecord migrateChange(SchemaChangeRecord change, int formatVersion) {
        return switch (change.getChangeCase()) {
            case CREATE_RELATION ->
                change.toBuilder()
                        .setCreateRelation(migrateRelation(change.getCreateRelation(), formatVersion))
                        .build();
            case ALTER_RELATION ->
                change.toBuilder()
                        .setAlterRelation(migrateRelation(change.getAlterRelation(), formatVersion))
                        .build();
            default -> change;
        };
    }

    public static RelationRecord migrateRelation(RelationRecord relation, int formatVersion) {
        if (formatVersion > LAST_UNTYPED_NATIONAL_VERSION) {
            return relation;
        }
        RelationRecord.Builder migrated = relation.toBuilder();
        for (ColumnRecord.Builder column : migrated.getColumnsBuilderList()) {
            if (column.hasDefaultSql()) {
                column.setDefaultSql(removeNationalPrefixes(column.getDefaultSql()));
            }
        }
        if (migrated.hasView()) {
            migrated.getViewBuilder()
                    .setQuerySql(removeNationalPrefixes(relation.getView().getQuerySql()));
        } else {
            migrated.getTableBuilder()
                    .getChecksBuilderList()
                    .forEach(check -> check.setSql(removeNationalPrefixes(check.getSql())));
        }
        return migrated.build();
    }

    private static String removeNationalPrefixes(String sql) {
        return TOKEN.matcher(sql).replaceAll(token -> token.group("literal") == null ? "$0" : "${literal}");
    }
}
