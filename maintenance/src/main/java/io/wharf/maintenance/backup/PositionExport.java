package io.wharf.maintenance.backup;

import com.google.protobuf.ByteString;
import io.wharf.commit.log.HistoryReader;
import io.wharf.commit.log.ManifestLog;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.cache.ObjectTransfers;
import io.wharf.table.checkpoint.TableImages;
import io.wharf.table.proto.ChangePosition;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/** A backup has no log, so it gives an image to each position that would be rebuilt from the log. */
final class PositionExport {
    private final ManifestLog log;
    private final DatabaseState original;
    private final List<ObjectReference> sharedObjects;
    private final Map<ChangePositions.Key, DatabaseState> earlierStates = new HashMap<>();

    /** Reads what the positions of {@code state} need. Throws 72000 if the collector has overtaken one. */
    PositionExport(ManifestLog log, DatabaseState state) {
        this.log = log;
        this.original = state;
        this.sharedObjects = new ArrayList<>(TableImages.listAllObjects(state));
        state.getPositions().asMap().forEach((key, position) -> {
            if (!position.hasImage()
                    && ChangePositions.needsEarlierRows(position, state.getTableState(key.tableId()))) {
                DatabaseState earlier = readTable(key.tableId(), position);
                earlierStates.put(key, earlier);
                sharedObjects.addAll(earlier.listObjects());
            }
        });
    }

    private DatabaseState readTable(long tableId, ChangePosition position) {
        long version = Math.max(position.getVersion(), log.readRoot().floorVersion());
        DatabaseState state = new HistoryReader(log, original.getStorage())
                .readVersion(version)
                .state();
        TableState table = state.findTableState(tableId);
        if (table == null || table.getChangeCount() != position.getChangeCount()) {
            throw new WharfException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "snapshot too old: version %d of a stream's position has been collected"
                            .formatted(position.getVersion()));
        }
        return state.selectTable(tableId);
    }

    /** Returns the stored objects that the result of {@link #exportImages} needs. */
    List<ObjectReference> listSharedObjects() {
        return sharedObjects;
    }

    /** Returns the state with the new images, whose objects it passes to the thread-safe {@code objectSink}. */
    DatabaseState exportImages(BiConsumer<String, ByteString> objectSink) {
        ChangePositions positions = original.getPositions();
        for (Map.Entry<ChangePositions.Key, DatabaseState> earlier : earlierStates.entrySet()) {
            ObjectReference image =
                    TableImages.writeImage(earlier.getValue(), original.getUploadScope(), (key, content) -> {
                        objectSink.accept(key, content);
                        return ObjectTransfers.describeBytes(key, content);
                    });
            positions = positions.withPosition(
                    earlier.getKey(),
                    Objects.requireNonNull(positions.findPosition(earlier.getKey())).toBuilder()
                            .setVersion(earlier.getValue().getVersion())
                            .setImage(image)
                            .build());
        }
        return original.withPositions(positions);
    }
}
