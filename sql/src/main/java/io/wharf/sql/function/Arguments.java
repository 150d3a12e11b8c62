package io.wharf.sql.function;

import io.wharf.data.DateTimes;
import io.wharf.data.Interval;
import io.wharf.data.SessionContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.TextFormat;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Typed access to the boxed arguments of one call. The typed getters require a non-NULL argument. */
final class Arguments {
    private final @Nullable Object[] values;
    private final List<SqlType> types;
    private final SessionContext session;

    Arguments(@Nullable Object[] values, List<SqlType> types, SessionContext session) {
        this.values = values;
        this.types = types;
        this.session = session;
    }

    int size() {
        return values.length;
    }

    SqlType getType(int index) {
        return types.get(index);
    }

    SqlType getElementType(int index) {
        return Objects.requireNonNull(types.get(index).elementType());
    }

    SessionContext getSession() {
        return session;
    }

    ZoneId getTimeZone() {
        return session.getTimeZone();
    }

    /** Returns null if the argument is NULL, or is optional and absent. */
    @Nullable
    Object findValue(int index) {
        return index < values.length ? values[index] : null;
    }

    Object getValue(int index) {
        return Objects.requireNonNull(values[index]);
    }

    boolean getBoolean(int index) {
        return (Boolean) getValue(index);
    }

    long getLong(int index) {
        return (Long) getValue(index);
    }

    int getInt(int index) {
        return (int) getLong(index);
    }

    /** Returns {@code defaultValue} if the optional argument is absent. */
    int getInt(int index, int defaultValue) {
        return index < values.length ? getInt(index) : defaultValue;
    }

    double getDouble(int index) {
        return (Double) getValue(index);
    }

    BigDecimal getDecimal(int index) {
        return (BigDecimal) getValue(index);
    }

    String getText(int index) {
        return (String) getValue(index);
    }

    /** Returns {@code defaultValue} if the optional argument is absent. */
    String getText(int index, String defaultValue) {
        return index < values.length ? getText(index) : defaultValue;
    }

    byte[] getBytes(int index) {
        return (byte[]) getValue(index);
    }

    Interval getInterval(int index) {
        return (Interval) getValue(index);
    }

    /** Returns a timestamp argument, or the midnight of a date argument. */
    long getTimestamp(int index) {
        return getType(index).kind() == TypeKind.DATE
                ? DateTimes.convertDateToTimestamp(getLong(index))
                : getLong(index);
    }

    /** Returns the zone whose calendar applies to a date or time argument: the session's for a timestamptz, else UTC. */
    ZoneId getCalendarZone(int index) {
        return getType(index).kind() == TypeKind.TIMESTAMPTZ ? getTimeZone() : ZoneOffset.UTC;
    }

    long getLocalTimestamp(int index) {
        return DateTimes.convertUtcToLocal(getTimestamp(index), getCalendarZone(index));
    }

    /** Returns the text that a client would receive for the argument. */
    String formatValue(int index) {
        return TextFormat.formatValue(getValue(index), getType(index), getTimeZone());
    }

    List<?> getList(int index) {
        return (List<?>) getValue(index);
    }
}
