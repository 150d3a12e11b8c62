package io.wharf.executor.local.summary;

import io.wharf.executor.vector.Vectors;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * For each group, a row count and the sums of the lanes of some {@link RollupMeasure}s. A lane whose values are all zero is
 * absent. One thread fills an instance; once shared, it is only read.
 */
final class GroupSums {
    /** The index of a measure without lanes. */
    static final int NO_MEASURE = -1;

    private static final long[][] NO_LANES = {};

    /** By measure, lane and group. An absent lane is empty, or beyond the end of its measure's array. */
    private final long[][][] lanes;

    /** Null if each group is one row. */
    private long @Nullable [] rowCounts;

    private int groupCount;

    GroupSums(int measureCount, int groupCount) {
        this(new long[measureCount][][], new long[groupCount], groupCount);
        Arrays.fill(lanes, NO_LANES);
    }

    private GroupSums(long[][][] lanes, long @Nullable [] rowCounts, int groupCount) {
        this.lanes = lanes;
        this.rowCounts = rowCounts;
        this.groupCount = groupCount;
    }

    /** Returns read-only sums with a group for each of {@code rowCount} rows. */
    static GroupSums wrapRows(long[][][] lanes, int rowCount) {
        return new GroupSums(lanes, null, rowCount);
    }

    int getGroupCount() {
        return groupCount;
    }

    long getRowCount(int groupId) {
        return rowCounts == null ? 1 : rowCounts[groupId];
    }

    long countRows() {
        return rowCounts == null ? groupCount : Arrays.stream(rowCounts).sum();
    }

    /** Returns the groups that have rows. */
    int[] listLiveGroups() {
        return AggregateSummary.listPositiveIndexes(Objects.requireNonNull(rowCounts));
    }

    long[][] getLanes(int measureIndex) {
        return measureIndex == NO_MEASURE ? NO_LANES : lanes[measureIndex];
    }

    long getSizeBytes() {
        long valueCount = rowCounts == null ? 0 : groupCount;
        for (long[][] measure : lanes) {
            for (long[] lane : measure) {
                valueCount += 1 + lane.length;
            }
        }
        return Long.BYTES * valueCount;
    }

    /** Returns a copy with at least {@code minGroupCount} groups. */
    GroupSums createCopy(int minGroupCount) {
        GroupSums copy = new GroupSums(lanes.clone(), rowCounts, groupCount);
        copy.reallocateArrays(Math.max(groupCount, minGroupCount));
        return copy;
    }

    void reserveGroups(int minGroupCount) {
        if (minGroupCount > groupCount) {
            reallocateArrays(minGroupCount);
        }
    }

    private void reallocateArrays(int newGroupCount) {
        groupCount = newGroupCount;
        rowCounts = Arrays.copyOf(Objects.requireNonNull(rowCounts), groupCount);
        for (int measureIndex = 0; measureIndex < lanes.length; measureIndex++) {
            long[][] measure = lanes[measureIndex].clone();
            for (int lane = 0; lane < measure.length; lane++) {
                if (measure[lane].length > 0) {
                    measure[lane] = Arrays.copyOf(measure[lane], groupCount);
                }
            }
            lanes[measureIndex] = measure;
        }
    }

    /**
     * Adds {@code sign} times group {@code sourceIds[i]} of {@code source} to group {@code targetIds[i]}, for each {@code i} below {@code count}.
     *
     * @param sourceMeasures for each measure of this instance, its index in {@code source}
     * @param targetIds null if all are 0
     */
    void addGroups(
            GroupSums source, int[] sourceMeasures, int[] sourceIds, int @Nullable [] targetIds, int count, int sign) {
        if (count == 0) {
            return;
        }
        long[] counts = Objects.requireNonNull(rowCounts);
        if (source.rowCounts != null) {
            addLane(source.rowCounts, sourceIds, counts, targetIds, count, sign);
        } else if (targetIds == null) {
            counts[0] += (long) sign * count;
        } else {
            for (int index = 0; index < count; index++) {
                counts[targetIds[index]] += sign;
            }
        }
        for (int measureIndex = 0; measureIndex < lanes.length; measureIndex++) {
            long[][] sourceLanes = source.getLanes(sourceMeasures[measureIndex]);
            for (int lane = sourceLanes.length - 1; lane >= 0; lane--) {
                if (sourceLanes[lane].length > 0) {
                    lanes[measureIndex] = reserveLane(lanes[measureIndex], lane, groupCount);
                    addLane(sourceLanes[lane], sourceIds, lanes[measureIndex][lane], targetIds, count, sign);
                }
            }
        }
    }

    /** Adds {@code sign} times {@code other}, which has the same groups and measures. */
    void addSums(GroupSums other, int sign) {
        int[] groupIds = Vectors.createIndexes(other.groupCount);
        reserveGroups(groupIds.length);
        addGroups(other, Vectors.createIndexes(lanes.length), groupIds, groupIds, groupIds.length, sign);
    }

    /** Like {@link #addGroups} for each of {@code rows} from {@code start} up to {@code end}, whose groups are in {@code groupIds}. */
    void addRows(GroupSums rows, int[] sourceMeasures, char[] groupIds, int start, int end, int sign) {
        long[] counts = Objects.requireNonNull(rowCounts);
        for (int index = start; index < end; index++) {
            counts[groupIds[index]] += sign;
        }
        for (int measureIndex = 0; measureIndex < lanes.length; measureIndex++) {
            long[][] sourceLanes = rows.getLanes(sourceMeasures[measureIndex]);
            for (int lane = sourceLanes.length - 1; lane >= 0; lane--) {
                if (sourceLanes[lane].length > 0) {
                    lanes[measureIndex] = reserveLane(lanes[measureIndex], lane, groupCount);
                    addRange(sourceLanes[lane], lanes[measureIndex][lane], groupIds, start, end, sign);
                }
            }
        }
    }

    private static void addRange(long[] source, long[] target, char[] groupIds, int start, int end, int sign) {
        for (int index = start; index < end; index++) {
            target[groupIds[index]] += sign * source[index];
        }
    }

    /** Returns {@code measure}, or a longer copy, in which {@code lane} is present. A new lane has {@code size} zeros. */
    static long[][] reserveLane(long[][] measure, int lane, int size) {
        long[][] reserved = measure;
        if (lane >= measure.length) {
            reserved = Arrays.copyOf(measure, lane + 1);
            Arrays.fill(reserved, measure.length, reserved.length, LongArrays.EMPTY_ARRAY);
        }
        if (reserved[lane].length == 0) {
            reserved[lane] = new long[size];
        }
        return reserved;
    }

    private static void addLane(
            long[] source, int[] sourceIds, long[] target, int @Nullable [] targetIds, int count, int sign) {
        if (targetIds == null) {
            long sum = 0;
            for (int index = 0; index < count; index++) {
                sum += source[sourceIds[index]];
            }
            target[0] += sign * sum;
            return;
        }
        for (int index = 0; index < count; index++) {
            target[targetIds[index]] += sign * source[sourceIds[index]];
        }
    }
}
