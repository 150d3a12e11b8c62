package io.wharf.server.node;

import com.sun.net.httpserver.HttpHandler;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.wharf.common.FatalErrors;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life of a node process: it owns the node's services and closes them in reverse order when the JVM exits. */
public final class NodeRuntime {
    private static final Logger LOG = LoggerFactory.getLogger(NodeRuntime.class);

    private static final Duration DEFERRAL = Duration.ofSeconds(10);

    private final BlockingDeque<AutoCloseable> services = new LinkedBlockingDeque<>();
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final CompositeMeterRegistry meters;
    private final @Nullable MonitoringServer monitoringServer;
    private volatile Supplier<NodeState> stateSupplier = () -> NodeState.STARTING;
    private volatile Supplier<String> causeSupplier = () -> "";

    /** Locks {@code directory}, and serves monitoring unless {@code monitoringAddress} is null. */
    public NodeRuntime(Path directory, @Nullable InetSocketAddress monitoringAddress) throws IOException {
        FatalErrors.installHandler();
        addService(new NodeDirectory(directory).lockDirectory());

        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> {
                            LOG.info("shutting down");
                            closeServices();
                        },
                        "shutdown"));
        meters = Metrics.globalRegistry;
        monitoringServer = monitoringAddress == null
                ? null
                : addService(new MonitoringServer(monitoringAddress, registry, this::getState, this::getCause));
    }

    /** Creates the runtime of private nodes inside this process. The caller closes their services. */
    NodeRuntime() {
        meters = new CompositeMeterRegistry();
        monitoringServer = null;
    }

    boolean isPrivate() {
        return !meters.equals(Metrics.globalRegistry);
    }

    /** Until this call, meters discard their samples. The console reads them also on a node that serves no HTTP. */
    void startRecordingMeters() {
        meters.add(registry);
    }

    public NodeState getState() {
        return stateSupplier.get();
    }

    /** Returns why the node is not up or declines work, or an empty string. */
    public String getCause() {
        return causeSupplier.get();
    }

    /** Returns 0 if the node serves no HTTP. */
    public int getHttpPort() {
        return monitoringServer == null ? 0 : monitoringServer.getPort();
    }

    /** Has no effect if the node serves no HTTP. */
    void serveConsole(HttpHandler handler) {
        if (monitoringServer != null) {
            monitoringServer.setDefaultHandler(handler);
        }
    }

    <T extends AutoCloseable> T addService(T service) {
        services.addFirst(service);
        return service;
    }

    /** Runs {@code task} once it no longer competes with the start and the clients' backlog, unless the node stops first. */
    void deferTask(Runnable task) {
        Future<?> future = CompletableFuture.runAsync(
                FatalErrors.guardTask(task),
                CompletableFuture.delayedExecutor(DEFERRAL.toMillis(), TimeUnit.MILLISECONDS));
        addService(() -> future.cancel(false));
    }

    MeterRegistry getMeterRegistry() {
        return meters;
    }

    /** {@code newCauseSupplier} returns why the node is not up or declines work, or an empty string. */
    void setCauseSupplier(Supplier<String> newCauseSupplier) {
        causeSupplier = newCauseSupplier;
    }

    /** Ends the state {@link NodeState#STARTING}. */
    void markStarted(Supplier<NodeState> newStateSupplier) {
        stateSupplier = newStateSupplier;
    }

    void closeServices() {
        for (AutoCloseable service : services) {
            // The lock is released by the exit itself, so that it also covers native threads that still run.
            if (!(service instanceof FileChannel)) {
                try {
                    service.close();
                } catch (Exception exception) {
                    LOG.warn("cannot close {}", service.getClass().getSimpleName(), exception);
                }
            }
        }
    }
}
