package io.wharf.duckdb;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts DuckDB's error messages to exceptions, and carries exceptions of Java callbacks through DuckDB. */
final class DuckDbErrors {
    private record Rule(
            Pattern pattern, SqlState sqlState, @Nullable String message) {
        Rule(String regex, SqlState sqlState, @Nullable String message) {
            this(Pattern.compile(regex), sqlState, message);
        }
    }

    /** The first rule whose pattern occurs in the message applies. A rule without a message keeps DuckDB's. */
    private static final List<Rule> RULES = List.of(
            new Rule("(?i)^INTERRUPT Error", SqlState.QUERY_CANCELED, "canceling statement due to user request"),
            new Rule("^Out of Memory Error", SqlState.OUT_OF_MEMORY, null),
            new Rule("^IO Error.*No space left", SqlState.DISK_FULL, null),
            new Rule("^IO Error", SqlState.IO_ERROR, null),
            new Rule("^Permission Error", SqlState.INSUFFICIENT_PRIVILEGE, null),
            new Rule("^Not implemented Error", SqlState.FEATURE_NOT_SUPPORTED, null),
            new Rule(
                    "^Binder Error: .* must (be a constant|not be NULL)",
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a separator that is not a non-NULL constant is not supported"),
            new Rule(
                    "^INTERNAL Error: Failed to bind column reference",
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "this combination of correlated subqueries is not supported"),
            new Rule(
                    "^Binder Error: PERCENTILE",
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "percentile value is not between 0 and 1"),
            new Rule("(?i)^[\\w ]+: (division|modulo) by zero", SqlState.DIVISION_BY_ZERO, "division by zero"),
            new Rule(
                    "^[\\w ]+: More than one row returned by a subquery",
                    SqlState.CARDINALITY_VIOLATION,
                    "more than one row returned by a subquery used as an expression"),
            new Rule("^[\\w ]+: cannot take logarithm", SqlState.INVALID_ARGUMENT_FOR_LOGARITHM, null),
            new Rule("^[\\w ]+: cannot take square root", SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, null),
            new Rule("^Conversion Error: Could not convert string", SqlState.INVALID_TEXT_REPRESENTATION, null),
            new Rule(
                    "(?i)^(Out of Range|Conversion) Error.*\\b(date|timestamp|interval)",
                    SqlState.DATETIME_FIELD_OVERFLOW,
                    null),
            new Rule(
                    "^[\\w ]+: Overflow in (HUGEINT addition|SUM of DECIMAL)",
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "a sum exceeds 38 digits, or 18 before the point for a numeric of varying scale; cast its operands to a numeric(38, s) with a small scale"),
            createOverflowRule(16, "smallint"),
            createOverflowRule(32, "integer"),
            createOverflowRule(64, "bigint"),
            new Rule(
                    "^(Out of Range|Conversion) Error: (Overflow|Could not cast|Casting value).* DECIMAL",
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "numeric field overflow"),
            new Rule(
                    "^Out of Range Error: Overflow (in negation|in division|on abs)",
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "integer out of range"),
            new Rule("^(Out of Range|Conversion|Decimal) Error", SqlState.NUMERIC_VALUE_OUT_OF_RANGE, null),
            new Rule("(?i)^[\\w ]+: Max expression depth", SqlState.STATEMENT_TOO_COMPLEX, "statement is too complex"),
            new Rule("^Invalid Input Error", SqlState.INVALID_PARAMETER_VALUE, null));

    private static final String CALLBACK_PREFIX = "wharf-callback-failure-";

    /** The group that matches is a key of {@link #CALLBACK_FAILURES}. */
    private static final Pattern CALLBACK_FAILURE =
            Pattern.compile(CALLBACK_PREFIX + "([0-9a-f-]{36})|Could not read from file \"(.*?)\": ");

    private static final Pattern RAISED_ERROR =
            Pattern.compile("Invalid Input Error: ([0-9A-Z]{5}):(.*)", Pattern.DOTALL);
    private static final Pattern ERROR_CLASS = Pattern.compile("^[\\w ]+ Error: ");

    /** Bounded, because DuckDB discards some failures, such as those of constant folding or of a second worker. */
    private static final Cache<String, Throwable> CALLBACK_FAILURES = CacheBuilder.newBuilder()
            .maximumSize(10_000)
            .expireAfterWrite(Duration.ofMinutes(5))
            .build();

    private DuckDbErrors() {}

    private static Rule createOverflowRule(int bitCount, String typeName) {
        return new Rule(
                "^(Out of Range|Conversion) Error: .*(Overflow in \\w+ of|destination type|to type) INT" + bitCount,
                SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                typeName + " out of range");
    }

    /** Runs the body of a callback, and reports its failure to DuckDB with {@code setError}. */
    static long guardCallback(long callbackInfo, NativeFunction setError, Runnable body) {
        try {
            body.run();
        } catch (Throwable failure) {
            String token = UUID.randomUUID().toString();
            CALLBACK_FAILURES.put(token, failure);
            setError.callWithString(callbackInfo, CALLBACK_PREFIX + token);
        }
        return 0;
    }

    /** Makes {@code failure} the error of the query whose read of {@code path} has just failed. */
    static void recordReadFailure(String path, Throwable failure) {
        CALLBACK_FAILURES.put(path, failure);
    }

    static WharfException convertError(long messagePointer) {
        return convertError(NativeLibrary.readString(messagePointer));
    }

    static WharfException convertError(String message) {
        Matcher callback = CALLBACK_FAILURE.matcher(message);
        Throwable failure = callback.find()
                ? CALLBACK_FAILURES.asMap().remove(Objects.requireNonNullElse(callback.group(1), callback.group(2)))
                : null;
        if (failure != null) {
            return failure instanceof WharfException exception
                    ? exception
                    : new WharfException(SqlState.INTERNAL_ERROR, failure.toString(), failure);
        }
        Matcher raised = RAISED_ERROR.matcher(message);
        if (raised.matches()) {
            for (SqlState sqlState : SqlState.values()) {
                if (sqlState.getCode().equals(raised.group(1))) {
                    return new WharfException(sqlState, raised.group(2));
                }
            }
        }
        for (Rule rule : RULES) {
            if (rule.pattern().matcher(message).find()) {
                // Later lines quote the generated SQL or advise on DuckDB's settings.
                String firstLine = ERROR_CLASS
                        .matcher(message.lines().findFirst().orElse(""))
                        .replaceFirst("");
                return new WharfException(rule.sqlState(), Objects.requireNonNullElse(rule.message(), firstLine));
            }
        }
        return new WharfException(SqlState.INTERNAL_ERROR, message);
    }
}
