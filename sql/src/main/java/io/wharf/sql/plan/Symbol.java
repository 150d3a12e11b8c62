package io.wharf.sql.plan;

import io.wharf.data.SqlType;

/**
 * A column that a plan node defines. The id is unique within a statement, so a correlated subquery refers to an outer
 * column like to any other. Binding the same text against the same schema yields the same ids.
 */
public record Symbol(int id, SqlType type) {}
