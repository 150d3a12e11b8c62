package io.wharf.cluster.differential;

import com.google.common.collect.ImmutableMultiset;
import java.util.Set;
import java.util.regex.Pattern;

/** How Wharf's outcome of one statement of a suite relates to PostgreSQL's. */
enum Verdict {
    SAME(false),
    SAME_ERROR(false),
    /** Not sent to Wharf: the statement acts outside its database, or exceeds the oracle's privileges or limits. */
    SKIPPED(false),
    /** Both succeed with different rows, which depend on the clock, the planner or the catalogs. */
    SERVER_SPECIFIC(false),
    /** Wharf fails, and names an unsupported feature or an undefined object. */
    REFUSED(false),
    /** Only Wharf fails, with another SQLSTATE. */
    REJECTED(false),
    /** Both fail, with different SQLSTATEs. */
    OTHER_SQLSTATE(false),
    /** The results differ only in the order, or a LIMIT's choice, of rows that the outermost ORDER BY does not distinguish. */
    TIED_ROWS(false),
    /** PostgreSQL's own rows depend on its plan, input order or random numbers. The row count and the columns that do not are equal. */
    UNSPECIFIED(false),
    /** Only PostgreSQL fails, and it returns Wharf's result with another plan or input order. */
    PLAN_DEPENDENT_ERROR(false),
    /** PostgreSQL reports the statement as unsupported, and Wharf runs it. */
    EXTENSION(false),
    OTHER_COLUMNS(true),
    OTHER_ROWS(true),
    OTHER_ORDER(true),
    /** Only PostgreSQL fails. */
    ACCEPTED(true),
    INTERNAL_ERROR(true),
    CRASH(true);

    private static final Set<String> REFUSAL_STATES = Set.of("0A000", "42883", "42P01", "42704");
    private static final Pattern SERVER_SPECIFIC_SQL = Pattern.compile(
            "(?i)^(explain|show)\\b|\\b(now|\\w+(?<!to|make)_timestamp|timeofday|version)\\s*\\("
                    + "|\\b(current_(?!schema)\\w+|session_user|(?<=select )user|localtime\\w*|pg_(?!typeof|input_|size_)\\w+|information_schema|regclass::oid)\\b");

    private final boolean isFailure;

    Verdict(boolean isFailure) {
        this.isFailure = isFailure;
    }

    boolean isFailure() {
        return isFailure;
    }

    static Verdict compareOutcomes(String sql, Outcome expected, Outcome actual) {
        if (actual.sqlState().startsWith("XX")) {
            return INTERNAL_ERROR;
        }
        if (expected.lines().equals(actual.lines())) {
            return expected.isError() ? SAME_ERROR : SAME;
        }
        if (actual.isError()) {
            return REFUSAL_STATES.contains(actual.sqlState())
                    ? REFUSED
                    : expected.isError() ? OTHER_SQLSTATE : REJECTED;
        }
        if (expected.isError()) {
            return expected.sqlState().equals("0A000") ? EXTENSION : ACCEPTED;
        }
        if (SERVER_SPECIFIC_SQL.matcher(sql).find()) {
            return SERVER_SPECIFIC;
        }
        if (ImmutableMultiset.copyOf(expected.lines()).equals(ImmutableMultiset.copyOf(actual.lines()))) {
            return OTHER_ORDER;
        }
        String header = expected.lines().getFirst();
        return header.equals(actual.lines().getFirst()) || header.matches("\\d+ rows \\w+")
                ? OTHER_ROWS
                : OTHER_COLUMNS;
    }
}
