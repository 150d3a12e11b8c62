package io.wharf.server.cli;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.UsageException;
import io.wharf.data.TimeZones;
import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.local.ClusterLayout;
import io.wharf.server.local.LocalNode;
import io.wharf.server.node.ComputeNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options of the commands that connect to a compute node as a SQL client. */
final class ConnectionOptions {
    private static final Pattern AMBIGUOUS_OFFSET =
            Pattern.compile("(?i)(?=.*[1-9]) *([a-z]+ *[+-]? *|[+-]? *\\d+:)[\\d:.]+ *");

    private static final class Target {
        @Option(
                names = "--dir",
                paramLabel = "DIR",
                description = "The directory of a local cluster. Its etl group does the work, if it has one.")
        private @Nullable Path clusterDirectory;

        @Option(
                names = "--server",
                paramLabel = "HOST:PORT",
                description = "Any compute node. The password comes from PGPASSWORD or ~/.pgpass.")
        private @Nullable String server;
    }

    @ArgGroup(multiplicity = "1")
    private Target target = new Target();

    @Option(names = "--user", description = "The role for --server. Default: ${DEFAULT-VALUE}.")
    private String user = ComputeNode.ADMIN_USER;

    @Option(names = "--database", description = "Default: ${DEFAULT-VALUE}.")
    private String database = ComputeNode.INITIAL_DATABASE;

    /** Replaces the zone of this machine, which the driver sends, so that results are the same on every machine. */
    @CanIgnoreReturnValue
    static ZoneId setTimeZone(Connection connection, String timeZone) throws SQLException {
        if (AMBIGUOUS_OFFSET.matcher(timeZone).matches()) {
            throw new UsageException(
                    "the sign of --time-zone " + timeZone
                            + " means east of UTC in ISO 8601, but west in PostgreSQL; write a name such as Asia/Kolkata, or the hours east of UTC, such as +5.5");
        }
        try (PreparedStatement statement = connection.prepareStatement("SELECT set_config('TimeZone', ?, false)")) {
            statement.setString(1, timeZone);
            try (ResultSet rows = statement.executeQuery()) {
                rows.next();
                return TimeZones.parseZone(rows.getString(1));
            }
        }
    }

    Connection openConnection() throws IOException, SQLException {
        String path = "/" + URLEncoder.encode(database, StandardCharsets.UTF_8);
        if (target.clusterDirectory == null) {
            return DriverManager.getConnection(
                    "jdbc:postgresql://" + target.server + path, user, System.getenv("PGPASSWORD"));
        }
        ClusterLayout layout = new ClusterDirectory(target.clusterDirectory).readLayout();
        LocalNode node = layout.nodes().stream()
                .filter(LocalNode::isCompute)
                .max(Comparator.comparing(candidate -> candidate.group().equals("etl")))
                .orElseThrow();
        return DriverManager.getConnection(
                "jdbc:postgresql://" + node.host() + ":" + node.sqlPort() + path, layout.user(), layout.password());
    }
}
