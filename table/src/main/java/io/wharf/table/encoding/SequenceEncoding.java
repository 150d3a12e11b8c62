package io.wharf.table.encoding;

import io.wharf.data.AccessKey;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.table.proto.RelationRecord;
import java.util.Map;
import java.util.regex.Pattern;

/** The stored form of sequences, and the test for the definitions that need {@link io.wharf.common.FormatFeature#SEQUENCES}. */
public final class SequenceEncoding {
    private static final Pattern SEQUENCE_CALL =
            Pattern.compile("\\b(next|curr|last|set)val\\s*\\(", Pattern.CASE_INSENSITIVE);

    private SequenceEncoding() {}

    public static boolean usesSequences(SchemaChange change) {
        return switch (change) {
            case SchemaChange.CreateRelation create -> usesSequences(create.definition());
            case SchemaChange.AlterRelation alter -> usesSequences(alter.definition());
            case SchemaChange.ReplaceAccessList replace -> usesSequences(replace.key());
            default -> false;
        };
    }

    public static boolean usesSequences(SchemaCatalog catalog) {
        return catalog.getRelations().stream().anyMatch(SequenceEncoding::usesSequences)
                || catalog.getAccessLists().keySet().stream().anyMatch(SequenceEncoding::usesSequences);
    }

    private static boolean usesSequences(RelationDefinition relation) {
        return relation instanceof SequenceDefinition
                || (relation instanceof TableDefinition table
                        && table.identities().stream().anyMatch(identity -> identity.sequenceName() != null))
                || relation.columns().stream()
                        .anyMatch(column -> column.defaultSql() != null
                                && SEQUENCE_CALL.matcher(column.defaultSql()).find());
    }

    private static boolean usesSequences(AccessKey key) {
        return key instanceof AccessKey.ColumnSequence
                || (key instanceof AccessKey.DefaultPrivileges defaults && defaults.forSequences());
    }

    static void encodeSequence(SequenceDefinition sequence, RelationRecord.Sequence.Builder builder) {
        SequenceDefinition.Options options = sequence.options();
        builder.setType(DefinitionEncoding.encodeType(options.type()))
                .setCounterId(options.counterId())
                .setStart(options.start())
                .setRestart(options.restart())
                .setIncrement(options.increment())
                .setMinValue(options.minValue())
                .setMaxValue(options.maxValue());
        if (sequence.owningColumn() instanceof SequenceDefinition.OwningColumn(long tableId, int columnId)) {
            builder.setOwningTableId(tableId).setOwningColumnId(columnId);
        }
    }

    static SequenceDefinition decodeSequence(RelationRecord relation) {
        RelationRecord.Sequence stored = relation.getSequence();
        return new SequenceDefinition(
                relation.getId(),
                relation.getSchemaName(),
                relation.getName(),
                new SequenceDefinition.Options(
                        DefinitionEncoding.decodeType(stored.getType()),
                        stored.getCounterId(),
                        stored.getStart(),
                        stored.getRestart(),
                        stored.getIncrement(),
                        stored.getMinValue(),
                        stored.getMaxValue()),
                stored.getOwningTableId() == 0
                        ? null
                        : new SequenceDefinition.OwningColumn(stored.getOwningTableId(), stored.getOwningColumnId()),
                false,
                Map.copyOf(relation.getCommentsMap()));
    }
}
