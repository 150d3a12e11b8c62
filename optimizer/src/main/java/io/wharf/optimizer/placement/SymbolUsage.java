package io.wharf.optimizer.placement;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.wharf.data.SqlType;
import io.wharf.optimizer.rewrite.ExposedSymbols;
import io.wharf.optimizer.rewrite.LiveSymbols;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Tells how one plan reads its symbols, and creates further ones. */
final class SymbolUsage {
    private static final int MAX_REPEATED_EVALUATION_COUNT = 2;

    private final SymbolAllocator allocator;
    private final Set<Symbol> liveSymbols;
    private final Supplier<Set<Symbol>> conditionSymbols;
    private final Supplier<Set<Symbol>> joinKeySymbols;
    private final Supplier<Multiset<Symbol>> guardedReads;
    private final Supplier<ExposedSymbols> exposure;
    private final Set<Symbol> createdSymbols = new HashSet<>();

    SymbolUsage(Plan root) {
        allocator = SymbolAllocator.startAfter(root);
        liveSymbols = LiveSymbols.findLiveSymbols(root);
        conditionSymbols = Suppliers.memoize(() -> LiveSymbols.findConditionSymbols(root));
        joinKeySymbols = Suppliers.memoize(() -> LiveSymbols.findJoinKeySymbols(root));
        guardedReads = Suppliers.memoize(() -> countGuardedReads(root));
        exposure = Suppliers.memoize(() -> new ExposedSymbols(root));
    }

    /** Returns the symbols that {@code expression} reads whenever it is evaluated. */
    static Set<Symbol> findUnconditionalReads(Expression expression) {
        Set<Symbol> symbols = new HashSet<>();
        collectReads(expression, symbols::add, _ -> {});
        return symbols;
    }

    Symbol createSymbol(SqlType type) {
        Symbol symbol = allocator.createSymbol(type);
        createdSymbols.add(symbol);
        return symbol;
    }

    boolean isLive(Symbol symbol) {
        return liveSymbols.contains(symbol) || createdSymbols.contains(symbol);
    }

    List<Symbol> listLiveOutputs(Plan plan) {
        return plan.outputs().stream().filter(this::isLive).distinct().toList();
    }

    boolean hasFallibleDefinition(Symbol symbol) {
        return exposure.get().hasFallibleDefinition(symbol);
    }

    /** Returns whether the condition of a filter or a join depends on {@code symbol}. */
    boolean isReadByCondition(Symbol symbol) {
        return conditionSymbols.get().contains(symbol);
    }

    /** Returns whether the key of a join may depend on {@code symbol}. */
    boolean isReadByJoinKey(Symbol symbol) {
        return joinKeySymbols.get().contains(symbol);
    }

    /** Returns whether so many conditions and branches read {@code symbol} that they should not each compute it. */
    boolean isReadRepeatedly(Symbol symbol) {
        return guardedReads.get().count(symbol) > MAX_REPEATED_EVALUATION_COUNT;
    }

    private static Multiset<Symbol> countGuardedReads(Plan root) {
        Multiset<Symbol> reads = HashMultiset.create();
        Plans.forEachNode(root, node -> {
            Consumer<Symbol> unconditionalReads = node instanceof Plan.Project ? _ -> {} : reads::add;
            Plans.getExpressions(node).forEach(expression -> collectReads(expression, unconditionalReads, reads::add));
        });
        return reads;
    }

    private static void collectReads(
            Expression expression, Consumer<Symbol> unconditionalReads, Consumer<Symbol> conditionalReads) {
        if (expression instanceof Expression.Column(Symbol symbol)) {
            unconditionalReads.accept(symbol);
        }
        boolean skipsOperands = expression instanceof Expression.Case
                || expression instanceof Expression.Coalesce
                || expression instanceof Expression.And
                || expression instanceof Expression.Or;
        List<Expression> operands = Expressions.getOperands(expression);
        for (int index = 0; index < operands.size(); index++) {
            collectReads(
                    operands.get(index),
                    skipsOperands && index > 0 ? conditionalReads : unconditionalReads,
                    conditionalReads);
        }
    }
}
