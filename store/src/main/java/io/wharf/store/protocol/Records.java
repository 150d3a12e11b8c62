package io.wharf.store.protocol;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.Ballot;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.ShardState;
import io.wharf.store.proto.Value;
import java.util.Comparator;

/** Orders and predicates of ballots, keys and records. */
public final class Records {
    public static final Comparator<Ballot> BALLOT_ORDER = Comparator.comparingLong(Ballot::getEpoch)
            .thenComparingLong(Ballot::getCounter)
            .thenComparingLong(Ballot::getProposerId);
    public static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

    /** A purge that raises the epoch to e removes only tombstones of epochs up to e minus this lag. */
    public static final int PURGE_EPOCH_LAG = 2;

    private Records() {}

    public static boolean isHigher(Ballot ballot, Ballot other) {
        return BALLOT_ORDER.compare(ballot, other) > 0;
    }

    /** Returns whether the record holds an object, rather than a tombstone or nothing. */
    public static boolean isLive(KeyRecord record) {
        return record.hasValue() && !record.getValue().getDeleted();
    }

    public static boolean hasInlineContent(Value value) {
        return value.getSizeBytes() > 0 && value.getBlobId().isEmpty();
    }

    public static boolean excludesNode(ShardState state, int node) {
        return state.hasExcludedNode() && state.getExcludedNode() == node;
    }

    public static String formatEtag(Ballot writeId) {
        return writeId.getEpoch() + "-" + writeId.getCounter() + "-" + Long.toHexString(writeId.getProposerId());
    }
}
