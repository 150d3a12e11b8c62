package io.wharf.common;

import java.io.Serializable;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** An error that reaches the client with a SQLSTATE and PostgreSQL's optional error fields. */
public final class WharfException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The table that rejected a write, and the column or the constraint at fault. If a domain rejected a value, {@code tableName} is empty. */
    public record Subject(
            String schemaName,
            String tableName,
            @Nullable String columnName,
            @Nullable String constraintName,
            @Nullable String domainName)
            implements Serializable {
        public Subject(
                String schemaName, String tableName, @Nullable String columnName, @Nullable String constraintName) {
            this(schemaName, tableName, columnName, constraintName, null);
        }
    }

    private final SqlState sqlState;
    private @Nullable Subject subject;
    private @Nullable String detail;
    private @Nullable String hint;
    private @Nullable String context;
    private @Nullable String routine;
    private int position;
    private Duration retryAfter = Duration.ZERO;

    public WharfException(SqlState sqlState, String message) {
        this(sqlState, message, null);
    }

    public WharfException(SqlState sqlState, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.sqlState = sqlState;
    }

    /** A refusal has no stack trace, which would cost as much as a small query. */
    private WharfException(String message, Duration retryAfter) {
        super(message, null, true, false);
        this.sqlState = SqlState.INSUFFICIENT_RESOURCES;
        this.retryAfter = retryAfter;
    }

    /** Returns the 0A000 error that names {@code feature}. */
    public static WharfException createUnsupported(String feature) {
        return new WharfException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
    }

    /** Returns the 53000 error, whose hint tells the client when to retry. */
    public static WharfException createOverloaded(String message, Duration retryAfter) {
        return new WharfException(message, retryAfter).withHint("retry_after_ms=" + retryAfter.toMillis());
    }

    /** Returns a copy of this result of {@link #createOverloaded}, whose hint has {@code advice} after the delay. */
    public WharfException copyRefusal(String advice) {
        WharfException copy = createOverloaded(String.valueOf(getMessage()), retryAfter);
        copy.detail = detail;
        copy.context = context;
        return copy.withHint(copy.hint + advice);
    }

    /** Returns the delay that the hint of {@link #createOverloaded} states, or zero for another error. */
    public Duration getRetryAfter() {
        return retryAfter;
    }

    public WharfException withDetail(String detail) {
        this.detail = detail;
        return this;
    }

    public WharfException withHint(String hint) {
        this.hint = hint;
        return this;
    }

    /** Sets where the error occurred, such as the line and column of COPY input. */
    public WharfException withContext(String context) {
        this.context = context;
        return this;
    }

    /** Sets the 1-based character position in the statement text. */
    public WharfException withPosition(int position) {
        this.position = position;
        return this;
    }

    /** Sets the name of the PostgreSQL function by which drivers recognize this error. */
    public WharfException withRoutine(String routine) {
        this.routine = routine;
        return this;
    }

    public @Nullable String getRoutine() {
        return routine;
    }

    public WharfException withSubject(Subject subject) {
        this.subject = subject;
        return this;
    }

    public @Nullable Subject getSubject() {
        return subject;
    }

    public SqlState getSqlState() {
        return sqlState;
    }

    public @Nullable String getDetail() {
        return detail;
    }

    public @Nullable String getHint() {
        return hint;
    }

    public @Nullable String getContext() {
        return context;
    }

    /** Returns the 1-based character position in the statement text, or 0 if there is none. */
    public int getPosition() {
        return position;
    }
}
