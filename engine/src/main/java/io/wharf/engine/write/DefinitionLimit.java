package io.wharf.engine.write;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessList;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Bounds the text in a database's definitions, which the nodes of every group keep on their heaps. */
final class DefinitionLimit {
    private static final long MAX_TOTAL_LENGTH = 32 << 20;

    /** A shorter definition is never refused, so ordinary DDL neither fails nor visits every relation. */
    private static final long MAX_UNCHECKED_LENGTH = 16 << 10;

    private DefinitionLimit() {}

    /** Throws 54000 if {@code changes}, which have turned {@code before} into {@code after}, add long text above the limit. */
    static void checkChanges(List<SchemaChange> changes, SchemaCatalog before, SchemaCatalog after) {
        if (changes.stream().anyMatch(change -> addsLongText(change, before))
                && after.getRelations().stream()
                                        .mapToLong(DefinitionLimit::measureText)
                                        .sum()
                                + after.getAccessLists().values().stream()
                                        .mapToLong(DefinitionLimit::measurePolicies)
                                        .sum()
                        > MAX_TOTAL_LENGTH) {
            throw new WharfException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "the views, defaults, checks, policies, indexes and comments of the database would exceed %d characters"
                                    .formatted(MAX_TOTAL_LENGTH))
                    .withHint("Store long constants in a table, or drop unused views.");
        }
    }

    private static boolean addsLongText(SchemaChange change, SchemaCatalog before) {
        return switch (change) {
            case SchemaChange.CreateRelation(RelationDefinition relation) ->
                measureText(relation) > MAX_UNCHECKED_LENGTH;
            case SchemaChange.AlterRelation(RelationDefinition relation) ->
                measureText(relation)
                        > Math.max(
                                MAX_UNCHECKED_LENGTH,
                                before.findRelation(relation.id())
                                        .map(DefinitionLimit::measureText)
                                        .orElse(0L));
            case SchemaChange.ReplaceAccessList replace ->
                measurePolicies(replace.replacement())
                        > Math.max(MAX_UNCHECKED_LENGTH, measurePolicies(replace.expected()));
            default -> false;
        };
    }

    private static long measurePolicies(@Nullable AccessList list) {
        return list == null
                ? 0
                : list.getRowSecurity().policies().stream()
                        .flatMap(policy ->
                                Stream.concat(Stream.ofNullable(policy.using()), Stream.ofNullable(policy.check())))
                        .mapToLong(condition -> condition.sql().length())
                        .sum();
    }

    private static long measureText(RelationDefinition relation) {
        return Stream.concat(ObjectReferences.streamTexts(relation), relation.comments().values().stream())
                .mapToLong(String::length)
                .sum();
    }
}
