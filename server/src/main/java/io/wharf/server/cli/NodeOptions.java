package io.wharf.server.cli;

import io.wharf.server.config.Configuration;
import io.wharf.server.config.ConfigurationFile;
import io.wharf.server.node.NodeRuntime;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that storage and compute nodes share. */
final class NodeOptions {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The cluster's TOML configuration.")
    Path configurationFile = Path.of("");

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            description = "The directory of this node's data or caches.")
    Path directory = Path.of("");

    @Option(
            names = "--listen",
            paramLabel = "HOST",
            description = "The address for clients and monitoring. Default: ${DEFAULT-VALUE}.")
    String listenHost = "127.0.0.1";

    @Option(
            names = "--http-port",
            paramLabel = "PORT",
            description = "Serve /health, /metrics and a compute node's console on this port.")
    @Nullable
    Integer httpPort;

    @Mixin
    PlaintextOption plaintext = new PlaintextOption();

    /** Like {@link #readConfiguration}, for a node that is about to open connections. */
    Configuration readCheckedConfiguration() throws IOException {
        Configuration configuration = readConfiguration();
        plaintext.checkStorageHosts(configuration);
        return configuration;
    }

    Configuration readConfiguration() throws IOException {
        return ConfigurationFile.readConfiguration(configurationFile);
    }

    NodeRuntime createRuntime() throws IOException {
        return new NodeRuntime(directory, httpPort == null ? null : new InetSocketAddress(listenHost, httpPort));
    }
}
