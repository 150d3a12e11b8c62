package io.wharf.table.projection.state;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.wharf.table.projection.run.PartMoves;
import io.wharf.table.projection.run.RunRecords;
import io.wharf.table.projection.state.StoredProjection.RunRole;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.ProjectionBuild;
import io.wharf.table.proto.ProjectionEdit;
import io.wharf.table.proto.ProjectionMergeStep;
import io.wharf.table.proto.ProjectionPartMove;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks and applies a {@link ProjectionEdit}, without I/O. Its commit has the table's definition version as a precondition. */
public final class ProjectionEdits {
    private ProjectionEdits() {}

    /** Returns false if another edit has changed what {@code edit} was computed from, or has done its work. */
    public static boolean isApplicable(TableState table, ProjectionEdit edit) {
        StoredProjection projection = table.getProjections().findProjection(edit.getLayoutId());
        return projection != null
                && switch (edit.getKindCase()) {
                    case REFRESH ->
                        edit.getRefresh().getFirstNumber()
                                        == projection.pending().getFirstNumber()
                                && edit.getRefresh().getEndNumber() <= projection.getRefreshLimit()
                                && edit.getRefresh().getFloorChangeCount()
                                        == projection.changeCounts().floor();
                    case BUILD_START -> edit.getBuildStart().getEditCount() == projection.editCount();
                    case BUILD_STEP ->
                        projection.build() != null && isRemaining(edit.getBuildStep(), projection.build());
                    case MERGE_STEP ->
                        canMerge(projection, edit.getMergeStep()) && !overridesShares(projection, edit.getMergeStep());
                    case MERGE_SHARE ->
                        canMerge(projection, edit.getMergeShare().getStep())
                                && RunRecords.stageShare(projection.runs().getRecords(), edit.getMergeShare())
                                        .isPresent();
                    case PART_MOVE -> canMove(projection, edit.getPartMove());
                    case DISCARD_EDIT_COUNT -> edit.getDiscardEditCount() == projection.editCount();
                    case KIND_NOT_SET -> false;
                };
    }

    public static TableState applyEdit(TableState table, ProjectionEdit edit) {
        return table.withProjections(table.getProjections()
                .mapProjections(projection -> projection.layout().getId() == edit.getLayoutId()
                        ? applyEdit(projection, edit).countEdit()
                        : projection));
    }

    public static List<ObjectReference> listObjects(ProjectionEdit edit) {
        return switch (edit.getKindCase()) {
            case MERGE_STEP -> RunRecords.listObjects(edit.getMergeStep());
            case MERGE_SHARE -> RunRecords.listObjects(edit.getMergeShare().getStep());
            case PART_MOVE -> RunRecords.listSpanObjects(edit.getPartMove().getPartsList());
            case REFRESH, BUILD_START, BUILD_STEP, DISCARD_EDIT_COUNT, KIND_NOT_SET ->
                StoredRuns.listObjects(edit.getRunsList());
        };
    }

    private static boolean canMove(StoredProjection projection, ProjectionPartMove move) {
        return projection.findRole(move.getSourceId()) == RunRole.KEPT
                && projection.findRole(move.getTargetId()) == RunRole.KEPT
                && PartMoves.applyMove(projection.runs().getRecords(), move).isPresent();
    }

    private static boolean isRemaining(ProjectionBuild step, ProjectionBuild build) {
        return step.getBaseVersion() == build.getBaseVersion()
                && listRemainingIds(build).encloses(Range.closedOpen(step.getFirstRowId(), step.getEndRowId()));
    }

    /** Returns the ids of the rows that no step of {@code build} has added. */
    static RangeSet<Long> listRemainingIds(ProjectionBuild build) {
        RangeSet<Long> ids = TreeRangeSet.create(List.of(Range.closedOpen(build.getFirstRowId(), build.getEndRowId())));
        Lists.partition(build.getAddedIdBoundsList(), 2)
                .forEach(bounds -> ids.remove(Range.closedOpen(bounds.getFirst(), bounds.getLast())));
        return ids;
    }

    /** A session that merges beside several nodes would otherwise discard their work whenever it is first. */
    private static boolean overridesShares(StoredProjection projection, ProjectionMergeStep step) {
        return !step.getJoinsShares()
                && !step.getDiscardsShares()
                && RunRecords.hasShares(projection.runs().getRecords(), step.getOutputId());
    }

    private static boolean canMerge(StoredProjection projection, ProjectionMergeStep step) {
        Set<RunRole> roles = step.getInputsList().stream()
                .map(input -> projection.findRole(input.getId()))
                .collect(Collectors.toSet());
        return roles.size() == 1
                && !roles.contains(RunRole.REPLACED)
                && RunRecords.applyStep(projection.runs().getRecords(), step).isPresent();
    }

    private static StoredProjection applyEdit(StoredProjection projection, ProjectionEdit edit) {
        StoredRuns runs = projection.runs();
        ProjectionBuild build = projection.build();
        return switch (edit.getKindCase()) {
            case REFRESH -> applyRefresh(projection, edit);
            case BUILD_START ->
                projection
                        .withContent(
                                build == null ? runs : runs.removeRuns(build.getBuiltRunIdsList()),
                                projection.pending())
                        .withBuild(edit.getBuildStart().getBuild());
            case BUILD_STEP ->
                projection
                        .withContent(
                                runs.addRuns(applyTimeFloor(Objects.requireNonNull(build), edit)), projection.pending())
                        .withBuild(removeRange(build, edit.getBuildStep())
                                .addAllBuiltRunIds(listRunIds(edit))
                                .build());
            case MERGE_STEP -> applyMergeStep(projection, edit.getMergeStep());
            case MERGE_SHARE -> projection.withContent(runs.stageShare(edit.getMergeShare()), projection.pending());
            case PART_MOVE -> projection.withContent(runs.applyMove(edit.getPartMove()), projection.pending());
            case DISCARD_EDIT_COUNT -> projection.discardContent();
            case KIND_NOT_SET -> throw new IllegalArgumentException("a projection edit has no kind");
        };
    }

    private static List<ProjectionRunRecord> applyTimeFloor(ProjectionBuild build, ProjectionEdit step) {
        return build.hasTimeFloor()
                ? RunRecords.dropEntriesBefore(step.getRunsList(), build.getTimeFloor())
                : step.getRunsList();
    }

    private static StoredProjection applyRefresh(StoredProjection projection, ProjectionEdit edit) {
        StoredProjection refreshed = projection.withContent(
                projection.runs().addRuns(edit.getRunsList()),
                projection.pending().removePrefix(edit.getRefresh().getEndNumber()));
        return projection.hasReplacedPendingRows()
                ? refreshed.withBuild(Objects.requireNonNull(projection.build()).toBuilder()
                        .addAllReplacedRunIds(listRunIds(edit))
                        .build())
                : refreshed;
    }

    private static StoredProjection applyMergeStep(StoredProjection projection, ProjectionMergeStep step) {
        StoredProjection merged = projection.withContent(projection.runs().applyStep(step), projection.pending());
        if (projection.findRole(step.getInputs(0).getId()) != RunRole.BUILT) {
            return merged;
        }
        ProjectionBuild.Builder build =
                Objects.requireNonNull(projection.build()).toBuilder().clearBuiltRunIds();
        merged.runs().getRecords().stream()
                .map(ProjectionRunRecord::getId)
                .filter(runId -> runId == step.getOutputId() || projection.findRole(runId) == RunRole.BUILT)
                .sorted()
                .forEach(build::addBuiltRunIds);
        return merged.withBuild(build.build());
    }

    private static List<Long> listRunIds(ProjectionEdit edit) {
        return edit.getRunsList().stream().map(ProjectionRunRecord::getId).toList();
    }

    private static ProjectionBuild.Builder removeRange(ProjectionBuild build, ProjectionBuild step) {
        ProjectionBuild.Builder remaining = build.toBuilder()
                .setReadRowCount(build.getReadRowCount() + step.getReadRowCount())
                .clearAddedIdBounds();
        RangeSet<Long> ids = listRemainingIds(build);
        ids.remove(Range.closedOpen(step.getFirstRowId(), step.getEndRowId()));
        if (ids.isEmpty()) {
            return remaining.setFirstRowId(build.getEndRowId());
        }
        for (Range<Long> added : ids.complement().subRangeSet(ids.span()).asRanges()) {
            remaining.addAddedIdBounds(added.lowerEndpoint()).addAddedIdBounds(added.upperEndpoint());
        }
        return remaining
                .setFirstRowId(ids.span().lowerEndpoint())
                .setEndRowId(ids.span().upperEndpoint());
    }
}
