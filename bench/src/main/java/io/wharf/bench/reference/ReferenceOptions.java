package io.wharf.bench.reference;

import picocli.CommandLine.Option;

/** The options that only the reference profile has. */
public final class ReferenceOptions {
    public static final String LIMITS =
            "--update-percent and --old-update-percent must be from 0 to 100, --delete-percent from 0 to 99,"
                    + " and --heavy-rate and the durations must not be negative";

    @Option(
            names = "--data-set",
            description = "The loaded history: day (50,000 rows a second) or quarter (90 days, whatever --rows is).")
    private HistoryPeriod period = HistoryPeriod.QUARTER;

    @Option(names = "--update-percent", description = "The share of the ingested rows that are updates.")
    private int updatePercent = 20;

    @Option(names = "--old-update-percent", description = "The share of the updates that reach old rows.")
    private int oldUpdatePercent = 45;

    @Option(
            names = "--delete-percent",
            description = "The oldest share of the old rows, which one DELETE removes after the MERGE.")
    private int deletePercent;

    @Option(
            names = "--heavy-rate",
            description =
                    "Queries a second for top customers, percentiles and distinct counts, which are reported apart.")
    private double heavyQueriesPerSecond = 2;

    @Option(
            names = "--history-delay-seconds",
            description = "How long after the creation of the tables the history ends: the expected time of the load.")
    private int historyDelaySeconds;

    @Option(names = "--no-projections", description = "Give Wharf the B-tree indexes that PostgreSQL gets.")
    private boolean omitsProjections;

    @Option(
            names = "--max-index-wait-seconds",
            description = "How long the run waits for Wharf to merge the runs of its indexes after the load.")
    private int maxIndexWaitSeconds = 300;

    @Option(
            names = "--keep-load",
            description =
                    "On Wharf, clone the loaded table before the run. Each further --step run then starts from that clone.")
    private boolean keepsLoad;

    public boolean isValid() {
        return updatePercent >= 0
                && updatePercent <= 100
                && oldUpdatePercent >= 0
                && oldUpdatePercent <= 100
                && deletePercent >= 0
                && deletePercent < 100
                && heavyQueriesPerSecond >= 0
                && historyDelaySeconds >= 0
                && maxIndexWaitSeconds >= 0;
    }

    HistoryPeriod getPeriod() {
        return period;
    }

    double getUpdateFraction() {
        return updatePercent / 100.0;
    }

    double getOldUpdateFraction() {
        return oldUpdatePercent / 100.0;
    }

    double getDeleteFraction() {
        return deletePercent / 100.0;
    }

    double getHeavyQueriesPerSecond() {
        return heavyQueriesPerSecond;
    }

    int getHistoryDelaySeconds() {
        return historyDelaySeconds;
    }

    int getMaxIndexWaitSeconds() {
        return maxIndexWaitSeconds;
    }

    boolean keepsLoad() {
        return keepsLoad;
    }

    boolean omitsProjections() {
        return omitsProjections;
    }
}
