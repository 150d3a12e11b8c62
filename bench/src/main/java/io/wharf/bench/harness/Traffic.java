package io.wharf.bench.harness;

import java.sql.SQLException;
import java.util.List;

/** The connected writers and readers of one profile of the main job, and the checks of their answers. */
public interface Traffic {
    /** A statement of the group etl. {@code name} is its command, such as MERGE. */
    record BulkWrite(String name, TimedStatement statement) {}

    @FunctionalInterface
    interface TimedStatement {
        /** Returns the statement's seconds. */
        double runStatement(Client client) throws SQLException;
    }

    LatencyRecorder getIngestRecorder();

    LatencyRecorder getDashboardRecorder();

    /** Returns the recorders of the requests that the latency target does not cover. */
    List<LatencyRecorder> listBackgroundRecorders();

    List<Load> startIngest(double rowsPerSecond);

    Load startDashboards(Schedule schedule);

    /** Starts the loads that are cancelled at the end, such as scans. */
    List<Load> startBackgroundLoads();

    /** Returns false once a load has closed the dashboards' connections because its backlog did not drain. */
    boolean hasDashboardConnections();

    /** Marks the end of the warm-up. */
    void startMeasurement();

    /** Marks the end of the open loop. */
    void stopMeasurement();

    /** Runs the bulk MERGE, and returns its seconds. */
    double runMerge(Client client) throws SQLException;

    /** Returns the writes that run in turn once the MERGE has committed. */
    default List<BulkWrite> listLaterWrites() {
        return List.of();
    }

    /** Requires that all loads have stopped. It may be called again. */
    void closeClients();

    /** Finishes the checks of the answers, compares the table with the model, and reports both. Requires {@link #closeClients}. */
    void checkResults() throws SQLException;
}
