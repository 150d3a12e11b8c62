package io.wharf.bench.shipments;

import io.wharf.bench.harness.Run;
import java.util.Locale;
import picocli.CommandLine.Option;

/** The options that size the shipments table. */
public final class DatasetOptions {
    public static final String LIMITS =
            "--rows must be from 10,000 to 1,500,000,000, or to 6,000,000,000 in the reference profile,"
                    + " and --merge-rows from 1 to half of --rows";

    @Option(names = "--rows", description = "The number of rows that are loaded into the table.")
    private long rowCount = 20_000_000;

    @Option(names = "--random-keys", description = "Use random primary keys instead of increasing ones.")
    private boolean randomKeys;

    public boolean isValid(int mergeRowCount) {
        return isValid(mergeRowCount, Profile.BASELINE);
    }

    public boolean isValid(int mergeRowCount, Profile profile) {
        return rowCount >= 10_000
                && rowCount <= (profile == Profile.REFERENCE ? 6_000_000_000L : 1_500_000_000)
                && mergeRowCount <= rowCount / 2;
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Creates a dataset of the baseline profile with integer keys. */
    public Dataset createDataset(Run run, int mergeRowCount, boolean hasTrialMerge) {
        return createDataset(run, mergeRowCount, hasTrialMerge, Profile.BASELINE, false);
    }

    /** Creates the dataset, and adds its parameters to the report. */
    public Dataset createDataset(Run run, int mergeRowCount, boolean hasTrialMerge, Profile profile, boolean uuidKeys) {
        Dataset.Keys keys = uuidKeys ? Dataset.Keys.UUID : randomKeys ? Dataset.Keys.RANDOM : Dataset.Keys.INCREASING;
        run.report().addValue("table_rows", rowCount);
        run.report().addValue("keys", keys.name().toLowerCase(Locale.ROOT));
        if (mergeRowCount > 0) {
            run.report().addValue("merge_rows", mergeRowCount);
        }
        return new Dataset(run.seed(), Math.toIntExact(rowCount), mergeRowCount, hasTrialMerge, keys, profile);
    }

    public boolean hasRandomKeys() {
        return randomKeys;
    }
}
