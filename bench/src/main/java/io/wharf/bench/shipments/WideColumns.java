package io.wharf.bench.shipments;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The 185 columns that the wide profile adds. The details never change. An update records one kind of event: it adds 1 to that kind's
 * count and to {@code scan_count}, and sets three more columns to values that follow from the row's other columns.
 */
public final class WideColumns {
    public static final int EVENT_KIND_COUNT = 5;
    public static final int DETAIL_COUNT = 165;

    /** The types of {@link #listEventValues}. */
    public static final List<String> EVENT_TYPES = List.of("integer", "text", "timestamptz");

    /** Is 1 for a row whose event columns agree with each other and with {@code scan_count}, and otherwise 0. */
    public static final String CONSISTENCY_SQL = "CASE WHEN scan_count = %s AND %s THEN 1 ELSE 0 END"
            .formatted(
                    formatForEachEvent("event#_count", " + "),
                    formatForEachEvent(
                            "CASE WHEN event#_count = 0 THEN event#_location IS NULL AND event#_code IS NULL AND event#_at IS NULL"
                                    + " ELSE event#_location = origin_id + # AND event#_code = tracking_code AND event#_at = created_at END",
                            " AND "));

    static final String DEFINITIONS = IntStream.range(0, DETAIL_COUNT)
                    .mapToObj(index -> ", " + getDetailName(index) + " " + getDetailKind(index).type)
                    .collect(Collectors.joining())
            + formatForEachEvent(
                    ", event#_count integer DEFAULT 0, event#_location integer, event#_code text, event#_at timestamptz",
                    "");

    private static final String COPIED_EVENTS = "\t0\t\\N\t\\N\t\\N".repeat(EVENT_KIND_COUNT);
    private static final String TEXT_PREFIX = "REF-";

    private enum DetailKind {
        FLAG("smallint", 2),
        MEASURE("integer", 14),
        IDENTIFIER("bigint", 36),
        CATEGORY("text", 6),
        /** NULL in three rows of four. */
        REFERENCE("text", 40);

        private static final DetailKind[] KINDS = values();

        final String type;
        final int bitCount;

        DetailKind(String type, int bitCount) {
            this.type = type;
            this.bitCount = bitCount;
        }

        boolean isText() {
            return this == CATEGORY || this == REFERENCE;
        }
    }

    private WideColumns() {}

    public static String getDetailName(int index) {
        return "detail" + index;
    }

    /** Returns the value of a detail, coded as in an answer. */
    public static long getDetailCode(Shipment row, int index) {
        long number = getDetailNumber(row, index);
        return number < 0
                ? Dataset.NULL_CODE
                : getDetailKind(index).isText() ? (TEXT_PREFIX + number).hashCode() : number;
    }

    /** Returns the names of the columns that get {@link #listEventValues}. */
    public static List<String> listEventColumns(int eventKind) {
        return Stream.of("_location", "_code", "_at")
                .map(suffix -> "event" + eventKind + suffix)
                .toList();
    }

    public static List<Object> listEventValues(Shipment row, int eventKind) {
        return List.of(row.getOriginId() + eventKind, row.getTrackingCode(), Dataset.toTime(row.getCreatedMicros()));
    }

    /** Returns the assignments that record an event. {@code formatValue} gives the SQL for each of {@link #listEventColumns}. */
    public static String formatAssignments(int eventKind, UnaryOperator<String> formatValue) {
        return "scan_count = shipments.scan_count + 1, event%1$d_count = shipments.event%1$d_count + 1"
                        .formatted(eventKind)
                + listEventColumns(eventKind).stream()
                        .map(name -> ", " + name + " = " + formatValue.apply(name))
                        .collect(Collectors.joining());
    }

    /** Appends the fields of a new row in COPY format. */
    static void appendCopyFields(Shipment row, StringBuilder text) {
        for (int index = 0; index < DETAIL_COUNT; index++) {
            long number = getDetailNumber(row, index);
            if (number < 0) {
                text.append("\t\\N");
            } else {
                text.append('\t')
                        .append(getDetailKind(index).isText() ? TEXT_PREFIX : "")
                        .append(number);
            }
        }
        text.append(COPIED_EVENTS);
    }

    private static DetailKind getDetailKind(int index) {
        return DetailKind.KINDS[index % DetailKind.KINDS.length];
    }

    /** Returns -1 for NULL. A MERGE inserts no details. */
    private static long getDetailNumber(Shipment row, int index) {
        long bits = Hashing.combineHash(Hashing.combineHash(index, row.getPosition()), index);
        DetailKind kind = getDetailKind(index);
        return row.isLate() || (kind == DetailKind.REFERENCE && (bits & 3) != 0)
                ? -1
                : bits >>> (Long.SIZE - kind.bitCount);
    }

    private static String formatForEachEvent(String pattern, String separator) {
        return IntStream.range(0, EVENT_KIND_COUNT)
                .mapToObj(kind -> pattern.replace("#", Integer.toString(kind)))
                .collect(Collectors.joining(separator));
    }
}
