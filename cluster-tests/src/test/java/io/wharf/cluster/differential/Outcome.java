package io.wharf.cluster.differential;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;

/** The result of a step. {@code sqlState} and {@code errorMessage} are empty after a success. Only {@code lines} is compared. */
record Outcome(List<String> lines, String sqlState, String errorMessage) {
    static Outcome observeStep(Step step, Connection connection) throws IOException {
        try {
            return new Outcome(step.probe().observe(connection), "", "");
        } catch (SQLException error) {
            return createError(
                    String.valueOf(error.getSQLState()),
                    String.valueOf(error.getMessage()).lines().findFirst().orElse("no message"));
        }
    }

    static Outcome createError(String sqlState, String errorMessage) {
        return new Outcome(List.of("error " + sqlState), sqlState, errorMessage);
    }

    /** Describes the first line in which the outcomes differ. */
    static String describeDifference(Step step, Outcome expected, Outcome actual) {
        int index = Math.max(0, Arrays.mismatch(expected.lines.toArray(), actual.lines.toArray()));
        return "%s%n  PostgreSQL, line %d: %s%n       Wharf, line %d: %s"
                .formatted(step.text(), index, expected.describeLine(index), index, actual.describeLine(index));
    }

    boolean isError() {
        return !sqlState.isEmpty();
    }

    private String describeLine(int index) {
        return (index < lines.size() ? lines.get(index) : "no line") + " " + errorMessage + " (" + lines.size()
                + " lines)";
    }
}
