package io.wharf.engine.session;

import io.wharf.common.FormatFeature;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Finds the stored formats that a schema change needs. */
final class SchemaFeatures {
    private SchemaFeatures() {}

    static Set<FormatFeature> listRequiredFeatures(List<SchemaChange> changes) {
        Set<FormatFeature> features = EnumSet.noneOf(FormatFeature.class);
        for (SchemaChange change : changes) {
            switch (change) {
                case SchemaChange.CreateRelation(RelationDefinition relation) -> addFeatures(relation, features);
                case SchemaChange.AlterRelation(RelationDefinition relation) -> addFeatures(relation, features);
                default -> {}
            }
        }
        return features;
    }

    private static void addFeatures(RelationDefinition relation, Set<FormatFeature> features) {
        if (relation.isStream()) {
            features.add(FormatFeature.STREAMS);
        }
        if (relation instanceof TableDefinition table
                && table.indexes().stream().anyMatch(index -> index.projection() != null)) {
            features.add(FormatFeature.PROJECTIONS);
        }
        if (relation instanceof TableDefinition table && table.findSchedule() != null) {
            features.add(FormatFeature.INCREMENTAL_VIEWS);
        }
        if (relation instanceof TableDefinition table && table.retention() != null) {
            features.add(FormatFeature.ROW_RETENTION);
        }
    }
}
