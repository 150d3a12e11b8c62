package io.wharf.data;

import java.util.List;

/** A CHECK constraint. {@code sql} is the text of its condition, which reads the columns {@code columnIds}. */
public record CheckConstraint(String name, String sql, List<Integer> columnIds) {}
