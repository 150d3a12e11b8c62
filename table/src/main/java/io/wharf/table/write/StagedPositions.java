package io.wharf.table.write;

import io.wharf.table.proto.ChangePosition;
import io.wharf.table.proto.PositionEdit;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.state.ChangeValidator;
import io.wharf.table.state.DatabaseState;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/** The positions that a transaction moves. Immutable. */
record StagedPositions(PMap<ChangePositions.Key, Move> moves) {
    static final StagedPositions EMPTY = new StagedPositions(HashTreePMap.empty());

    /** {@code expected} is the committed position that the transaction has read, if there was one. */
    record Move(@Nullable ChangePosition expected, PositionTarget target) {
        PositionEdit encodeEdit(ChangePositions.Key key) {
            PositionEdit.Builder edit = key.startEdit().setReplacement(target.encodePosition());
            return (expected == null ? edit : edit.setExpected(expected)).build();
        }
    }

    boolean isEmpty() {
        return moves.isEmpty();
    }

    StagedPositions addMove(DatabaseState base, ChangePositions.Key key, PositionTarget target) {
        Move earlier = moves.get(key);
        return new StagedPositions(moves.plus(
                key, new Move(earlier == null ? base.getPositions().findPosition(key) : earlier.expected, target)));
    }

    /** Drops the moves whose holders or tables {@code view} lacks. */
    StagedPositions retainRelations(DatabaseState view) {
        return new StagedPositions(moves.minusAll(moves.keySet().stream()
                .filter(key -> view.findTableState(key.tableId()) == null
                        || view.getCatalog().findRelation(key.holderId()).isEmpty())
                .toList()));
    }

    /** Throws 40001 if another transaction has moved one of the positions up to {@code state}, or dropped its relations up to {@code view}. */
    void checkPositions(DatabaseState state, DatabaseState view) {
        if (isEmpty()) {
            return;
        }
        if (retainRelations(view).moves.size() < moves.size()) {
            throw TableErrors.createSerializationFailure(ChangeValidator.CONCURRENT_SCHEMA_CHANGE);
        }
        if (!encodeEdits().stream().allMatch(state.getPositions()::hasExpectedPosition)) {
            throw TableErrors.createSerializationFailure(ChangePositions.CONCURRENT_CONSUMER);
        }
    }

    /** Uploads the images without which the owner would refuse the moves in {@code state}. */
    void uploadImages(DatabaseState state) {
        moves.forEach((key, move) -> {
            if (state.getPositions().lacksImage(move.encodeEdit(key), state.findTableState(key.tableId()))) {
                move.target.uploadImage();
            }
        });
    }

    List<PositionEdit> encodeEdits() {
        return isEmpty()
                ? List.of()
                : moves.entrySet().stream()
                        .map(entry -> entry.getValue().encodeEdit(entry.getKey()))
                        .toList();
    }
}
