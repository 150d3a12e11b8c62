package io.wharf.sql.plan;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import io.wharf.common.CancellationPoints;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares two subquery expressions, apart from the ids of the symbols and common tables that they define. */
public final class SubqueryMatcher {
    private final BiMap<Integer, Integer> symbolIds = HashBiMap.create();
    private final BiMap<Integer, Integer> commonTableIds = HashBiMap.create();

    private SubqueryMatcher() {}

    public static boolean areEquivalent(Expression left, Expression right) {
        Set<Symbol> outerSymbols = Expressions.getReferencedSymbols(left);
        SubqueryMatcher matcher = new SubqueryMatcher();
        outerSymbols.forEach(symbol -> matcher.symbolIds.put(symbol.id(), symbol.id()));
        return matcher.matchValues(left, right) && outerSymbols.equals(Expressions.getReferencedSymbols(right));
    }

    private boolean matchValues(@Nullable Object left, @Nullable Object right) {
        if (left instanceof List<?> leftItems && right instanceof List<?> rightItems) {
            return leftItems.size() == rightItems.size()
                    && IntStream.range(0, leftItems.size())
                            .allMatch(index -> matchValues(leftItems.get(index), rightItems.get(index)));
        }
        if (left == null || right == null || left.getClass() != right.getClass()) {
            return Objects.equals(left, right);
        }
        CancellationPoints.reportStep();
        return switch (left) {
            case Symbol symbol ->
                symbol.type().equals(((Symbol) right).type()) && pairIds(symbolIds, symbol.id(), ((Symbol) right).id());
            case Plan.CommonTable table
            when right instanceof Plan.CommonTable other ->
                pairIds(commonTableIds, table.id(), other.id())
                        && table.recursive() == other.recursive()
                        && matchValues(table.query(), other.query());
            case Plan.CommonTableScan scan
            when right instanceof Plan.CommonTableScan other ->
                commonTableIds.getOrDefault(scan.id(), scan.id()) == other.id()
                        && matchValues(scan.outputs(), other.outputs());
            case Expression.Constant constant -> constant.equals(right);
            case Record node
            when node.getClass().getPackageName().equals(Plan.class.getPackageName()) -> matchComponents(node, right);
            default -> left.equals(right);
        };
    }

    private boolean matchComponents(Record left, Object right) {
        try {
            for (RecordComponent component : left.getClass().getRecordComponents()) {
                if (!matchValues(
                        component.getAccessor().invoke(left),
                        component.getAccessor().invoke(right))) {
                    return false;
                }
            }
            return true;
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot read the components of " + left.getClass(), exception);
        }
    }

    /** Returns false if either id already has another partner. */
    private static boolean pairIds(BiMap<Integer, Integer> pairs, int leftId, int rightId) {
        if (!pairs.containsValue(rightId)) {
            pairs.putIfAbsent(leftId, rightId);
        }
        return Objects.equals(pairs.get(leftId), rightId);
    }
}
