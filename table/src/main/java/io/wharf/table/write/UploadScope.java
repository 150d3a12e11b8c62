package io.wharf.table.write;

import com.google.common.primitives.Longs;
import io.wharf.table.TableStorage;
import io.wharf.table.deletes.StoredSetWriter;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * Where one writer uploads. Object keys contain the version that it started from, so that the garbage collector keeps
 * them while that version is pinned.
 *
 * @param inlineFactor multiplies the limits on the inline rows and deletes of all statements together
 */
public record UploadScope(TableStorage storage, String databasePrefix, long version, int inlineFactor) {
    public static final int VERSION_DIGITS = 20;

    public UploadScope(TableStorage storage, String databasePrefix, long version) {
        this(storage, databasePrefix, version, 1);
    }

    int getInlineDeleteSlotLimit() {
        return inlineFactor * storage.getOptions().inlineDeleteSlotLimit();
    }

    public String createDataKey(String extension) {
        return createKey("data", extension);
    }

    public StoredSetWriter openSetWriter() {
        return new StoredSetWriter(content -> storage.createObject(createDataKey("sets"), output -> {
            output.write(content.array(), content.arrayOffset() + content.position(), content.remaining());
            return 0;
        }));
    }

    /** Returns the version with which the name of an uploaded object or a log entry starts. */
    public static OptionalLong findKeyVersion(String key) {
        int start = key.lastIndexOf('/') + 1;
        Long version = Longs.tryParse(key.substring(start, Math.min(key.length(), start + VERSION_DIGITS)));
        return version == null ? OptionalLong.empty() : OptionalLong.of(version);
    }

    void announceUploads(TableWrite.Builder write) {
        storage.getUploadListener()
                .announceUploads(
                        databasePrefix,
                        TransactionChanges.newBuilder().addWrites(write).build());
    }

    public String createCheckpointKey() {
        return createKey("checkpoints", "chunk");
    }

    private String createKey(String directoryName, String extension) {
        return String.format(
                Locale.ROOT, "%s%s/%020d-%s.%s", databasePrefix, directoryName, version, UUID.randomUUID(), extension);
    }
}
