package io.wharf.engine.settings;

import com.google.common.base.Splitter;
import io.wharf.common.RoleQuota;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.TimeZones;
import io.wharf.engine.settings.Setting.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The value syntaxes of run-time parameters. A valid value whose behaviour Wharf lacks is error 0A000. */
final class Normalizers {
    private static final Pattern DURATION = Pattern.compile("\\s*([0-9]+(?:\\.[0-9]*)?)\\s*(us|ms|s|min|h|d)?\\s*");
    private static final Pattern SIZE = Pattern.compile("\\s*([0-9]+(?:\\.[0-9]*)?)\\s*(kB|MB|GB|TB)?\\s*");
    private static final List<String> SIZE_UNITS = List.of("kB", "MB", "GB", "TB");
    private static final String NO_LIMIT = "-1";
    private static final Pattern HOURS = Pattern.compile("[+-]?[0-9]{1,2}(\\.[0-9]+)?");
    private static final List<Map.Entry<String, Double>> MILLIS_BY_UNIT = List.of(
            Map.entry("d", 86_400_000d),
            Map.entry("h", 3_600_000d),
            Map.entry("min", 60_000d),
            Map.entry("s", 1000d),
            Map.entry("ms", 1d),
            Map.entry("us", 0.001));

    private Normalizers() {}

    static WharfException createInvalidValue(String name, String value) {
        return new WharfException(
                SqlState.INVALID_PARAMETER_VALUE, "invalid value for parameter \"%s\": \"%s\"".formatted(name, value));
    }

    private static WharfException createUnsupportedValue(String name, String value, String supportedValues) {
        return WharfException.createUnsupported("value \"%s\" of parameter \"%s\"".formatted(value, name))
                .withHint("Supported values: " + supportedValues + ".");
    }

    static Normalizer rejectChanges() {
        return (name, _) -> {
            throw new WharfException(
                    SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"%s\" cannot be changed".formatted(name));
        };
    }

    static String acceptText(String name, String value) {
        return value;
    }

    static String normalizeCount(String name, String value) {
        if (!value.matches("[1-9][0-9]{0,5}")) {
            throw createInvalidValue(name, value);
        }
        return value;
    }

    static String normalizeCountLimit(String name, String value) {
        return value.equals(NO_LIMIT) ? value : normalizeCount(name, value);
    }

    /** Prints a size in the largest unit that divides it. */
    static String normalizeSizeLimit(String name, String value) {
        long kibibytes = parseSizeLimit(name, value) >> 10;
        if (kibibytes <= 0) {
            return Long.toString(kibibytes);
        }
        int unitIndex = Math.min(Long.numberOfTrailingZeros(kibibytes) / 10, SIZE_UNITS.size() - 1);
        return (kibibytes >> (10 * unitIndex)) + SIZE_UNITS.get(unitIndex);
    }

    /** Returns bytes, or -1 for no limit. A number without a unit counts kB. */
    static long parseSizeLimit(String name, String value) {
        if (value.equals(NO_LIMIT)) {
            return RoleQuota.NO_LIMIT;
        }
        Matcher matcher = SIZE.matcher(value);
        if (!matcher.matches()) {
            throw createInvalidValue(name, value)
                    .withHint("Valid units for this parameter are \"kB\", \"MB\", \"GB\", and \"TB\".");
        }
        int unitIndex = matcher.group(2) == null ? 0 : SIZE_UNITS.indexOf(matcher.group(2));
        return (long) Math.scalb(Double.parseDouble(matcher.group(1)), 10 * (unitIndex + 1));
    }

    static String normalizeBoolean(String name, String value) {
        return switch (value.trim().toLowerCase(Locale.ROOT)) {
            case "on", "true", "t", "yes", "y", "1" -> "on";
            case "off", "false", "f", "no", "n", "0" -> "off";
            default ->
                throw new WharfException(
                        SqlState.INVALID_PARAMETER_VALUE, "parameter \"%s\" requires a Boolean value".formatted(name));
        };
    }

    static Normalizer acceptOneOf(String... choices) {
        List<String> choiceList = List.of(choices);
        return (name, value) -> {
            String choice = value.toLowerCase(Locale.ROOT);
            if (!choiceList.contains(choice)) {
                throw createInvalidValue(name, value)
                        .withHint("Available values: " + String.join(", ", choiceList) + ".");
            }
            return choice;
        };
    }

    /** Accepts the values of {@code syntax} that normalize to one of {@code supportedValues}. */
    static Normalizer restrictValues(Normalizer syntax, String... supportedValues) {
        List<String> supportedList = List.of(supportedValues);
        return (name, value) -> {
            String normalized = syntax.normalizeValue(name, value);
            if (!supportedList.contains(normalized)) {
                throw createUnsupportedValue(name, value, String.join(", ", supportedList));
            }
            return normalized;
        };
    }

    /** Accepts UTF8, and SQL_ASCII, which asks for no conversion. */
    static String normalizeEncoding(String name, String value) {
        return switch (value.replaceAll("[^A-Za-z0-9]", "").toUpperCase(Locale.ROOT)) {
            case "UTF8", "UNICODE" -> "UTF8";
            case "SQLASCII" -> "SQL_ASCII";
            default -> throw createUnsupportedValue(name, value, "UTF8, SQL_ASCII");
        };
    }

    static String normalizeDateStyle(String name, String value) {
        for (String part : Splitter.on(',').trimResults().split(value.toLowerCase(Locale.ROOT))) {
            switch (part) {
                case "iso", "mdy", "us", "noneuro", "noneuropean", "default" -> {}
                case "sql", "postgres", "german", "dmy", "ymd", "euro", "european" ->
                    throw createUnsupportedValue(name, value, "\"ISO, MDY\"");
                default -> throw createInvalidValue(name, value);
            }
        }
        return "ISO, MDY";
    }

    /** Accepts a zone name, a POSIX offset, or a number of hours east of UTC. */
    static String normalizeTimeZone(String name, String value) {
        String zoneName = HOURS.matcher(value).matches()
                ? formatPosixOffset(Math.round(Double.parseDouble(value) * 60))
                : TimeZones.findCanonicalName(value).orElse(value.toUpperCase(Locale.ROOT));
        if (TimeZones.findZone(zoneName).isEmpty()) {
            throw createInvalidValue(name, value);
        }
        return zoneName;
    }

    private static String formatPosixOffset(long minutesEast) {
        long minutes = Math.abs(minutesEast);
        String digits = "%02d".formatted(minutes / 60) + (minutes % 60 == 0 ? "" : ":%02d".formatted(minutes % 60));
        return minutesEast < 0 ? "<-" + digits + ">+" + digits : "<+" + digits + ">-" + digits;
    }

    /** Prints a duration in the largest unit that divides it. */
    static String normalizeDuration(String name, String value) {
        long millis = parseMillis(name, value);
        for (Map.Entry<String, Double> unit : MILLIS_BY_UNIT) {
            if (millis > 0 && millis % unit.getValue() == 0) {
                return Math.round(millis / unit.getValue()) + unit.getKey();
            }
        }
        return "0";
    }

    static long parseMillis(String name, String value) {
        Matcher matcher = DURATION.matcher(value);
        if (!matcher.matches()) {
            throw createInvalidValue(name, value)
                    .withHint("Valid units for this parameter are \"us\", \"ms\", \"s\", \"min\", \"h\", and \"d\".");
        }
        double millis = Double.parseDouble(matcher.group(1));
        for (Map.Entry<String, Double> unit : MILLIS_BY_UNIT) {
            if (unit.getKey().equals(matcher.group(2))) {
                millis *= unit.getValue();
            }
        }
        if (millis > Integer.MAX_VALUE) {
            throw createInvalidValue(name, value).withHint("The maximum is " + Integer.MAX_VALUE + " ms.");
        }
        return (long) Math.rint(millis);
    }
}
