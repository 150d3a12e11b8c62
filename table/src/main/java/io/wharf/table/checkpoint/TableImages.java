package io.wharf.table.checkpoint;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.StateCheckpoint;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.UploadScope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * An <b>image</b> is a checkpoint of one table that outlasts the log. Its root and chunks are data objects, and it shares all other
 * objects with the version that it describes.
 */
public final class TableImages {
    private TableImages() {}

    /** Stores {@code state}, a result of {@link DatabaseState#selectTable}, with the thread-safe {@code uploader}. Returns the root. */
    public static ObjectReference writeImage(
            DatabaseState state, UploadScope scope, BiFunction<String, ByteString, ObjectReference> uploader) {
        StateCheckpoint root = Checkpoint.write(
                        state, null, (_, content) -> uploader.apply(scope.createDataKey("chunk"), content))
                .getRoot();
        return uploader.apply(scope.createDataKey("image"), root.toByteString());
    }

    /** Returns the state that {@code image} holds. {@code scope} is any of its database. */
    public static DatabaseState readImage(UploadScope scope, ObjectReference image, LoadBudget budget) {
        return Checkpoint.readState(scope.storage(), scope.databasePrefix(), readRoot(scope, image), budget);
    }

    /** Returns {@code image} and all objects that it refers to. It reads the image. */
    public static List<ObjectReference> listObjects(UploadScope scope, ObjectReference image, LoadBudget budget) {
        StateCheckpoint root = readRoot(scope, image);
        List<ObjectReference> objects = new ArrayList<>(List.of(image));
        objects.addAll(Checkpoint.listChunks(root));
        objects.addAll(Checkpoint.readState(scope.storage(), scope.databasePrefix(), root, budget)
                .listObjects());
        return objects;
    }

    /** Returns {@link DatabaseState#listObjects}, and the objects of the images of {@code state}. */
    public static List<ObjectReference> listAllObjects(DatabaseState state) {
        List<ObjectReference> objects = new ArrayList<>();
        visitAllObjects(state, objects::add);
        return objects;
    }

    public static void visitAllObjects(DatabaseState state, Consumer<ObjectReference> visitor) {
        state.visitObjects(visitor);
        state.getPositions()
                .listImages()
                .forEach(image -> listObjects(state.getUploadScope(), image, LoadBudget.UNLIMITED)
                        .forEach(visitor));
    }

    private static StateCheckpoint readRoot(UploadScope scope, ObjectReference image) {
        try {
            return StateCheckpoint.parseFrom(scope.storage().getTransfers().downloadBytes(image));
        } catch (InvalidProtocolBufferException exception) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED, "table image " + image.getKey() + " cannot be parsed", exception);
        }
    }
}
