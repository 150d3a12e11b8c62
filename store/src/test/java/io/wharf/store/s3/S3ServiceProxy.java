package io.wharf.store.s3;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.regex.Pattern;

/** A proxy on loopback that gives a local server the latency, throttling and outages of a remote service. */
public final class S3ServiceProxy implements AutoCloseable {
    private static final Pattern REQUEST_LINE = Pattern.compile("(GET|PUT|POST|HEAD|DELETE) /\\S* HTTP/1");
    private static final String SLOW_DOWN = "<Error><Code>SlowDown</Code></Error>";

    public enum Treatment {
        FORWARD,
        THROTTLE,
        DISCONNECT,
        STALL
    }

    private final ServerSocket listener;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private volatile Function<String, Treatment> policy = _ -> Treatment.FORWARD;

    /** A {@code port} of 0 picks a free one. */
    public S3ServiceProxy(URI serverEndpoint, int port) throws IOException {
        listener = new ServerSocket(port, 512, InetAddress.getLoopbackAddress());
        startTask(() -> {
            while (true) {
                Socket client = listener.accept();
                startTask(() -> forwardRequests(client, serverEndpoint));
            }
        });
    }

    /** Serves benchmarks with {@link #createStandardPolicy}. The arguments are the server's URL and the proxy's port. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        try (S3ServiceProxy proxy = new S3ServiceProxy(URI.create(arguments[0]), Integer.parseInt(arguments[1]))) {
            proxy.setPolicy(createStandardPolicy());
            Thread.currentThread().join();
        }
    }

    /** Delays requests by 30 to 60 ms and 1% of them by 200 to 1,000 ms, and throttles 2%. */
    public static Function<String, Treatment> createStandardPolicy() {
        Random random = new Random(1);
        return _ -> {
            Uninterruptibles.sleepUninterruptibly(
                    Duration.ofMillis(random.nextInt(100) == 0 ? random.nextInt(200, 1000) : random.nextInt(30, 60)));
            return random.nextInt(50) == 0 ? Treatment.THROTTLE : Treatment.FORWARD;
        };
    }

    /** {@code policy} receives the beginning of each request, and may block. */
    public void setPolicy(Function<String, Treatment> policy) {
        this.policy = policy;
    }

    public S3Config redirectConfig(S3Config config) {
        URI endpoint =
                URI.create("http://" + listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort());
        return new S3Config(
                config.bucket(),
                config.keyPrefix(),
                config.region(),
                endpoint,
                config.accessKeyId(),
                config.secretAccessKey());
    }

    @Override
    public void close() throws IOException {
        listener.close();
        executor.shutdownNow();
    }

    /** Returns the treatment of the connection's last request. */
    private Treatment forwardRequests(Socket client, URI serverEndpoint) throws IOException {
        try (client;
                Socket server = new Socket(serverEndpoint.getHost(), serverEndpoint.getPort())) {
            client.setTcpNoDelay(true);
            server.setTcpNoDelay(true);
            startTask(() -> {
                try (client) {
                    return server.getInputStream().transferTo(client.getOutputStream());
                }
            });
            byte[] buffer = new byte[1 << 16];
            for (int length; (length = client.getInputStream().read(buffer)) >= 0; ) {
                String text = new String(buffer, 0, Math.min(length, 2048), StandardCharsets.ISO_8859_1);
                Treatment treatment = REQUEST_LINE.matcher(text).lookingAt() ? policy.apply(text) : Treatment.FORWARD;
                if (treatment == Treatment.THROTTLE) {
                    client.getOutputStream()
                            .write("HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
                                    .formatted(SLOW_DOWN.length(), SLOW_DOWN)
                                    .getBytes(StandardCharsets.ISO_8859_1));
                }
                if (treatment == Treatment.THROTTLE || treatment == Treatment.STALL) {
                    client.getInputStream().transferTo(OutputStream.nullOutputStream());
                }
                if (treatment != Treatment.FORWARD) {
                    return treatment;
                }
                server.getOutputStream().write(buffer, 0, length);
            }
            return Treatment.FORWARD;
        }
    }

    /** The exception of a closed socket ends the task. */
    private void startTask(Callable<?> task) {
        var _ = executor.submit(task);
    }
}
