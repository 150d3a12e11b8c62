package io.wharf.sql.binder;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Symbol;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The symbols of the aggregate or window calls of one SELECT. Equal calls share a symbol, unless they have a volatile operand. */
final class CallSymbols<C> {
    private ListMultimap<C, Symbol> symbols = LinkedListMultimap.create();
    private boolean sharesVolatileCalls;

    Symbol addCall(C call, Stream<Expression> operands, Supplier<Symbol> symbolFactory) {
        if (symbols.containsKey(call)
                && (sharesVolatileCalls
                        || operands.noneMatch(operand -> Expressions.getVolatility(operand) == Volatility.VOLATILE))) {
            return symbols.get(call).getFirst();
        }
        Symbol symbol = symbolFactory.get();
        symbols.put(call, symbol);
        return symbol;
    }

    /** Call it before ORDER BY and DISTINCT ON, whose expressions refer to equal ones of the select list. */
    void shareVolatileCalls() {
        sharesVolatileCalls = true;
    }

    Collection<Symbol> getSymbols() {
        return symbols.values();
    }

    boolean isEmpty() {
        return symbols.isEmpty();
    }

    void forEach(BiConsumer<C, Symbol> action) {
        symbols.forEach(action);
    }

    void mapCalls(UnaryOperator<C> mapper) {
        ListMultimap<C, Symbol> mapped = LinkedListMultimap.create();
        symbols.forEach((call, symbol) -> mapped.put(mapper.apply(call), symbol));
        symbols = mapped;
    }
}
