package io.wharf.executor.local.scan;

import io.wharf.sql.plan.Expression;

/** A sort key in terms of the columns of a scanned table. */
public record SortField(Expression expression, boolean descending, boolean nullsFirst) {}
