package io.wharf.bench.harness;

import java.util.Locale;

/** The compute groups that workloads connect to. PostgreSQL serves them all from one server. */
public enum Group {
    INGEST,
    ETL,
    DASHBOARDS,
    SCIENCE,
    DEV;

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
