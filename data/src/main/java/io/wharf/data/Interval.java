package io.wharf.data;

/** A PostgreSQL interval. The three fields are independent; {@code equals} compares them one by one. */
public record Interval(int months, int days, long microseconds) {}
