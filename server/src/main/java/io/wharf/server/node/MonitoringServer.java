package io.wharf.server.node;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.wharf.connectors.HttpResponses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Serves {@code /health}, whose status is 200 only while the node is up, and Prometheus' {@code /metrics}. */
public final class MonitoringServer implements AutoCloseable {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final String STATE_HEADER = "Wharf-State";

    private final HttpServer server;

    private final JvmGcMetrics gcMetrics = new JvmGcMetrics();

    MonitoringServer(
            InetSocketAddress address,
            PrometheusMeterRegistry registry,
            Supplier<NodeState> stateSupplier,
            Supplier<String> causeSupplier)
            throws IOException {
        List.of(gcMetrics, new JvmMemoryMetrics(), new JvmThreadMetrics(), new ProcessorMetrics())
                .forEach(metrics -> metrics.bindTo(registry));
        server = HttpServer.create(address, 0);
        server.setExecutor(
                task -> Thread.ofPlatform().name("monitoring").daemon().start(task));
        server.createContext("/health", exchange -> {
            NodeState state = stateSupplier.get();
            String cause = causeSupplier.get();
            exchange.getResponseHeaders().set(STATE_HEADER, state.name());
            sendText(
                    exchange,
                    state == NodeState.UP ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
                    state + "\n" + (state == NodeState.UP ? "" : state.describeProblem("This node") + "\n")
                            + (cause.isEmpty() ? "" : "Cause: " + cause + ".\n"));
        });
        server.createContext("/metrics", exchange -> sendText(exchange, HttpURLConnection.HTTP_OK, registry.scrape()));
        server.start();
    }

    /** Asks the running node that serves monitoring at {@code host} and {@code port} for its state. */
    public static NodeState probeState(String host, int port) {
        HttpURLConnection connection;
        try {
            connection = (HttpURLConnection) URI.create("http://" + host + ":" + port + "/health")
                    .toURL()
                    .openConnection(Proxy.NO_PROXY);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        connection.setConnectTimeout((int) PROBE_TIMEOUT.toMillis());
        connection.setReadTimeout((int) PROBE_TIMEOUT.toMillis());
        // The result is null after any I/O error.
        String state = connection.getHeaderField(STATE_HEADER);
        connection.disconnect();
        return state == null ? NodeState.UNRESPONSIVE : NodeState.valueOf(state);
    }

    int getPort() {
        return server.getAddress().getPort();
    }

    /** Serves all other paths with {@code handler}. */
    void setDefaultHandler(HttpHandler handler) {
        server.createContext("/", handler);
    }

    @Override
    public void close() {
        server.stop(0);
        gcMetrics.close();
    }

    private static void sendText(HttpExchange exchange, int status, String text) throws IOException {
        HttpResponses.sendResponse(exchange, status, "text/plain; version=0.0.4", text);
    }
}
