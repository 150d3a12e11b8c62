package io.wharf.sql.plan;

import io.wharf.data.SqlType;
import org.jspecify.annotations.Nullable;

/** Creates symbols with consecutive ids, so that equal plans are rewritten to equal plans. */
public final class SymbolAllocator {
    /** The plan whose ids are not to be reused, until the first allocation has read them. Most rewrites allocate nothing. */
    private @Nullable Plan unvisitedPlan;

    private int nextId;

    /** Returns an allocator whose first id is 0. */
    public SymbolAllocator() {}

    /** Returns an allocator whose symbols differ from all that {@code plan} defines or reads. */
    public static SymbolAllocator startAfter(Plan plan) {
        SymbolAllocator allocator = new SymbolAllocator();
        allocator.unvisitedPlan = plan;
        return allocator;
    }

    public Symbol createSymbol(SqlType type) {
        if (unvisitedPlan != null) {
            Plans.getFreeSymbols(unvisitedPlan).forEach(this::reserveSymbol);
            Plans.forEachNode(unvisitedPlan, node -> node.outputs().forEach(this::reserveSymbol));
            unvisitedPlan = null;
        }
        Symbol symbol = new Symbol(nextId, type);
        reserveSymbol(symbol);
        return symbol;
    }

    private void reserveSymbol(Symbol symbol) {
        nextId = Math.max(nextId, Math.incrementExact(symbol.id()));
    }
}
