package io.wharf.server.cli;

import io.wharf.catalog.NodeAddress;
import io.wharf.common.UsageException;
import io.wharf.server.config.Configuration;
import io.wharf.server.node.ComputeNode;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code wharf compute}. */
@Command(name = "compute", description = "Runs one compute node in the foreground.")
final class ComputeCommand implements Callable<Integer> {
    @Mixin
    private NodeOptions options = new NodeOptions();

    @Mixin
    private ZoneOption zone = new ZoneOption();

    @Option(
            names = "--id",
            required = true,
            paramLabel = "NODE_ID",
            description = "A name that is unique in the cluster.")
    private String nodeId = "";

    @Option(names = "--group", required = true, paramLabel = "GROUP", description = "The compute group to join.")
    private String groupName = "";

    @Option(
            names = "--advertise",
            paramLabel = "HOST",
            description = "The address of this host at which other nodes reach it. Default: --listen.")
    private @Nullable String advertisedHost;

    @Option(names = "--sql-port", paramLabel = "PORT", description = "The port for clients. Default: ${DEFAULT-VALUE}.")
    private int sqlPort = 5441;

    @Option(
            names = "--rpc-port",
            paramLabel = "PORT",
            description = "The port for other nodes. Default: ${DEFAULT-VALUE}.")
    private int rpcPort = 5451;

    @Option(
            names = "--admin-password-file",
            paramLabel = "FILE",
            description =
                    "In a new cluster, create the database wharf and the role admin with the password in FILE, which is generated if missing.")
    private @Nullable Path adminPasswordFile;

    @Option(
            names = "--await-sql-port",
            description =
                    "Start and warm up while another node has --sql-port, and take the port when that node stops.")
    private boolean awaitsSqlPort;

    @Option(
            names = "--drain-seconds",
            paramLabel = "N",
            description =
                    "How long open transactions may continue after SIGTERM, if another node of the group is up. Default: ${DEFAULT-VALUE}.")
    private int drainSeconds = ComputeNode.DEFAULT_DRAIN_SECONDS;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String host = advertisedHost == null ? options.listenHost : advertisedHost;
        if (InetAddress.getByName(host).isAnyLocalAddress()) {
            throw new UsageException("--advertise must be an address that other nodes can connect to, but was " + host);
        }
        if (drainSeconds < 0) {
            throw new UsageException("--drain-seconds must not be negative, but was " + drainSeconds);
        }
        NodeAddress address = new NodeAddress(
                UsageException.checkName("--id", nodeId),
                UsageException.checkName("--group", groupName),
                host,
                rpcPort,
                sqlPort,
                zone.getCheckedName());
        Configuration configuration = options.readCheckedConfiguration();
        options.plaintext.checkClientHost(configuration, options.listenHost);
        options.plaintext.checkAdvertisedHost(configuration, host);
        new ComputeNode(options.createRuntime(), configuration, address, options.listenHost, options.directory)
                .startNode(adminPasswordFile, awaitsSqlPort, Duration.ofSeconds(drainSeconds));
        Thread.currentThread().join();
        return 0;
    }
}
