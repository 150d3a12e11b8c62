package io.wharf.sql.function;

import static io.wharf.data.DateTimes.MICROS_PER_DAY;
import static io.wharf.data.DateTimes.MICROS_PER_HOUR;
import static io.wharf.data.DateTimes.MICROS_PER_MINUTE;
import static io.wharf.data.DateTimes.MICROS_PER_SECOND;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.DateTimes;
import io.wharf.data.Interval;
import io.wharf.data.ProjectionColumns;
import io.wharf.data.SqlType;
import io.wharf.data.TimeZones;
import io.wharf.data.TypeKind;
import io.wharf.data.TypeModifiers;
import io.wharf.data.ZoneOverrides;
import io.wharf.data.ZoneReference;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The functions of dates, times, timestamps and intervals. */
final class DateTimeFunctions {
    private static final String TIMESTAMPS = " for T in timestamp, timestamptz";
    private static final String EXTRACTABLE_TYPES = " for T in date, time, timestamp, timestamptz, interval";

    private DateTimeFunctions() {}

    static void defineAll(Registry registry) {
        defineClocks(registry);
        defineFields(registry);
        defineConstructors(registry);
        registry.define("timezone(T, timestamptz) -> timestamp for T in text, interval")
                .withFailureRule(FailureRule.TIME_UNIT)
                .withJava(call -> DateTimes.convertUtcToLocal(
                        call.getLong(1), parseZone(call, 0).resolveZone(call.getLong(1))));
        registry.define(ProjectionColumns.INTERVAL_FIELD_FUNCTION + "(interval, int4) -> int8")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> call.getLong(1) == 0
                        ? call.getInterval(0).months()
                        : call.getLong(1) == 1
                                ? call.getInterval(0).days()
                                : call.getInterval(0).microseconds());
        registry.define("wharf_make_interval(numeric, numeric, numeric) -> interval")
                .withJava(call -> Intervals.createInterval(
                        call.getDecimal(0).longValueExact(),
                        call.getDecimal(1).longValueExact(),
                        call.getDecimal(2).longValueExact()));
        registry.define("wharf_check_zone(text, text) -> bool")
                .withNullArguments()
                .withSession()
                .withJava(DateTimeFunctions::checkIndexZone);
        registry.define("timezone(T, timestamp) -> timestamptz for T in text, interval")
                .withFailureRule(FailureRule.TIME_UNIT)
                .withJava(call -> parseZone(call, 0).convertLocalToUtc(call.getLong(1)));
        registry.define("age(T, T) -> interval" + TIMESTAMPS)
                .withTimeZone()
                .withJava(call -> Intervals.computeAge(call.getLocalTimestamp(0), call.getLocalTimestamp(1)));
        registry.define("age(T) -> interval" + TIMESTAMPS)
                .withSession()
                .withJava(call -> Intervals.computeAge(
                        getLocalNow(call) - Intervals.getTimeOfDay(getLocalNow(call)), call.getLocalTimestamp(0)));
        registry.define("isfinite(date) -> bool")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withSql("isfinite({0})")
                .withJava(call -> !DateTimes.isInfiniteDate(call.getLong(0)));
        registry.define("isfinite(T) -> bool" + TIMESTAMPS)
                .withFailureRule(FailureRule.LEAKPROOF)
                .withSql("isfinite({0})")
                .withJava(call -> !DateTimes.isInfiniteTimestamp(call.getLong(0)));
        registry.define("justify_hours(interval) -> interval")
                .withJava(call -> Intervals.justifyInterval(call.getInterval(0), true, false));
        registry.define("justify_days(interval) -> interval")
                .withJava(call -> Intervals.justifyInterval(call.getInterval(0), false, true));
        registry.define("justify_interval(interval) -> interval")
                .withJava(call -> Intervals.justifyInterval(call.getInterval(0), true, true));
        registry.define("date_bin(interval, T, T) -> T" + TIMESTAMPS).withJava(DateTimeFunctions::computeBin);
        registry.define("to_char(T, text) -> text for T in timestamp, timestamptz, interval")
                .withTimeZone()
                .withJava(DateTimeFormatting::formatValue);
        registry.define("to_date(text, text) -> date")
                .withFailureRule(FailureRule.PARTIAL)
                .withJava(call -> DateTimeParsing.parseFields(call.getText(0), call.getText(1), call.getTimeZone())
                        .computeDate());
        registry.define("to_timestamp(text, text) -> timestamptz")
                .withFailureRule(FailureRule.PARTIAL)
                .withSession()
                .withJava(call -> DateTimeParsing.parseFields(call.getText(0), call.getText(1), call.getTimeZone())
                        .computeTimestamp());
    }

    /** Returns the date of a year in PostgreSQL's numbering, where -1 is 1 BC. */
    static LocalDate createDate(int year, int month, int day) {
        if (year == 0) {
            throw new WharfException(SqlState.DATETIME_FIELD_OVERFLOW, "date field value out of range: year 0");
        }
        return LocalDate.of(year < 0 ? year + 1 : year, month, day);
    }

    private static void defineClocks(Registry registry) {
        registry.define("now, transaction_timestamp() -> timestamptz", "current_timestamp(int4?) -> timestamptz")
                .withSession()
                .withJava(call -> roundToPrecision(call, call.getSession().getTransactionStartMicros()));
        registry.define("localtimestamp(int4?) -> timestamp")
                .withSession()
                .withJava(call -> roundToPrecision(call, getLocalNow(call)));
        registry.define("localtime(int4?) -> time")
                .withSession()
                .withJava(call -> roundToPrecision(call, Intervals.getTimeOfDay(getLocalNow(call))));
        registry.define("current_date() -> date")
                .withSession()
                .withJava(call -> DateTimes.convertTimestampToDate(getLocalNow(call)));
        registry.define("statement_timestamp() -> timestamptz")
                .withSession()
                .withJava(call -> call.getSession().getStatementStartMicros());
        registry.define("clock_timestamp() -> timestamptz")
                .withVolatility(Volatility.VOLATILE)
                .withJava(_ -> ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    }

    private static void defineFields(Registry registry) {
        registry.define("extract(text, T) -> numeric" + EXTRACTABLE_TYPES)
                .withFailureRule(FailureRule.TIME_UNIT)
                .withTimeZone()
                .withResultType(site -> DateTimeField.findField(site.findText(0))
                        .map(field -> SqlType.createNumeric(
                                field == DateTimeField.EPOCH ? 24 : 12,
                                field.getScale(site.getType(1).kind())))
                        .orElse(SqlType.NUMERIC))
                .withSqlRule(DateTimeFunctions::findExtractTemplate)
                .withJava(call -> extractField(call, call.getType(1).kind()));
        registry.define("date_part(text, T) -> float8" + EXTRACTABLE_TYPES)
                .withFailureRule(FailureRule.TIME_UNIT)
                .withTimeZone()
                .withSqlRule(site -> DateTimeField.findField(site.findText(0))
                                .filter(field -> field != DateTimeField.EPOCH)
                                .isPresent()
                        ? findExtractTemplate(site)
                        : null)
                .withJava(DateTimeFunctions::computeDatePart);
        registry.define("date_trunc(text, T) -> T" + TIMESTAMPS)
                .withFailureRule(FailureRule.TIME_UNIT)
                .withTimeZone()
                .withSqlRule(site -> DateTimeField.findField(site.findText(0))
                        .filter(field ->
                                field.compareTo(DateTimeField.SECOND) >= 0 && field.compareTo(DateTimeField.YEAR) <= 0)
                        .map(field -> "date_trunc('" + field.getName() + "', {1})")
                        .orElse(null))
                .withJava(call -> parseField(call).truncateTimestamp(call.getLong(1), call.getCalendarZone(1)));
        registry.define("date_trunc(text, timestamptz, text) -> timestamptz")
                .withJava(call -> parseField(call)
                        .truncateTimestamp(call.getLong(1), parseZone(call, 2).getCalendarZone()));
        registry.define("date_trunc(text, interval) -> interval")
                .withJava(call -> parseField(call).truncateInterval(call.getInterval(1)));
    }

    private static void defineConstructors(Registry registry) {
        registry.define("make_date(int4, int4, int4) -> date").withJava(DateTimeFunctions::makeDate);
        registry.define("make_time(int4, int4, float8) -> time").withJava(call -> makeTime(call, 0));
        registry.define("make_timestamp(int4, int4, int4, int4, int4, float8) -> timestamp")
                .withJava(DateTimeFunctions::makeTimestamp);
        registry.define("make_timestamptz(int4, int4, int4, int4, int4, float8, text?) -> timestamptz")
                .withSession()
                .withJava(call -> parseConstructorZone(call).convertLocalToUtc(makeTimestamp(call)));
        registry.define("make_interval(int4?, int4?, int4?, int4?, int4?, int4?, float8?) -> interval")
                .withJava(call -> Intervals.createInterval(
                        (long) Intervals.MONTHS_PER_YEAR * call.getInt(0, 0) + call.getInt(1, 0),
                        7L * call.getInt(2, 0) + call.getInt(3, 0),
                        Math.addExact(
                                call.getInt(4, 0) * MICROS_PER_HOUR + call.getInt(5, 0) * MICROS_PER_MINUTE,
                                call.size() > 6 ? convertSeconds(call.getDouble(6)) : 0)));
        registry.define("to_timestamp(float8) -> timestamptz")
                .withFailureRule(FailureRule.PARTIAL)
                .withJava(call -> Double.isInfinite(call.getDouble(0))
                        ? (long) Math.signum(call.getDouble(0)) * DateTimes.INFINITE_TIMESTAMP
                        : DateTimes.checkTimestamp(convertSeconds(call.getDouble(0))));
    }

    /** DuckDB has a year 0, and yields NULL for infinity. */
    private static @Nullable String findExtractTemplate(CallSite site) {
        TypeKind kind = site.getType(1).kind();
        DateTimeField field = DateTimeField.findField(site.findText(0)).orElse(null);
        if (field == null
                || kind == TypeKind.TIME
                || kind == TypeKind.INTERVAL
                || (kind == TypeKind.DATE && field.isTimeOfDay())) {
            return null;
        }
        return switch (field) {
            case MINUTE, HOUR, DAY, WEEK, MONTH, QUARTER, DOW, ISODOW, DOY ->
                Definition.guardTemplate("date_part('" + field.getName() + "', {1})", "isinf({1})");
            case YEAR -> Definition.guardTemplate("year({1})", "{1} < DATE '0001-01-01' OR isinf({1})");
            case EPOCH ->
                kind == TypeKind.DATE
                        ? null
                        : Definition.guardTemplate("CAST(epoch_us({1}) AS DECIMAL(19,0)) * 0.000001", "isinf({1})");
            default -> null;
        };
    }

    private static BigDecimal extractField(Arguments call, TypeKind kind) {
        DateTimeField field = parseField(call);
        return kind == TypeKind.INTERVAL
                ? field.extractFromInterval(call.getInterval(1))
                : field.extractFromTimestamp(call.getTimestamp(1), kind, call.getCalendarZone(1));
    }

    /** Rounds after the same steps as PostgreSQL, which computes {@code date_part} in double precision. */
    private static double computeDatePart(Arguments call) {
        DateTimeField field = parseField(call);
        if (field == DateTimeField.EPOCH && call.getValue(1) instanceof Interval interval) {
            int years = interval.months() / Intervals.MONTHS_PER_YEAR;
            double secondsPerDay = (double) MICROS_PER_DAY / MICROS_PER_SECOND;
            return (double) interval.microseconds() / MICROS_PER_SECOND
                    + secondsPerDay * 365.25 * years
                    + secondsPerDay * Intervals.DAYS_PER_MONTH * (interval.months() % Intervals.MONTHS_PER_YEAR)
                    + secondsPerDay * interval.days();
        }
        TypeKind kind = call.getType(1).kind();
        BigDecimal value = extractField(call, kind == TypeKind.DATE ? TypeKind.TIMESTAMP : kind);
        long unscaledValue = value.unscaledValue().longValueExact();
        long fractionMicros = field == DateTimeField.EPOCH ? 0 : unscaledValue % MICROS_PER_SECOND;
        double divisor = Math.powExact(10, value.scale());
        return (double) (unscaledValue - fractionMicros) / divisor + (double) fractionMicros / divisor;
    }

    private static DateTimeField parseField(Arguments call) {
        return DateTimeField.parseField(call.getText(0), call.getType(1));
    }

    /** The arguments are a zone and the name of the unique index that gets it. */
    private static boolean checkIndexZone(Arguments call) {
        if (call.findValue(0) instanceof String name && ZoneOverrides.isOverridden(name, call.getTimeZone())) {
            throw new WharfException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "unique index \"%s\" gives the time zone abbreviation \"%s\" another offset than the setting TimeZone does"
                                    .formatted(call.findValue(1), name))
                    .withHint("Use an IANA name such as Europe/Paris in the index or in its column.");
        }
        return true;
    }

    private static ZoneReference parseZone(Arguments call, int index) {
        if (!(call.getValue(index) instanceof Interval offset)) {
            return TimeZones.parseReference(call.getText(index), call.getTimeZone());
        }
        if (offset.months() != 0 || offset.days() != 0) {
            throw Results.createInvalidParameter("interval time zone must not include months or days");
        }
        return new ZoneReference(ZoneOffset.ofTotalSeconds(Math.toIntExact(offset.microseconds() / MICROS_PER_SECOND)));
    }

    /** In {@code make_timestamptz}, unlike in AT TIME ZONE, an offset is positive east of Greenwich. */
    private static ZoneReference parseConstructorZone(Arguments call) {
        if (call.size() <= 6) {
            return new ZoneReference(call.getTimeZone());
        }
        String name = call.getText(6);
        if (!name.isEmpty() && Character.isDigit(name.charAt(0))) {
            throw Results.createInvalidParameter("numeric time zone \"" + name + "\" must start with + or -");
        }
        Optional<ZoneOffset> offset;
        try {
            offset = TimeZones.findIsoOffset(name);
        } catch (WharfException outOfRange) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE, "numeric time zone \"" + name + "\" out of range", outOfRange);
        }
        return offset.map(ZoneReference::new).orElseGet(() -> parseZone(call, 6));
    }

    private static long getLocalNow(Arguments call) {
        return DateTimes.convertUtcToLocal(call.getSession().getTransactionStartMicros(), call.getTimeZone());
    }

    private static Object roundToPrecision(Arguments call, long microseconds) {
        return call.size() == 0
                ? microseconds
                : TypeModifiers.enforceModifiers(
                        microseconds,
                        SqlType.of(TypeKind.TIMESTAMP, Math.clamp(call.getLong(0), 0, 6)),
                        CastContext.EXPLICIT);
    }

    private static long convertSeconds(double seconds) {
        return Math.addExact(
                Math.multiplyExact(Intervals.roundToLong(seconds - seconds % 1), MICROS_PER_SECOND),
                Intervals.roundToLong(seconds % 1 * MICROS_PER_SECOND));
    }

    private static long makeDate(Arguments call) {
        return DateTimes.checkDate(
                createDate(call.getInt(0), call.getInt(1), call.getInt(2)).toEpochDay());
    }

    private static long makeTimestamp(Arguments call) {
        return DateTimes.convertDateToTimestamp(makeDate(call)) + makeTime(call, 3);
    }

    private static long makeTime(Arguments call, int hourIndex) {
        long hour = call.getLong(hourIndex);
        long minute = call.getLong(hourIndex + 1);
        long secondMicros = convertSeconds(call.getDouble(hourIndex + 2));
        long time = hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + secondMicros;
        if (hour < 0
                || minute < 0
                || minute > 59
                || secondMicros < 0
                || secondMicros > MICROS_PER_MINUTE
                || time > MICROS_PER_DAY) {
            throw new WharfException(SqlState.DATETIME_FIELD_OVERFLOW, "time field value out of range");
        }
        return time;
    }

    private static long computeBin(Arguments call) {
        Interval stride = call.getInterval(0);
        long timestamp = call.getLong(1);
        if (DateTimes.isInfiniteTimestamp(timestamp)) {
            return timestamp;
        }
        if (stride.months() != 0) {
            throw WharfException.createUnsupported("binning timestamps into intervals containing months or years");
        }
        long strideMicros = Math.addExact(Math.multiplyExact(MICROS_PER_DAY, stride.days()), stride.microseconds());
        if (strideMicros <= 0 || DateTimes.isInfiniteTimestamp(call.getLong(2))) {
            throw new WharfException(
                    SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero, and origin must be finite");
        }
        return DateTimes.checkTimestamp(
                timestamp - Math.floorMod(Math.subtractExact(timestamp, call.getLong(2)), strideMicros));
    }
}
