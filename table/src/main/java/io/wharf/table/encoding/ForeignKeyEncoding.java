package io.wharf.table.encoding;

import io.wharf.data.ForeignKey;
import io.wharf.table.proto.RelationRecord;
import java.util.List;

/** The stored form of foreign keys. */
final class ForeignKeyEncoding {
    private ForeignKeyEncoding() {}

    static RelationRecord.ForeignKey encodeKey(ForeignKey key) {
        return RelationRecord.ForeignKey.newBuilder()
                .setName(key.name())
                .addAllColumnIds(key.columnIds())
                .setParentId(key.parentId())
                .addAllParentColumnIds(key.parentColumnIds())
                .setMatchesFull(key.matchesFull())
                .setOnDelete(key.onDelete().name())
                .setOnUpdate(key.onUpdate().name())
                .addAllResetColumnIds(key.resetColumnIds())
                .setDeferral(key.deferral().name())
                .setState(key.state().name())
                .build();
    }

    static ForeignKey decodeKey(RelationRecord.ForeignKey key) {
        return new ForeignKey(
                key.getName(),
                List.copyOf(key.getColumnIdsList()),
                key.getParentId(),
                List.copyOf(key.getParentColumnIdsList()),
                key.getMatchesFull(),
                ForeignKey.Action.valueOf(key.getOnDelete()),
                ForeignKey.Action.valueOf(key.getOnUpdate()),
                List.copyOf(key.getResetColumnIdsList()),
                ForeignKey.Deferral.valueOf(key.getDeferral()),
                ForeignKey.State.valueOf(key.getState()));
    }
}
