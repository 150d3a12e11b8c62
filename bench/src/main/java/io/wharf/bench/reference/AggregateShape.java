package io.wharf.bench.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A query that aggregates a window.
 *
 * @param filter the attribute that has a parameter, or {@link Attribute#NONE} for the whole company
 * @param grouping the attribute whose cells determine the answer
 * @param key the grouping column of the answer, unless that has one row or is by calendar bucket
 * @param limit if positive, the answer has this many groups with the highest second measure
 */
record AggregateShape(
        String name,
        Attribute filter,
        Attribute grouping,
        @Nullable Key key,
        boolean isCalendar,
        List<Measure> measures,
        int limit) {
    /** @param getCode maps a group to the column's value, coded as in an answer */
    record Key(String sql, String join, IntToLongFunction getCode) {}

    static AggregateShape createTotals(String name, Attribute filter, Attribute grouping, Measure... measures) {
        return new AggregateShape(name, filter, grouping, null, false, List.of(measures), 0);
    }

    static AggregateShape createGroups(String name, Attribute filter, Attribute grouping, Key key, int limit) {
        return new AggregateShape(name, filter, grouping, key, false, List.of(Measure.COUNT, Measure.CHARGE), limit);
    }

    static AggregateShape createCalendar(String name, Attribute filter) {
        return new AggregateShape(name, filter, Attribute.NONE, null, true, List.of(Measure.COUNT, Measure.CHARGE), 0);
    }

    int getKeyCount() {
        return key != null || isCalendar ? 1 : 0;
    }

    /** Returns the statement. The first column has the shape's name, which identifies it in the server's query history. */
    String formatSql(String condition, String calendarUnit, boolean returnsNow) {
        List<String> columns = new ArrayList<>();
        if (getKeyCount() > 0) {
            columns.add(key != null ? key.sql() : "date_trunc('" + calendarUnit + "', created_at)");
        }
        measures.forEach(measure -> columns.add(measure.sql()));
        columns.set(0, columns.getFirst() + " AS " + name);
        if (returnsNow) {
            columns.add("now()");
        }
        return "SELECT " + String.join(", ", columns) + " FROM shipments s" + (key == null ? "" : key.join())
                + " WHERE "
                + switch (filter) {
                    case CUSTOMER -> "s.customer_id = ? AND ";
                    case CARRIER -> "s.carrier_id = ? AND ";
                    default -> "";
                }
                + condition
                + (getKeyCount() > 0 ? " GROUP BY 1" : "")
                + (isCalendar ? " ORDER BY 1" : "")
                + (limit > 0 ? " ORDER BY 3 DESC LIMIT " + limit : "");
    }

    Window createWindow(int filterGroup, long startMicros, long endMicros, long bucketMicros) {
        return new Window(
                filter,
                filterGroup,
                startMicros,
                endMicros,
                grouping,
                isCalendar ? bucketMicros : 0,
                measures.contains(Measure.MAX_WEIGHT));
    }
}
