package io.wharf.data.format;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RangeValue;
import io.wharf.data.SqlType;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text and binary formats of ranges. */
final class RangeFormat {
    private static final Pattern RANGE = Pattern.compile("([\\[(])([^,\\])]*),([^,\\])]*)([\\])])");
    private static final int EMPTY_FLAG = 1;
    private static final int INCLUDES_LOWER_FLAG = 2;
    private static final int INCLUDES_UPPER_FLAG = 4;
    private static final int NO_LOWER_FLAG = 8;
    private static final int NO_UPPER_FLAG = 16;

    private RangeFormat() {}

    static RangeValue parseRange(String text, SqlType type, ZoneId timeZone) {
        String trimmed = TextFormat.WHITE_SPACE.trimFrom(text);
        Matcher matcher = RANGE.matcher(trimmed);
        if (trimmed.equalsIgnoreCase("empty")) {
            return RangeValue.EMPTY;
        } else if (!matcher.matches()) {
            throw new WharfException(SqlState.INVALID_TEXT_REPRESENTATION, "malformed range literal: \"" + text + "\"");
        }
        return RangeValue.createRange(
                type,
                parseBound(matcher.group(2), type, timeZone),
                matcher.group(1).equals("["),
                parseBound(matcher.group(3), type, timeZone),
                matcher.group(4).equals("]"));
    }

    private static @Nullable Long parseBound(String text, SqlType type, ZoneId timeZone) {
        return text.isEmpty()
                ? null
                : (Long) TextFormat.parseValue(text.replace("\"", ""), RangeValue.getBoundType(type), timeZone);
    }

    static String formatRange(RangeValue range, SqlType type, ZoneId timeZone) {
        return range.isEmpty()
                ? "empty"
                : (range.lower().isAfter() ? "(" : "[") + formatBound(range.lower(), type, timeZone) + ","
                        + formatBound(range.upper(), type, timeZone)
                        + (range.upper().isAfter() ? "]" : ")");
    }

    private static String formatBound(RangeValue.Bound bound, SqlType type, ZoneId timeZone) {
        String text =
                bound.isFinite() ? TextFormat.formatValue(bound.value(), RangeValue.getBoundType(type), timeZone) : "";
        return text.contains(" ") ? '"' + text + '"' : text;
    }

    static RangeValue readRange(ByteBuffer input, SqlType type) {
        int flags = input.get();
        return (flags & EMPTY_FLAG) != 0
                ? RangeValue.EMPTY
                : RangeValue.createRange(
                        type,
                        (flags & NO_LOWER_FLAG) != 0 ? null : readBound(input, type),
                        (flags & INCLUDES_LOWER_FLAG) != 0,
                        (flags & NO_UPPER_FLAG) != 0 ? null : readBound(input, type),
                        (flags & INCLUDES_UPPER_FLAG) != 0);
    }

    private static long readBound(ByteBuffer input, SqlType type) {
        int length = input.getInt();
        return BinaryFormat.parseLong(BinaryFormat.readBytes(input, length), 0, length, RangeValue.getBoundType(type));
    }

    static void writeRange(RangeValue range, SqlType type, OutputBuffer output) {
        int lowerFlag =
                !range.lower().isFinite() ? NO_LOWER_FLAG : range.lower().isAfter() ? 0 : INCLUDES_LOWER_FLAG;
        int upperFlag =
                !range.upper().isFinite() ? NO_UPPER_FLAG : range.upper().isAfter() ? INCLUDES_UPPER_FLAG : 0;
        output.writeByte(range.isEmpty() ? EMPTY_FLAG : lowerFlag | upperFlag);
        for (RangeValue.Bound bound : List.of(range.lower(), range.upper())) {
            if (bound.isFinite()) {
                output.writeInt(RangeValue.getBoundType(type).kind().getStorageLength());
                BinaryFormat.writeLong(bound.value(), RangeValue.getBoundType(type), output);
            }
        }
    }
}
