package io.wharf.engine.access;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Removes values from the errors of expressions. A view's own expression can fail on a row that the view hides. */
public final class RedactedErrors {
    /** The SQLSTATE classes in which a function quotes an argument that it takes for a name, such as a unit or a setting. */
    private static final Set<String> NAME_ERROR_CLASSES = Set.of("0A", "3D", "3F", "42");

    /** The beginnings of messages that are known to have no value. */
    private static final Pattern SAFE_PREFIX = Pattern.compile("division by zero|(smallint|integer|bigint) out of range"
            + "|numeric field overflow|(invalid input syntax|value too long) for type [a-z ]+(\\(\\d+\\))?");

    private static final Pattern POLICY_VIOLATION =
            Pattern.compile("(new|target) row violates row-level security policy");

    private RedactedErrors() {}

    /** Returns whether {@code error}, which a running query has raised, may show a value of a row. */
    public static boolean mayShowValue(WharfException error) {
        SqlState state = error.getSqlState();
        String message = String.valueOf(error.getMessage());
        if (state == SqlState.INSUFFICIENT_PRIVILEGE
                && POLICY_VIOLATION.matcher(message).lookingAt()) {
            return false;
        } else if (NAME_ERROR_CLASSES.contains(state.getCode().substring(0, 2))) {
            return state != SqlState.FEATURE_NOT_SUPPORTED || message.contains("\"") || message.contains("\\");
        }
        return (state.isDataException() || state == SqlState.PROGRAM_LIMIT_EXCEEDED || state == SqlState.INTERNAL_ERROR)
                && !(error.getDetail() == null && SAFE_PREFIX.matcher(message).matches());
    }

    /** Returns an error with the SQLSTATE of {@code error}, and none of its values. */
    public static WharfException removeValues(WharfException error) {
        Matcher prefix = SAFE_PREFIX.matcher(String.valueOf(error.getMessage()));
        String message = prefix.lookingAt()
                ? prefix.group()
                : error.getSqlState().name().toLowerCase(Locale.ROOT).replace('_', ' ');
        return new WharfException(error.getSqlState(), message, error)
                .withHint("The full message needs SELECT on the tables of the statement's views, and no row security.");
    }
}
