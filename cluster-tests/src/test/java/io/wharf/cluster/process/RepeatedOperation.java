package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.cluster.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/** A JDBC client that repeats an operation on one node. It reconnects after the errors that a failed node causes, and fails on any other. */
final class RepeatedOperation implements Runnable {
    interface Operation {
        void runOperation(Connection connection) throws SQLException;
    }

    private final TestCluster cluster;
    private final String nodeId;
    private final Operation operation;
    private volatile boolean isRunning = true;

    RepeatedOperation(TestCluster cluster, String nodeId, Operation operation) {
        this.cluster = cluster;
        this.nodeId = nodeId;
        this.operation = operation;
    }

    void stopOperations() {
        isRunning = false;
    }

    @Override
    public void run() {
        while (isRunning) {
            try (Connection connection = cluster.openConnection(nodeId)) {
                while (isRunning) {
                    operation.runOperation(connection);
                }
            } catch (SQLException exception) {
                assertThat(exception.getSQLState()).as(exception.getMessage()).matches("08...|4000[13]|53000|57P0.");
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
            }
        }
    }
}
