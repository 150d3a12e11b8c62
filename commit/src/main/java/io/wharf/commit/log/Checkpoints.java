package io.wharf.commit.log;

import com.google.protobuf.ByteString;
import io.wharf.commit.proto.CheckpointManifest;
import io.wharf.commit.proto.RootPiece;
import io.wharf.common.FormatFeature;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.TableStorage;
import io.wharf.table.WorkerPool;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.checkpoint.LoadBudget;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.StateCheckpoint;
import io.wharf.table.state.DatabaseState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes and reads the checkpoints of one log. A checkpoint counts once the log's root names it. */
public final class Checkpoints {
    /** A checkpoint that the root named, from which the next one may reuse chunks. */
    public record Published(String key, Checkpoint checkpoint, List<RootPiece> pieces) {}

    static final String MANIFEST_SUFFIX = ".manifest";

    private Checkpoints() {}

    /**
     * Writes a checkpoint of {@code head}. Returns empty if the root has a newer one, or no longer names {@code
     * previous}, whose chunks may then have been collected.
     */
    public static Optional<Published> publishCheckpoint(ManifestLog log, LogHead head, @Nullable Published previous) {
        Checkpoint checkpoint = Checkpoint.write(head.state(), previous == null ? null : previous.checkpoint());
        String key = createManifestKey(log, head);
        CheckpointManifest.Builder manifest = createManifest(head, checkpoint);
        if (manifest.getState().size() > RootPieces.MAX_WHOLE_ROOT_BYTES
                && head.state().getStorage().getClusterFormat().allowsFeature(FormatFeature.PACKED_DESCRIPTORS)) {
            manifest.addAllStatePieces(RootPieces.writePieces(
                            head.state().getUploadScope(),
                            manifest.getState(),
                            previous == null ? List.of() : previous.pieces()))
                    .clearState();
        }
        log.getStore().putObject(key, Messages.encodeEnvelope(manifest.build()));
        LogRoot root = log.updateRoot(current -> !current.dropped()
                        && current.checkpointVersion() < head.getVersion()
                        && (previous == null || previous.key().equals(current.checkpointKey()))
                ? current.withCheckpoint(head.getVersion(), key)
                : current);
        return root.checkpointKey().equals(key)
                ? Optional.of(new Published(key, checkpoint, manifest.getStatePiecesList()))
                : Optional.empty();
    }

    /** Passes each object of a new checkpoint of {@code head} to the thread-safe {@code objectSink}, and returns the manifest's key. */
    public static String exportCheckpoint(ManifestLog log, LogHead head, BiConsumer<String, ByteString> objectSink) {
        String key = createManifestKey(log, head);
        objectSink.accept(
                key,
                Messages.encodeEnvelope(createManifest(head, Checkpoint.exportState(head.state(), objectSink))
                        .build()));
        return key;
    }

    private static String createManifestKey(ManifestLog log, LogHead head) {
        return log.getCheckpointPrefix() + ManifestLog.formatVersion(head.getVersion()) + "-" + UUID.randomUUID()
                + MANIFEST_SUFFIX;
    }

    private static CheckpointManifest.Builder createManifest(LogHead head, Checkpoint checkpoint) {
        return CheckpointManifest.newBuilder()
                .setVersion(head.getVersion())
                .setEpoch(head.epoch())
                .setEntryHash(head.entryHash())
                .setRevokedUploads(head.revokedUploads())
                .setCommitMicros(head.commitMicros())
                .setUncertaintyAfterMicros(head.uncertaintyAfterMicros())
                .addAllClockSteps(head.clockSteps())
                .setLastSharingVersion(head.lastSharingVersion())
                .setState(checkpoint.getRoot().toByteString());
    }

    /** Returns the checkpoint that the root names, so that a new owner can reuse its chunks. */
    public static Optional<Published> findPublished(ManifestLog log) {
        LogRoot root = log.readRoot();
        if (root.checkpointVersion() == 0 || root.dropped()) {
            return Optional.empty();
        }
        CheckpointManifest manifest = readManifest(log, root, null);
        return Optional.of(new Published(
                root.checkpointKey(), Checkpoint.fromRoot(parseState(manifest)), manifest.getStatePiecesList()));
    }

    /** Returns the chunks and the root pieces of the checkpoint that {@code root} names. */
    public static List<ObjectReference> listChunks(ManifestLog log, LogRoot root) {
        return root.checkpointVersion() == 0 ? List.of() : listChunks(readManifest(log, root, null));
    }

    /** The same for the checkpoint at {@code key}; none if it has been deleted. If it lacks a piece of its root, only the pieces are known. */
    public static List<ObjectReference> listChunks(ManifestLog log, String key) {
        return findStoredManifest(log, key)
                .map(stored -> listChunks(addState(log, stored, null).orElse(stored)))
                .orElse(List.of());
    }

    private static List<ObjectReference> listChunks(CheckpointManifest manifest) {
        List<ObjectReference> chunks = new ArrayList<>(Checkpoint.listChunks(parseState(manifest)));
        manifest.getStatePiecesList().forEach(piece -> chunks.add(RootPieces.getObject(piece)));
        return chunks;
    }

    static LogHead readCheckpoint(ManifestLog log, LogRoot root, TableStorage tableStorage, LoadBudget budget) {
        return loadHead(log, readManifest(log, root, tableStorage.getCheckpointReaders()), tableStorage, budget);
    }

    static Optional<LogHead> findCheckpoint(ManifestLog log, String key, TableStorage tableStorage) {
        try (PastVersionBudget budget = new PastVersionBudget()) {
            return findManifest(log, key, tableStorage.getCheckpointReaders())
                    .map(manifest -> loadHead(log, manifest, tableStorage, budget));
        }
    }

    /** Returns the time of the checkpoint's last entry, or empty if the checkpoint has been deleted or has no time. */
    public static Optional<CommitTime> findCommitTime(ManifestLog log, String key) {
        return findStoredManifest(log, key)
                .filter(manifest -> manifest.getCommitMicros() != 0)
                .map(manifest -> new CommitTime(manifest.getCommitMicros(), 0, manifest.getUncertaintyAfterMicros()));
    }

    private static LogHead loadHead(
            ManifestLog log, CheckpointManifest manifest, TableStorage tableStorage, LoadBudget budget) {
        DatabaseState state = Checkpoint.readState(tableStorage, log.getDatabasePrefix(), parseState(manifest), budget);
        return new LogHead(
                state.withVersion(manifest.getVersion()),
                manifest.getEpoch(),
                manifest.getEntryHash(),
                manifest.getRevokedUploads(),
                manifest.getCommitMicros(),
                manifest.getUncertaintyAfterMicros(),
                manifest.getClockStepsList(),
                manifest.getLastSharingVersion());
    }

    private static CheckpointManifest readManifest(ManifestLog log, LogRoot root, @Nullable WorkerPool readers) {
        String key = root.checkpointKey();
        return findManifest(log, key, readers)
                .orElseThrow(
                        () -> new WharfException(SqlState.DATA_CORRUPTED, "checkpoint %s is missing".formatted(key)));
    }

    /** Returns the manifest with its whole state, or empty if it or one of its pieces has been deleted. */
    private static Optional<CheckpointManifest> findManifest(
            ManifestLog log, String key, @Nullable WorkerPool readers) {
        return findStoredManifest(log, key).flatMap(stored -> addState(log, stored, readers));
    }

    private static Optional<CheckpointManifest> addState(
            ManifestLog log, CheckpointManifest stored, @Nullable WorkerPool readers) {
        return stored.getStatePiecesCount() == 0
                ? Optional.of(stored)
                : RootPieces.findRoot(log.getStore(), stored.getStatePiecesList(), readers)
                        .map(state -> stored.toBuilder().setState(state).build());
    }

    private static Optional<CheckpointManifest> findStoredManifest(ManifestLog log, String key) {
        return log.getStore()
                .getObject(key)
                .map(object -> Messages.decodeEnvelope(CheckpointManifest.parser(), object.content(), key));
    }

    private static StateCheckpoint parseState(CheckpointManifest manifest) {
        return Messages.parseMessage(StateCheckpoint.parser(), manifest.getState());
    }
}
