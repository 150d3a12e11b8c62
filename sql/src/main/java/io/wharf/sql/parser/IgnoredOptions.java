package io.wharf.sql.parser;

import com.google.common.collect.Range;
import com.google.common.primitives.Doubles;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RefreshSchedule;
import io.wharf.data.RowRetention;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.ast.StatementSyntax.Option;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses lists of options, most of which only tune PostgreSQL's heap storage. Those have no effect, but a misspelled one is an error. */
final class IgnoredOptions {
    private static final Set<String> ANALYZE_OPTIONS = Set.of("verbose", "skip_locked", "buffer_usage_limit");
    private static final Set<String> VACUUM_ONLY_OPTIONS = Keywords.splitWords("""
            full freeze analyze analyse disable_page_skipping index_cleanup process_main process_toast truncate parallel
            skip_database_stats only_database_stats""");
    private static final Pattern MEMORY_SIZE = Pattern.compile(" *(\\d+(?:\\.\\d*)?) *([kMGT]?B)? *");
    private static final List<String> MEMORY_UNITS = List.of("B", "kB", "MB", "GB", "TB");

    private IgnoredOptions() {}

    /** Parses the parenthesized options of {@code commandName}, which is VACUUM or ANALYZE. Returns whether FULL is on. */
    static boolean parseHousekeepingOptions(TokenStream tokens, String commandName) {
        boolean full = false;
        for (Option option : CopyParser.parseOptions(tokens)) {
            String name = option.name();
            if (!ANALYZE_OPTIONS.contains(name)
                    && !(commandName.equals("VACUUM") && VACUUM_ONLY_OPTIONS.contains(name))) {
                throw tokens.createError(
                        SqlState.SYNTAX_ERROR,
                        "unrecognized " + commandName + " option \"" + name + "\"",
                        option.offset());
            }
            String value = String.join(",", option.values());
            if (name.equals("buffer_usage_limit") && !isBufferLimit(value)) {
                throw createInvalidValue(name, value);
            } else if (name.equals("full")) {
                full = !value.matches("(?i)false|off|0");
            }
        }
        return full;
    }

    private static boolean isBufferLimit(String value) {
        Matcher size = MEMORY_SIZE.matcher(value);
        if (!size.matches()) {
            return false;
        }
        double byteCount = Double.parseDouble(size.group(1))
                * Math.pow(1024, MEMORY_UNITS.indexOf(Objects.requireNonNullElse(size.group(2), "kB")));
        return byteCount == 0 || (byteCount >= 128L << 10 && byteCount <= 16L << 30);
    }

    /** Parses the parenthesized list after WITH, SET or RESET, and returns the parameters of a retention or a refresh schedule, which alone have an effect. */
    static SchemaSyntax.StorageParameters parseStorageParameters(TokenStream tokens, boolean isReset) {
        Set<List<String>> names = new HashSet<>();
        Map<String, String> values = new HashMap<>();
        tokens.parseParenthesizedList(() -> {
            QualifiedName qualifiedName = tokens.parseQualifiedName();
            String name = qualifiedName.getLastPart();
            boolean hasEffect = (RowRetention.PARAMETERS.contains(name) || RefreshSchedule.PARAMETERS.contains(name))
                    && qualifiedName.getQualifier() == null;
            if (!hasEffect && !name.equals("fillfactor") && !name.startsWith("autovacuum_")) {
                WharfException error = tokens.createUnsupported("storage parameter \"" + name + "\"");
                throw name.matches(".*(retention|ttl|expir).*")
                        ? error.withHint("Use (retention_column = 'created_at', retention_period = '90 days').")
                        : error;
            } else if (!names.add(qualifiedName.parts())) {
                throw new WharfException(
                        SqlState.INVALID_PARAMETER_VALUE, "parameter \"" + name + "\" specified more than once");
            }
            String value = !isReset && tokens.accept("=") ? tokens.parseOptionValue() : "true";
            if (hasEffect) {
                values.put(name, value);
            } else if (!isReset && !isStorageValue(name, value)) {
                throw createInvalidValue(name, value);
            }
            return value;
        });
        return isReset
                ? new SchemaSyntax.StorageParameters(Map.of(), Set.copyOf(values.keySet()))
                : new SchemaSyntax.StorageParameters(Map.copyOf(values), Set.of());
    }

    private static boolean isStorageValue(String name, String value) {
        if (name.equals("autovacuum_enabled")) {
            return value.matches("(?i)t(r(ue?)?)?|f(a(l(se?)?)?)?|y(es?)?|no?|on|off?|[01]");
        }
        Range<Double> range = name.equals("fillfactor")
                ? Range.closed(10.0, 100.0)
                : name.endsWith("_scale_factor") ? Range.closed(0.0, 100.0) : Range.atLeast(-1.0);
        Double number = Doubles.tryParse(value.strip());
        return number != null && range.contains(number);
    }

    private static WharfException createInvalidValue(String name, String value) {
        return new WharfException(
                SqlState.INVALID_PARAMETER_VALUE,
                "value \"" + value + "\" is invalid or out of bounds for option \"" + name + "\"");
    }
}
