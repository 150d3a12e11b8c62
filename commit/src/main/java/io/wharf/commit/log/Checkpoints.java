package io.wharf.commit.log;

import com.google.protobuf.ByteString;
import io.wharf.commit.proto.CheckpointManifest;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.Checkpoint;
import io.wharf.table.DatabaseState;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.StateCheckpoint;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes and reads the checkpoints of one log. A checkpoint counts once the log's root names it. */
public final class Checkpoints {
    /** A checkpoint that the root named, from which the next one may reuse chunks. */
    public record Published(String key, Checkpoint checkpoint) {}

    private Checkpoints() {}

    /**
     * Writes a checkpoint of {@code head}. Returns empty if the root has a newer one, or no longer names {@code
     * previous}, whose chunks may then have been collected.
     */
    public static Optional<Published> publishCheckpoint(ManifestLog log, LogHead head, @Nullable Published previous) {
        Checkpoint checkpoint = Checkpoint.write(head.state(), previous == null ? null : previous.checkpoint());
        String key = log.getCheckpointPrefix() + ManifestLog.formatVersion(head.getVersion()) + "-" + UUID.randomUUID()
                + ".manifest";
        CheckpointManifest manifest = CheckpointManifest.newBuilder()
                .setVersion(head.getVersion())
                .setEpoch(head.epoch())
                .setEntryHash(head.entryHash())
                .setRevokedUploads(head.revokedUploads())
                .setState(checkpoint.getRoot().toByteString())
                .build();
        log.getStore().putObject(key, Messages.encodeEnvelope(manifest));
        LogRoot root = log.updateRoot(current -> !current.dropped()
                        && current.checkpointVersion() < head.getVersion()
                        && (previous == null || previous.key().equals(current.checkpointKey()))
                ? current.withCheckpoint(head.getVersion(), key)
                : current);
        return root.checkpointKey().equals(key) ? Optional.of(new Published(key, checkpoint)) : Optional.empty();
    }

    /** Returns the checkpoint that the root names, so that a new owner can reuse its chunks. */
    public static Optional<Published> findPublished(ManifestLog log) {
        LogRoot root = log.readRoot();
        return root.checkpointVersion() == 0 || root.dropped()
                ? Optional.empty()
                : Optional.of(
                        new Published(root.checkpointKey(), Checkpoint.fromRoot(parseState(readManifest(log, root)))));
    }

    /** Returns the chunks of the checkpoint that {@code root} names. */
    public static List<ObjectReference> listChunks(ManifestLog log, LogRoot root) {
        return root.checkpointVersion() == 0 ? List.of() : Checkpoint.listChunks(parseState(readManifest(log, root)));
    }

    static LogHead readCheckpoint(ManifestLog log, LogRoot root, TableStorage tableStorage) {
        CheckpointManifest manifest = readManifest(log, root);
        DatabaseState state = Checkpoint.readState(tableStorage, log.getDatabasePrefix(), parseState(manifest));
        return new LogHead(
                state.withVersion(manifest.getVersion()),
                manifest.getEpoch(),
                manifest.getEntryHash(),
                manifest.getRevokedUploads());
    }

    private static CheckpointManifest readManifest(ManifestLog log, LogRoot root) {
        String key = root.checkpointKey();
        ByteString content = log.getStore()
                .getObject(key)
                .orElseThrow(
                        () -> new WharfException(SqlState.DATA_CORRUPTED, "checkpoint %s is missing".formatted(key)))
                .content();
        return Messages.decodeEnvelope(CheckpointManifest.parser(), content, key);
    }

    private static StateCheckpoint parseState(CheckpointManifest manifest) {
        return Messages.parseMessage(StateCheckpoint.parser(), manifest.getState());
    }
}
