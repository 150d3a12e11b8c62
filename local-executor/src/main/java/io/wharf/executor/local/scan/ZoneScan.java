package io.wharf.executor.local.scan;

import io.wharf.executor.local.cache.SegmentReader;
import io.wharf.executor.local.column.Positions;
import io.wharf.executor.local.column.Zone;
import io.wharf.table.DeletionMask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a scan that falls in one zone.
 *
 * @param openRanges the ranges that the zone's bounds do not decide; the others hold for all of its rows
 * @param candidates null if every position of the zone is a candidate
 */
public record ZoneScan(
        SegmentScan segment,
        Zone zone,
        int openRanges,
        @Nullable Positions candidates) {
    /** Filtering this few candidates is cheaper than a visit to 32 child zones. */
    private static final int MIN_SPLIT_CANDIDATE_COUNT = 256;
    /** The same for candidates whose values are adjacent. */
    private static final int MIN_SPLIT_ENTRY_COUNT = 4096;

    /** Testing a range on a run of positions costs this many times less than processing a row. */
    private static final int RANGE_TEST_DISCOUNT = 16;

    public static long countCandidates(List<ZoneScan> zones) {
        long candidateCount = 0;
        for (ZoneScan zone : zones) {
            candidateCount += zone.getCandidateCount();
        }
        return candidateCount;
    }

    public static long sumCosts(List<ZoneScan> zones) {
        long cost = 0;
        for (ZoneScan zone : zones) {
            cost += zone.estimateCost();
        }
        return cost;
    }

    public SegmentReader getReader() {
        return segment.getReader();
    }

    public int getEnd() {
        return zone.getEnd(getReader().getRowCount());
    }

    public int getCandidateCount() {
        return candidates == null ? getEnd() - zone.getStart() : candidates.size();
    }

    /** Returns the least that {@link #findMatches} and the processing of its result cost, in rows. */
    public int estimateCost() {
        return candidates == null && openRanges != 0 ? getCandidateCount() / RANGE_TEST_DISCOUNT : getCandidateCount();
    }

    public boolean canSplit() {
        return zone.level() > 0 && getCandidateCount() >= MIN_SPLIT_CANDIDATE_COUNT;
    }

    /** Returns the child zones in which a row can match. */
    public List<ZoneScan> splitZone() {
        List<ZoneScan> children = new ArrayList<>();
        for (Zone child : zone.getChildren(getReader().getRowCount())) {
            ZoneScan scan = segment.createZoneScan(child, openRanges, candidates);
            if (scan != null) {
                children.add(scan);
            }
        }
        return children;
    }

    /** Appends this zone or, as far as that decides an open range for some of them, its descendants. */
    public void collectZones(List<ZoneScan> zones) {
        if (canSplit()
                && (!getReader().isInIndexOrder() || getCandidateCount() >= MIN_SPLIT_ENTRY_COUNT)
                && hasOpenInequality()
                && hasDecidedChild()) {
            splitZone().forEach(child -> child.collectZones(zones));
        } else {
            zones.add(this);
        }
    }

    private boolean hasDecidedChild() {
        for (Zone child : zone.getChildren(getReader().getRowCount())) {
            ZoneScan scan = segment.createZoneScan(child, openRanges, null);
            if (scan == null || scan.openRanges != openRanges) {
                return true;
            }
        }
        return zone.countChildren(getReader().getRowCount()) == 1;
    }

    /** An index has already narrowed the candidates by an equality, so only the other ranges justify a split. */
    private boolean hasOpenInequality() {
        for (int remaining = openRanges; remaining != 0; remaining &= remaining - 1) {
            if (!segment.getFirstRange(remaining).isSingleValue()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the live candidates from {@code start} up to {@code end}, both within the zone, that are in all ranges, numbered as for {@link SegmentReader#getValues}. */
    public IntArrayList findMatches(int start, int end) {
        return candidates == null ? scanPositions(start, end) : filterCandidates(candidates.selectRange(start, end));
    }

    /** Like {@link #findMatches} for the candidates from index {@code fromIndex} up to {@code toIndex}. */
    IntArrayList findMatchesInSlice(int fromIndex, int toIndex) {
        return candidates == null
                ? scanPositions(zone.getStart() + fromIndex, zone.getStart() + toIndex)
                : filterCandidates(candidates.selectSlice(fromIndex, toIndex));
    }

    private IntArrayList filterCandidates(Positions selected) {
        IntArrayList rows;
        int remaining = openRanges;
        if (!getReader().isInIndexOrder()) {
            rows = selected.listPositions();
        } else if (remaining == 0) {
            rows = selected.listEntries();
        } else {
            rows = segment.getFirstRange(remaining).findMatchingEntries(getReader(), selected);
            remaining &= remaining - 1;
        }
        for (; remaining != 0 && !rows.isEmpty(); remaining &= remaining - 1) {
            segment.getFirstRange(remaining).retainMatches(getReader(), rows);
        }
        retainLive(rows);
        return rows;
    }

    /** Filters a bitmap of all positions, 64 at a time. */
    private IntArrayList scanPositions(int start, int end) {
        int firstPosition = start & -Long.SIZE;
        long[] words = new long[Math.ceilDiv(end - firstPosition, Long.SIZE)];
        if (words.length == 0) {
            return new IntArrayList();
        }
        DeletionMask deletions = getReader().getDeletions();
        for (int index = 0; index < words.length; index++) {
            words[index] = ~deletions.getWord(start / Long.SIZE + index);
        }
        words[0] &= -1L << start;
        words[words.length - 1] &= -1L >>> -end;
        for (int remaining = openRanges; remaining != 0; remaining &= remaining - 1) {
            segment.getFirstRange(remaining).retainMatches(getReader(), words, firstPosition, end);
        }
        return Positions.listSetBits(words, firstPosition);
    }

    private void retainLive(IntArrayList positions) {
        if (positions.isEmpty() || getReader().getDeletions().getDeletedCount() == 0) {
            return;
        }
        DeletionMask rowDeletions = getReader().findRowDeletions(positions.size());
        DeletionMask deletions = rowDeletions == null ? getReader().getDeletions() : rowDeletions;
        int[] resolved = rowDeletions == null ? getReader().resolvePositions(positions) : positions.elements();
        int liveCount = 0;
        int wordIndex = -1;
        long liveBits = 0;
        for (int start = 0; start < positions.size(); start += Long.SIZE) {
            long flags = 0;
            for (int index = Math.min(positions.size(), start + Long.SIZE) - 1; index >= start; index--) {
                int position = resolved[index];
                if (position / Long.SIZE != wordIndex) {
                    wordIndex = position / Long.SIZE;
                    liveBits = ~deletions.getWord(wordIndex);
                }
                flags = flags << 1 | (liveBits >>> position & 1);
            }
            liveCount = Positions.moveFlagged(positions.elements(), start, flags, liveCount);
        }
        positions.size(liveCount);
    }
}
