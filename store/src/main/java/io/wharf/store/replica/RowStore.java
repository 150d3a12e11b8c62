package io.wharf.store.replica;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A node's ordered, durable key-value storage. Reads may run concurrently with the one writer, and see only durable rows. */
public interface RowStore {
    /** The first key byte of rows that hold object content. They are large, and never scanned. */
    byte CONTENT_ROW_KIND = 'C';

    @Nullable
    ByteString getRow(ByteString key);

    /** Visits the rows with {@code prefix} from {@code firstKey} on, in unsigned order, while {@code visitor} returns true. */
    void scanRows(ByteString prefix, ByteString firstKey, BiPredicate<ByteString, ByteString> visitor);

    /** Applies the changes atomically and returns once they are durable. An empty value deletes the row. */
    void writeRows(Map<ByteString, Optional<ByteString>> changes);

    /** Keeps the node's present rows and blobs for the operator, before writes are discarded. Each call makes a copy. */
    void preserveDisk();

    /** Returns whether the disk has room for new inline content. Deletes are always admitted. */
    boolean hasSpace();

    /** Returns whether the last part of the disk, which only metadata may use, has space. */
    boolean hasReservedSpace();

    /** Returns whether the disk has space for the ballots of values that it has no space for. */
    boolean hasSpaceForBallots();

    /** Returns whether a full disk admits {@code sizeBytes} to finish a write that another replica has accepted, and counts them. */
    boolean tryAdmitCompletion(long sizeBytes);
}
