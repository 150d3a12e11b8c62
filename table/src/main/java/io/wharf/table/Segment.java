package io.wharf.table;

/** Rows, and which of them are deleted in one snapshot. */
public record Segment(SegmentData data, DeletionMask deletions) {}
