package io.wharf.commit.log;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.wharf.commit.proto.RootPiece;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.ObjectStore;
import io.wharf.table.WorkerPool;
import io.wharf.table.cache.ObjectTransfers;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.write.UploadScope;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Stores a large checkpoint root, which lists all chunks, as pieces. Their boundaries depend only on the 64 bytes before them, so a later
 * checkpoint uploads only the pieces around its changes.
 */
final class RootPieces {
    static final int MAX_WHOLE_ROOT_BYTES = 64 << 10;

    private static final int MIN_PIECE_BYTES = 16 << 10;

    /** On average, a piece ends 16 KiB after its minimum. */
    private static final int BOUNDARY_BITS = 14;

    private RootPieces() {}

    /** Uploads the pieces of {@code root} that are not among {@code previous}, and returns all. */
    static List<RootPiece> writePieces(UploadScope scope, ByteString root, List<RootPiece> previous) {
        Map<ByteString, RootPiece> piecesByHash = new HashMap<>();
        previous.forEach(piece -> piecesByHash.put(piece.getSha256(), piece));
        return scope.storage().getTransferWorkers().mapInParallel(splitRoot(root), content -> {
            ByteString hash = ByteString.copyFrom(
                    Hashing.sha256().hashBytes(content.asReadOnlyByteBuffer()).asBytes());
            return Objects.requireNonNullElseGet(
                    piecesByHash.get(hash),
                    () -> RootPiece.newBuilder()
                            .setObject(scope.storage()
                                    .getTransfers()
                                    .uploadBytes(scope.createCheckpointKey(), content)
                                    .toByteString())
                            .setSha256(hash)
                            .build());
        });
    }

    private static List<ByteString> splitRoot(ByteString root) {
        List<ByteString> pieces = new ArrayList<>();
        long rollingHash = 0;
        for (int start = 0, end = 1; end <= root.size(); end++) {
            rollingHash = (rollingHash << 1) + HashCommon.murmurHash3(root.byteAt(end - 1) + 256L);
            if (end == root.size()
                    || (end - start >= MIN_PIECE_BYTES && Long.numberOfLeadingZeros(rollingHash) >= BOUNDARY_BITS)) {
                pieces.add(root.substring(start, end));
                start = end;
            }
        }
        return pieces;
    }

    static ObjectReference getObject(RootPiece piece) {
        return Messages.parseMessage(ObjectReference.parser(), piece.getObject());
    }

    /** Returns the root, or empty if one of {@code pieces} has been deleted. Without {@code readers}, it reads them in turn. */
    static Optional<ByteString> findRoot(ObjectStore store, List<RootPiece> pieces, @Nullable WorkerPool readers) {
        Function<RootPiece, Optional<ByteString>> read = piece -> findContent(store, getObject(piece));
        List<Optional<ByteString>> contents =
                readers == null ? pieces.stream().map(read).toList() : readers.mapInParallel(pieces, read);
        return contents.contains(Optional.<ByteString>empty())
                ? Optional.empty()
                : Optional.of(ByteString.copyFrom(Lists.transform(contents, Optional::orElseThrow)));
    }

    private static Optional<ByteString> findContent(ObjectStore store, ObjectReference object) {
        Optional<ByteString> content = store.getObject(object.getKey()).map(ObjectStore.StoredObject::content);
        if (content.isPresent()
                && !ObjectTransfers.describeBytes(object.getKey(), content.get())
                        .equals(object)) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED, "checkpoint piece %s has a wrong checksum".formatted(object.getKey()));
        }
        return content;
    }
}
