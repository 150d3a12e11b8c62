package io.wharf.server.cli;

import com.google.common.net.HostAndPort;
import io.wharf.common.UsageException;
import io.wharf.server.config.Configuration;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/**
 * Refuses an address beyond loopback whose connections would lack TLS. It is no key of the configuration, because earlier releases
 * share that file during an upgrade, and refuse unknown keys.
 */
final class PlaintextOption {
    @Option(
            names = "--allow-plaintext",
            defaultValue = "${env:WHARF_ALLOW_PLAINTEXT:-false}",
            description =
                    "Use addresses beyond loopback without TLS, so that rows cross the network unencrypted. WHARF_ALLOW_PLAINTEXT=true does the same.")
    private boolean allowsPlaintext;

    void checkClientHost(Configuration configuration, String listenHost) {
        if (configuration.clientTls() == null) {
            checkHost("--listen", listenHost, "client_tls");
        }
    }

    void checkAdvertisedHost(Configuration configuration, String advertisedHost) {
        if (configuration.nodeTls() == null) {
            checkHost("--advertise", advertisedHost, "node_tls");
        }
    }

    void checkStorageHosts(Configuration configuration) {
        if (configuration.nodeTls() == null) {
            Stream.concat(configuration.storage().nodes().stream(), configuration.storage().witnesses().stream())
                    .filter(address -> !address.isEmpty())
                    .forEach(address -> checkHost(
                            "the storage host", HostAndPort.fromString(address).getHost(), "node_tls"));
        }
    }

    private void checkHost(String description, String host, String tlsKey) {
        if (!allowsPlaintext && !isLoopback(host)) {
            throw new UsageException(
                    "%s %s is not a loopback address, so rows would cross the network unencrypted; set %s in the configuration, or decline TLS with --allow-plaintext or WHARF_ALLOW_PLAINTEXT=true"
                            .formatted(description, host, tlsKey));
        }
    }

    /** A name that does not resolve now may later resolve to any address. */
    private static boolean isLoopback(String host) {
        try {
            return Stream.of(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
        } catch (UnknownHostException _) {
            return false;
        }
    }
}
