package io.wharf.table.encoding;

import io.wharf.data.IndexDefinition;
import io.wharf.data.ProjectionDefinition;
import io.wharf.table.proto.RelationRecord;
import java.util.List;
import java.util.Optional;

/** Converts the definitions of indexes to and from their stored form. */
final class IndexEncoding {
    private IndexEncoding() {}

    static void encodeIndex(IndexDefinition index, RelationRecord.Index.Builder builder) {
        builder.setName(index.name())
                .setMethod(index.method())
                .addAllIncludedColumnIds(index.includedColumnIds())
                .addAllColumnIds(index.columnIds());
        Optional.ofNullable(index.predicateSql()).ifPresent(builder::setPredicateSql);
        if (index.isUnique()) {
            builder.setKind(index.kind().name()).setNullsNotDistinct(index.nullsNotDistinct());
        }
        index.keys().forEach(key -> builder.addKeys(encodeKey(key)));
        if (index.projection() != null) {
            encodeProjection(index.projection(), builder.getProjectionBuilder());
        }
    }

    private static RelationRecord.IndexKey encodeKey(IndexDefinition.Key key) {
        RelationRecord.IndexKey.Builder builder = RelationRecord.IndexKey.newBuilder()
                .setColumnId(key.columnId())
                .setOperatorClass(key.operatorClass())
                .setDescending(key.descending())
                .setNullsFirst(key.nullsFirst());
        Optional.ofNullable(key.expressionSql()).ifPresent(builder::setExpressionSql);
        return builder.build();
    }

    private static void encodeProjection(ProjectionDefinition projection, RelationRecord.Projection.Builder builder) {
        builder.setExpressionHash(projection.expressionHash());
        for (List<IndexDefinition.Key> grouping : projection.groupings()) {
            builder.addGroupingsBuilder()
                    .addAllValues(
                            grouping.stream().map(IndexEncoding::encodeKey).toList());
        }
        for (ProjectionDefinition.Measure measure : projection.measures()) {
            RelationRecord.Projection.Measure.Builder measureBuilder = builder.addMeasuresBuilder()
                    .setFunction(measure.function())
                    .setSumsIntervals(measure.sumsIntervals());
            Optional.ofNullable(measure.argument())
                    .map(IndexEncoding::encodeKey)
                    .ifPresent(measureBuilder::setArgument);
            Optional.ofNullable(measure.filterSql()).ifPresent(measureBuilder::setFilterSql);
        }
    }

    static IndexDefinition decodeIndex(RelationRecord.Index index) {
        return new IndexDefinition(
                index.getName(),
                index.getMethod(),
                decodeKeys(index.getKeysList()),
                List.copyOf(index.getIncludedColumnIdsList()),
                index.hasPredicateSql() ? index.getPredicateSql() : null,
                List.copyOf(index.getColumnIdsList()),
                index.hasKind() ? IndexDefinition.Kind.valueOf(index.getKind()) : IndexDefinition.Kind.PLAIN,
                index.getNullsNotDistinct(),
                index.hasProjection() ? decodeProjection(index.getProjection()) : null);
    }

    private static List<IndexDefinition.Key> decodeKeys(List<RelationRecord.IndexKey> keys) {
        return keys.stream().map(IndexEncoding::decodeKey).toList();
    }

    private static IndexDefinition.Key decodeKey(RelationRecord.IndexKey key) {
        return new IndexDefinition.Key(
                key.getColumnId(),
                key.hasExpressionSql() ? key.getExpressionSql() : null,
                key.getOperatorClass(),
                key.getDescending(),
                key.getNullsFirst());
    }

    private static ProjectionDefinition decodeProjection(RelationRecord.Projection projection) {
        return new ProjectionDefinition(
                projection.getGroupingsList().stream()
                        .map(grouping -> decodeKeys(grouping.getValuesList()))
                        .toList(),
                projection.getMeasuresList().stream()
                        .map(measure -> new ProjectionDefinition.Measure(
                                measure.getFunction(),
                                measure.hasArgument() ? decodeKey(measure.getArgument()) : null,
                                measure.hasFilterSql() ? measure.getFilterSql() : null,
                                measure.getSumsIntervals()))
                        .toList(),
                projection.getExpressionHash());
    }
}
