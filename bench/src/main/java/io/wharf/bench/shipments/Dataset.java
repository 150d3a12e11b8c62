package io.wharf.bench.shipments;

import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.OptionalInt;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The generated shipments. A row is a pure function of the seed and its position, so the client stores no rows.
 * Positions are in time order: the first {@link #getHistoryEnd} are the history, and ingest appends the rest.
 *
 * <p>The source rows of a MERGE are evenly spaced over the history. Four in five update a row, and the fifth is a late
 * row, which the initial load omits. An optional trial MERGE of the same size, on other rows, runs without load.
 */
public final class Dataset {
    /** How far the run has got. */
    public enum Stage {
        LOADED,
        BEFORE_MERGE,
        AFTER_MERGE
    }

    /** The values of {@code shipment_id}. */
    public enum Keys {
        INCREASING,
        RANDOM,
        UUID
    }

    /** The two MERGE statements. A source row's distance from the end of the history is its ordinal modulo the stride. */
    public enum Merge {
        MAIN(0, Stage.AFTER_MERGE, "corrections"),
        TRIAL(1, Stage.BEFORE_MERGE, "trial_corrections");

        private final int offset;
        private final Stage resultStage;
        private final String sourceTable;

        Merge(int offset, Stage resultStage, String sourceTable) {
            this.offset = offset;
            this.resultStage = resultStage;
            this.sourceTable = sourceTable;
        }

        public String getSourceTable() {
            return sourceTable;
        }

        boolean isApplied(Stage stage) {
            return stage.compareTo(resultStage) >= 0;
        }
    }

    public static final LocalDateTime TIME_ORIGIN = LocalDateTime.of(2026, 1, 1, 0, 0);

    /** The number of rows of an ingest commit. */
    public static final int BATCH_ROW_COUNT = 500;

    /** In the baseline profile, the data's clock advances by one second for this many rows, whatever the ingest rate is. */
    public static final int ROWS_PER_SECOND = 10;

    /** The code of NULL in an answer. No generated value has it. */
    public static final long NULL_CODE = Long.MIN_VALUE;

    private static final int LATE_ROW_PERIOD = 5;
    private static final long KEY_MASK = (1L << 62) - 1;

    private final long seed;
    private final Profile profile;
    private final Keys keys;
    private final WallClock wallClock;
    private final int mergeRowCount;
    private final boolean hasTrialMerge;
    private final int historyEnd;
    private final int stride;

    /** Requires that {@code mergeRowCount} is at most half of {@code loadedRowCount}. */
    public Dataset(
            long seed, int loadedRowCount, int mergeRowCount, boolean hasTrialMerge, Keys keys, Profile profile) {
        this.seed = seed;
        this.profile = profile;
        this.keys = keys;
        this.mergeRowCount = mergeRowCount;
        this.hasTrialMerge = hasTrialMerge;
        this.historyEnd = loadedRowCount + mergeRowCount / LATE_ROW_PERIOD * (hasTrialMerge ? 2 : 1);
        this.stride = historyEnd / Math.max(1, mergeRowCount);
        this.wallClock =
                new WallClock(historyEnd, hasLongHistory() ? ROWS_PER_SECOND : WallClock.INSERTED_ROWS_PER_SECOND);
    }

    /** Returns whether the rows have wall-clock times and the further columns, as in all profiles but the baseline. */
    public boolean isRealistic() {
        return profile != Profile.BASELINE;
    }

    public boolean isWide() {
        return profile == Profile.WIDE;
    }

    /** Returns whether the history arrived at {@link #ROWS_PER_SECOND}, although new rows follow the wall clock. */
    public boolean hasLongHistory() {
        return isWide();
    }

    public boolean hasUuidKeys() {
        return keys == Keys.UUID;
    }

    /** Returns the clock that gives the rows their times in a realistic dataset. */
    public WallClock getWallClock() {
        return wallClock;
    }

    public long getSeed() {
        return seed;
    }

    public int getHistoryEnd() {
        return historyEnd;
    }

    public int getMergeRowCount() {
        return mergeRowCount;
    }

    public List<Merge> listMerges() {
        return mergeRowCount == 0 ? List.of() : hasTrialMerge ? List.of(Merge.TRIAL, Merge.MAIN) : List.of(Merge.MAIN);
    }

    /** Returns the primary key, or the low bits of a uuid key. Random keys are a permutation of the 62-bit integers. */
    public long getShipmentId(int position) {
        if (keys != Keys.RANDOM) {
            return position + 1L;
        }
        long key = ((position + seed) * 0x9E3779B97F4A7C15L) & KEY_MASK;
        return ((key ^ (key >>> 31)) * 0xD6E8FEB86659FD93L) & KEY_MASK;
    }

    /** Returns the primary key as a JDBC parameter. A uuid has version 4, and its high bits are random. */
    public Object getKey(int position) {
        long id = getShipmentId(position);
        return hasUuidKeys() ? new UUID((Hashing.combineHash(seed, ~id) & ~0xF000L) | 0x4000, id | Long.MIN_VALUE) : id;
    }

    /** Returns the result of {@link #getShipmentId} for the row whose key is {@code key}. */
    public static long toShipmentId(UUID key) {
        return key.getLeastSignificantBits() ^ Long.MIN_VALUE;
    }

    /** Returns the microseconds from {@link #TIME_ORIGIN} to {@code time}. */
    public static long toMicros(LocalDateTime time) {
        return ChronoUnit.MICROS.between(TIME_ORIGIN, time);
    }

    public static OffsetDateTime toTime(long micros) {
        return TIME_ORIGIN.plus(micros, ChronoUnit.MICROS).atOffset(ZoneOffset.UTC);
    }

    /** Returns the time of {@code position} in the baseline profile, as an SQL timestamp. */
    public static LocalDateTime getTime(long position) {
        return TIME_ORIGIN.plusNanos(position * (1_000_000_000 / ROWS_PER_SECOND));
    }

    /** Returns the position of a MERGE's source row, in ascending order of {@code sourceIndex}. */
    int getSourcePosition(Merge merge, int sourceIndex) {
        return historyEnd - 1 - merge.offset - (mergeRowCount - 1 - sourceIndex) * stride;
    }

    /** Returns the MERGE that updates or inserts the row, if there is one. */
    public @Nullable Merge findMerge(int position) {
        int distance = historyEnd - 1 - position;
        if (distance < 0 || distance >= stride * mergeRowCount) {
            return null;
        }
        int offset = distance % stride;
        return offset == Merge.MAIN.offset
                ? Merge.MAIN
                : hasTrialMerge && offset == Merge.TRIAL.offset ? Merge.TRIAL : null;
    }

    /** Returns the position of a row that {@code merge} inserts, if there is one. */
    public OptionalInt findLatePosition(Merge merge) {
        return mergeRowCount < LATE_ROW_PERIOD
                ? OptionalInt.empty()
                : OptionalInt.of(getSourcePosition(merge, mergeRowCount - LATE_ROW_PERIOD));
    }

    /** Returns whether a MERGE inserts the row. */
    public boolean isLate(int position) {
        return findMerge(position) != null
                && (historyEnd - 1 - position) / stride % LATE_ROW_PERIOD == LATE_ROW_PERIOD - 1;
    }
}
