package io.wharf.store.s3;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import software.amazon.awssdk.services.s3.S3Client;

/** A real MinIO on loopback, with one bucket. WHARF_MINIO_BIN names the directory that holds the program. */
public final class MinioServer implements AutoCloseable {
    private final S3Config config;
    private final Process server;

    public MinioServer(Path directory) throws IOException {
        String address = findFreeAddress();
        config = new S3Config(
                "wharf", "cluster/", "us-east-1", URI.create("http://" + address), "test-user", "test-password");
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getenv("WHARF_MINIO_BIN"), "minio").toString(),
                        "server",
                        directory.resolve("data").toString(),
                        "--address",
                        address,
                        "--certs-dir",
                        directory.resolve("certs").toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("minio.log").toFile());
        builder.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER", config.accessKeyId(),
                        "MINIO_ROOT_PASSWORD", config.secretAccessKey(),
                        "MINIO_UPDATE", "off",
                        "MINIO_CALLHOME_ENABLE", "off",
                        "MINIO_BROWSER", "off"));
        server = builder.start();
        try (S3Client client = S3ObjectStore.createClientBuilder(config).build()) {
            await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(client::listBuckets);
            client.createBucket(request -> request.bucket(config.bucket()));
        }
    }

    public S3Config getConfig() {
        return config;
    }

    @Override
    public void close() {
        server.destroyForcibly().onExit().join();
    }

    private static String findFreeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getInetAddress().getHostAddress() + ":" + socket.getLocalPort();
        }
    }
}
