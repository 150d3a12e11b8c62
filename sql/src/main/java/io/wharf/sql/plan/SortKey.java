package io.wharf.sql.plan;

public record SortKey(Symbol symbol, boolean descending, boolean nullsFirst) {}
