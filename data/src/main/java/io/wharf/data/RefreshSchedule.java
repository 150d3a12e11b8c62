package io.wharf.data;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which group refreshes a materialized view, and how often.
 *
 * @param targetLag the greatest intended age of a change that the view lacks; zero if only the views that read it cause its refreshes
 */
public record RefreshSchedule(Duration targetLag, String groupName) {
    public static final String LAG_PARAMETER = "target_lag";
    public static final String GROUP_PARAMETER = "compute_group";
    public static final Set<String> PARAMETERS = Set.of(LAG_PARAMETER, GROUP_PARAMETER);

    private static final String DOWNSTREAM = "downstream";
    private static final Duration MIN_LAG = Duration.ofSeconds(1);
    private static final Duration MAX_LAG = Duration.ofDays(365);

    /** Returns {@code previous} with the parameters {@code values}. */
    public static RefreshSchedule applyParameters(@Nullable RefreshSchedule previous, Map<String, String> values) {
        String lagText = values.get(LAG_PARAMETER);
        Duration lag = lagText != null ? parseLag(lagText) : previous == null ? null : previous.targetLag;
        String groupName = values.getOrDefault(GROUP_PARAMETER, previous == null ? null : previous.groupName);
        if (lag == null || groupName == null) {
            throw new WharfException(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "a scheduled refresh needs both %s and %s".formatted(LAG_PARAMETER, GROUP_PARAMETER))
                    .withHint("Use (target_lag = '1 minute', compute_group = 'etl').");
        }
        return new RefreshSchedule(lag, groupName);
    }

    private static Duration parseLag(String text) {
        if (text.equalsIgnoreCase(DOWNSTREAM)) {
            return Duration.ZERO;
        }
        Duration lag = Retentions.parseRetention(LAG_PARAMETER, text, MAX_LAG);
        if (lag.compareTo(MIN_LAG) < 0) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%s must be at least 1 second, or downstream, but is \"%s\"".formatted(LAG_PARAMETER, text));
        }
        return lag;
    }

    public boolean followsDownstream() {
        return targetLag.isZero();
    }

    /** Returns the parameters as {@code pg_class.reloptions} lists them. */
    public List<String> formatParameters() {
        return List.of(
                LAG_PARAMETER + "="
                        + (followsDownstream() ? DOWNSTREAM : targetLag.toMillis() / 1000.0 + " seconds")
                                .replace(".0 ", " "),
                GROUP_PARAMETER + "=" + groupName);
    }
}
