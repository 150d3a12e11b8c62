package io.wharf.table.encoding;

import io.wharf.data.SequenceDefinition;
import io.wharf.table.proto.RelationRecord;
import java.util.Map;

/** The stored form of sequences. */
public final class SequenceEncoding {
    private SequenceEncoding() {}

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
