package io.wharf.executor.local.runtime;

import io.wharf.sql.plan.Symbol;
import java.util.List;

/** A compiled subquery. {@code outerSymbols} are the columns of enclosing queries that it refers to. */
public record Subquery(Operator operator, List<Symbol> outerSymbols) {}
