package io.wharf.table.write;

import com.google.common.collect.Streams;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.index.IndexBuild;
import io.wharf.table.index.IndexMaintenance;
import io.wharf.table.index.TableIndexes;
import io.wharf.table.partial.BaseFiles;
import io.wharf.table.projection.state.ProjectionEdits;
import io.wharf.table.projection.state.ProjectionWrites;
import io.wharf.table.proto.ChangePosition;
import io.wharf.table.proto.Fold;
import io.wharf.table.proto.IndexEdit;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.PositionEdit;
import io.wharf.table.proto.RelationRecord;
import io.wharf.table.proto.Rewrite;
import io.wharf.table.proto.SchemaChangeRecord;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.proto.StoredSetRecord;
import io.wharf.table.proto.TableRead;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TableWriteOrBuilder;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.Folds;
import io.wharf.table.state.PositionedRewrites;
import io.wharf.table.state.StoredFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Creates the commits of maintenance, and inspects any commit. */
public final class Changes {
    private Changes() {}

    /** Returns the commit that seals the table's open tail chunks. It never conflicts. */
    public static TransactionChanges createSealTail(long tableId) {
        return createBuilder().addSealedTableIds(tableId).build();
    }

    /** Like {@link #createSealTail}, and lets no later update inherit the bases of the table's inline partial rows. */
    public static TransactionChanges createFinalizePartialRows(long tableId) {
        return finishCommit(createBuilder().addSealedTableIds(tableId).addFinalizedTableIds(tableId));
    }

    /** Returns the commit after which a write conflicts if its partial files inherit from a version of the table before {@code minVersion}. */
    public static TransactionChanges createBaseFence(long tableId, long minVersion) {
        return createBuilder().putMinBaseVersions(tableId, minVersion).build();
    }

    /**
     * Writes the live rows of {@code segments} to new files, and returns the commit that replaces them. It conflicts only
     * if the table is altered, truncated or dropped, or another rewrite takes one of the segments. After 53100, it deletes its files.
     * Partial rows stay partial if all segments of their {@link RowIdSpace} are.
     *
     * @param segments segments of the table in {@code state}, consecutive within each {@link RowIdSpace};
     *     those in memory must be sealed
     */
    public static TransactionChanges rewriteSegments(DatabaseState state, long tableId, List<Segment> segments) {
        return prepareRewrite(state, tableId, segments).get();
    }

    /** Returns a task that does what {@link #rewriteSegments} does, without a reference to {@code state}. */
    public static Supplier<TransactionChanges> prepareRewrite(
            DatabaseState state, long tableId, List<Segment> segments) {
        return prepareRewrite(
                state,
                tableId,
                segments,
                inputs -> inputs.stream().allMatch(input -> input.data().isPartial()));
    }

    /** Like {@link #prepareRewrite}, but writes complete files, and so releases the bases of partial rows. */
    public static Supplier<TransactionChanges> prepareMaterialization(
            DatabaseState state, long tableId, List<Segment> segments) {
        return prepareRewrite(state, tableId, segments, _ -> false);
    }

    private static Supplier<TransactionChanges> prepareRewrite(
            DatabaseState state, long tableId, List<Segment> segments, Predicate<List<Segment>> keepsPartialRows) {
        List<Function<RewriteUploads, Rewrite>> rewrites = segments.stream()
                .collect(Collectors.groupingBy(RowIdSpace::findSpace, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(inputs -> SegmentRewriter.prepareRewrite(state, tableId, inputs, keepsPartialRows.test(inputs)))
                .toList();
        TransactionChanges.Builder changes = startMaintenance(state, tableId);
        List<IndexBuild> indexBuilds = new IndexMaintenance(state, tableId).prepareFlush(segments);
        TableStorage storage = state.getUploadScope().storage();
        return () -> {
            RewriteUploads uploads = new RewriteUploads(storage);
            try {
                TransactionChanges.Builder commit = changes.clone();
                rewrites.forEach(rewrite -> commit.addRewrites(rewrite.apply(uploads)));
                indexBuilds.forEach(
                        build -> build.tryWriteRuns(uploads::recordUpload).ifPresent(commit::addIndexEdits));
                return finishCommit(commit);
            } catch (WharfException failure) {
                // No commit can refer to these uploads, since their keys have not left this task.
                if (failure.getSqlState() == SqlState.DISK_FULL) {
                    uploads.discardUploads();
                }
                throw failure;
            }
        };
    }

    /** Returns {@code changes}, a commit of maintenance for which {@code state} asks for a revalidation, with the rows that were deleted meanwhile. */
    public static TransactionChanges rebaseRewrites(DatabaseState state, TransactionChanges changes) {
        TransactionChanges.Builder rebased = changes.toBuilder().clearRewrites();
        changes.getRewritesList()
                .forEach(rewrite -> rebased.addRewrites(
                        PositionedRewrites.rebaseRewrite(state.getTableState(rewrite.getTableId()), rewrite)));
        return finishCommit(rebased);
    }

    public static boolean deletesRows(TableWriteOrBuilder write) {
        return !write.getDeletedRowIds().isEmpty() || write.getDeleteFilesCount() + write.getFileDeletesCount() > 0;
    }

    /** Returns the objects that {@code changes} refer to. No state refers to a delete file: only replay needs it. */
    public static List<ObjectReference> listObjects(TransactionChanges changes) {
        return listObjects(changes, true);
    }

    /** Returns {@link #listObjects} without the files that are shared with another table. */
    public static List<ObjectReference> listUploads(TransactionChanges changes) {
        return listObjects(changes, false);
    }

    /** Returns the versions of the tables whose files {@code changes} share. */
    public static Set<Long> listSourceVersions(TransactionChanges changes) {
        Set<Long> versions = new HashSet<>(0);
        for (TableWrite write : changes.getWritesList()) {
            for (SegmentRecord file : write.getFilesList()) {
                if (file.hasSourceVersion()) {
                    versions.add(file.getSourceVersion());
                }
            }
            versions.addAll(write.getBaseVersionsList());
        }
        listNewImages(changes).forEach(position -> versions.add(position.getVersion()));
        return versions;
    }

    /** Returns the positions whose images {@code changes} have uploaded. An image shares the objects of its version. */
    public static List<ChangePosition> listNewImages(TransactionChanges changes) {
        return changes.getPositionEditsCount() == 0
                ? List.of()
                : changes.getPositionEditsList().stream()
                        .filter(edit -> edit.getReplacement().hasImage()
                                && !edit.getReplacement()
                                        .getImage()
                                        .equals(edit.getExpected().getImage()))
                        .map(PositionEdit::getReplacement)
                        .toList();
    }

    private static List<ObjectReference> listObjects(TransactionChanges changes, boolean includesShared) {
        List<ObjectReference> objects = new ArrayList<>();
        listNewImages(changes).forEach(position -> objects.add(position.getImage()));
        for (TableWrite write : changes.getWritesList()) {
            for (SegmentRecord file : write.getFilesList()) {
                if (includesShared || !file.hasSourceVersion()) {
                    StoredFile.addObjects(file.getFile(), objects);
                } else {
                    objects.addAll(TableIndexes.listObjects(file.getFile().getIndexesList()));
                }
            }
            objects.addAll(write.getDeleteFilesList());
            Stream.concat(
                            write.getFileDeletesList().stream().flatMap(deletes -> deletes.getLayersList().stream()),
                            write.getFilesList().stream().flatMap(file -> file.getMaskLayersList().stream()))
                    .filter(layer -> includesShared || layer.getIsUpload())
                    .map(layer -> layer.getPositions().getObject())
                    .distinct()
                    .forEach(objects::add);
            objects.addAll(ProjectionWrites.listUploads(write.getProjectionDelta()));
            if (includesShared) {
                objects.addAll(
                        ProjectionWrites.listObjects(write.getProjectionDelta().getSharedList()));
                objects.addAll(TableIndexes.listObjects(write.getSourceIndexesList()));
                write.getFilesList().forEach(file -> BaseFiles.addObjects(file.getFile(), objects));
                write.getFilesList().stream()
                        .filter(SegmentRecord::hasStoredRowIds)
                        .forEach(file -> objects.add(file.getStoredRowIds().getObject()));
            }
        }
        changes.getProjectionEditsList().forEach(edit -> objects.addAll(ProjectionEdits.listObjects(edit)));
        for (IndexEdit edit : changes.getIndexEditsList()) {
            objects.addAll(TableIndexes.listObjects(List.of(edit.getAdditions())));
        }
        for (Rewrite rewrite : changes.getRewritesList()) {
            rewrite.getOutputsList().forEach(file -> StoredFile.addObjects(file.getFile(), objects));
        }
        changes.getFoldsList().stream()
                .flatMap(Folds::streamSets)
                .map(StoredSetRecord::getObject)
                .distinct()
                .forEach(objects::add);
        return objects;
    }

    /** Returns the tables in which {@code changes} insert, delete or check rows. */
    public static List<Long> listWrittenTableIds(TransactionChanges changes) {
        return changes.getWritesList().stream().map(TableWrite::getTableId).toList();
    }

    /** Returns the tables in which a concurrent write can invalidate {@code changes}. */
    public static List<Long> listValidatedTableIds(TransactionChanges changes) {
        return Streams.concat(
                        listWrittenTableIds(changes).stream(),
                        changes.getKeyClaims().getTableIdsList().stream(),
                        changes.getReadsList().stream().map(TableRead::getTableId))
                .distinct()
                .toList();
    }

    /** Returns the part of {@code changes} that nodes need in order to prefetch its files. It cannot be applied. */
    public static TransactionChanges createAnnouncement(TransactionChanges changes) {
        TransactionChanges.Builder announcement = TransactionChanges.newBuilder();
        for (TableWrite write : changes.getWritesList()) {
            announcement
                    .addWritesBuilder()
                    .setTableId(write.getTableId())
                    .addAllFiles(write.getFilesList().stream()
                            .filter(file -> !file.hasSourceVersion())
                            .toList())
                    .setValidated(write.getValidated())
                    .setDeletedRowIds(write.getDeletedRowIds())
                    .addAllFileDeletes(write.getFileDeletesList())
                    .addAllDeleteFiles(write.getDeleteFilesList());
        }
        for (Rewrite rewrite : changes.getRewritesList()) {
            Rewrite.Builder announced = announcement.addRewritesBuilder().setTableId(rewrite.getTableId());
            rewrite.getOutputsList()
                    .forEach(output -> announced
                            .addOutputsBuilder()
                            .setFile(output.getFile())
                            .setRowIds(RowIdSet.createRange(
                                            RowIdSet.decodeSet(output.getRowIds())
                                                    .getFirstId(),
                                            1)
                                    .encodeSet()));
        }
        for (Fold fold : changes.getFoldsList()) {
            Fold.Builder announced = announcement.addFoldsBuilder().mergeFrom(fold);
            announced.getFilesBuilderList().forEach(Fold.File.Builder::clearRecentPositions);
        }
        return announcement.build();
    }

    public static TransactionChanges.Builder createBuilder() {
        return TransactionChanges.newBuilder().setFormatVersion(FormatVersions.TRANSACTION_CHANGES);
    }

    /** Starts a commit that conflicts if the table is altered, truncated or dropped after {@code state}. */
    public static TransactionChanges.Builder startMaintenance(DatabaseState state, long tableId) {
        TransactionChanges.Builder changes = createBuilder();
        changes.addPreconditionsBuilder()
                .setRelationId(tableId)
                .setDefinitionVersion(state.getPersistentCatalog().getDefinitionVersion(tableId));
        return changes;
    }

    /** Builds {@code changes} with the lowest format version that has all of their parts. */
    public static TransactionChanges finishCommit(TransactionChanges.Builder changes) {
        return changes.setFormatVersion(
                        hasProjections(changes)
                                        || declaresRetention(changes)
                                        || hasStoredSets(changes)
                                        || changes.getPositionEditsCount() > 0
                                ? FormatVersions.LATEST_TRANSACTION_CHANGES
                                : FormatVersions.TRANSACTION_CHANGES)
                .build();
    }

    private static boolean hasProjections(TransactionChanges.Builder changes) {
        boolean hasProjections = changes.getProjectionEditsCount() > 0;
        for (TableWrite write : changes.getWritesList()) {
            hasProjections |= write.hasProjectionDelta();
        }
        for (SchemaChangeRecord change : changes.getSchemaChangesList()) {
            hasProjections |= (change.hasCreateRelation() ? change.getCreateRelation() : change.getAlterRelation())
                    .getTable().getIndexesList().stream().anyMatch(RelationRecord.Index::hasProjection);
        }
        return hasProjections;
    }

    private static boolean declaresRetention(TransactionChanges.Builder changes) {
        return changes.getSchemaChangesList().stream()
                .anyMatch(change -> change.getCreateRelation().getTable().hasRetention()
                        || change.getAlterRelation().getTable().hasRetention());
    }

    private static boolean hasStoredSets(TransactionChanges.Builder changes) {
        boolean hasSets = changes.getFoldsCount() > 0;
        for (TableWrite write : changes.getWritesList()) {
            hasSets |= write.getFileDeletesCount() > 0
                    || write.getFilesList().stream()
                            .anyMatch(file -> file.hasStoredRowIds() || file.getMaskLayersCount() > 0);
        }
        return hasSets || changes.getRewritesList().stream().anyMatch(Rewrite::hasPositions);
    }
}
