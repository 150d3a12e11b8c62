package io.wharf.engine.session;

import io.wharf.common.FormatFeature;
import io.wharf.data.AccessList;
import io.wharf.data.InternalChars;
import io.wharf.data.LargeNumerics;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.UserObject;
import io.wharf.data.ViewDefinition;
import io.wharf.table.encoding.SequenceEncoding;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Finds the stored formats that a schema change needs. */
final class SchemaFeatures {
    private SchemaFeatures() {}

    static Set<FormatFeature> listRequiredFeatures(List<SchemaChange> changes) {
        Set<FormatFeature> features = EnumSet.noneOf(FormatFeature.class);
        for (SchemaChange change : changes) {
            if (SequenceEncoding.usesSequences(change)) {
                features.add(FormatFeature.SEQUENCES);
            }
            switch (change) {
                case SchemaChange.SetComment _ -> features.add(FormatFeature.OBJECT_COMMENTS);
                case SchemaChange.CreateRelation(RelationDefinition relation) -> addFeatures(relation, features);
                case SchemaChange.AlterRelation(RelationDefinition relation) -> addFeatures(relation, features);
                case SchemaChange.ReplaceAccessList(var _, var _, AccessList list)
                when list != null && list.hasRowOrColumnRules() -> features.add(FormatFeature.ROW_SECURITY);
                default -> {}
            }
        }
        return features;
    }

    private static void addFeatures(RelationDefinition relation, Set<FormatFeature> features) {
        if (relation instanceof TableDefinition table && !table.foreignKeys().isEmpty()) {
            features.add(FormatFeature.FOREIGN_KEYS);
        }
        if (relation instanceof TableDefinition table
                && table.indexes().stream().anyMatch(index -> index.projection() != null)) {
            features.add(FormatFeature.PROJECTIONS);
        }
        if (ObjectReferences.streamColumns(relation)
                .anyMatch(column -> Objects.requireNonNullElse(column.type().elementType(), column.type())
                        .kind()
                        .isEncoded())) {
            features.add(FormatFeature.ENCODED_TYPES);
        }
        if (relation instanceof UserObject
                || (relation instanceof TableDefinition table && table.variant() != null)
                || relation.columns().stream().anyMatch(column -> column.generation() != null)) {
            features.add(FormatFeature.USER_OBJECTS);
        }
        if (relation instanceof ViewDefinition view && !view.options().isEmpty()) {
            features.add(FormatFeature.ROW_SECURITY);
        }
        if (relation.columns().stream()
                .anyMatch(column -> InternalChars.isBaseTypeOf(column.type())
                        && InternalChars.containsHighByte(column.parseMissingValue()))) {
            features.add(FormatFeature.NON_ASCII_INTERNAL_CHARS);
        }
        if (relation.columns().stream()
                .anyMatch(column -> SqlType.NUMERIC.equals(
                                Objects.requireNonNullElse(column.type().elementType(), column.type()))
                        && LargeNumerics.containsLarge(column.parseMissingValue()))) {
            features.add(FormatFeature.LARGE_NUMERICS);
        }
    }
}
