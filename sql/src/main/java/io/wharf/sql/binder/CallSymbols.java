package io.wharf.sql.binder;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Symbol;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** Runs {@code binder} on sort or partition keys, whose volatile calls refer to the first equal one. */
    <T> T bindKeys(Supplier<T> binder) {
        boolean wasSharing = sharesVolatileCalls;
        sharesVolatileCalls = true;
        try {
            return binder.get();
        } finally {
            sharesVolatileCalls = wasSharing;
        }
    }

    /** Makes all later calls keys. Returns, for the symbol of each repeated volatile call, the column of the first. */
    Map<Symbol, Expression> shareVolatileCalls() {
        sharesVolatileCalls = true;
        Map<Symbol, Expression> firstCalls = new HashMap<>();
        for (List<Symbol> copies : Multimaps.asMap(symbols).values()) {
            copies.stream().skip(1).forEach(copy -> firstCalls.put(copy, new Expression.Column(copies.getFirst())));
        }
        return firstCalls;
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
