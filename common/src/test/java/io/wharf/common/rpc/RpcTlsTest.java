package io.wharf.common.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RpcTlsTest {
    private static final int GET_THREAD_NAME = 1;
    private static final String PASSWORD = "password";

    /** Creates a self-signed certificate that serves as its own authority. */
    private static RpcTls createTls(Path directory) throws Exception {
        Path keyStoreFile = Files.createDirectories(directory).resolve("node.p12");
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-alias",
                        "node",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=node",
                        "-storepass",
                        PASSWORD,
                        "-keystore",
                        keyStoreFile.toString())
                .start();
        assertThat(keytool.waitFor()).isZero();
        KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), PASSWORD.toCharArray());
        Path certificateFile = writePem(
                directory.resolve("node.crt"),
                "CERTIFICATE",
                keyStore.getCertificate("node").getEncoded());
        Path keyFile = writePem(
                directory.resolve("node.key"),
                "PRIVATE KEY",
                keyStore.getKey("node", PASSWORD.toCharArray()).getEncoded());
        return RpcTls.loadPemFiles(certificateFile, keyFile, certificateFile);
    }

    private static Path writePem(Path file, String label, byte[] content) throws IOException {
        return Files.writeString(
                file,
                "-----BEGIN %s-----%n%s%n-----END %s-----%n"
                        .formatted(label, Base64.getMimeEncoder().encodeToString(content), label));
    }

    private static String fetchThreadName(RpcClient client) {
        return client.callMethodAndWait(GET_THREAD_NAME, ByteString.copyFrom(new byte[1 << 20]), Duration.ofSeconds(20))
                .toStringUtf8();
    }

    @Test
    void servesTrustedClientsOnTheThreadsOfTheirClassAndRefusesOthers(@TempDir Path directory) throws Exception {
        try (RpcTransport transport =
                        new RpcTransport("foreground", 1, "secret", createTls(directory.resolve("cluster")));
                RpcTransport bulkTransport = transport.createSibling("bulk", 1);
                RpcTransport untrusted =
                        new RpcTransport("untrusted", 1, "secret", createTls(directory.resolve("other")));
                RpcTransport plaintext = new RpcTransport("plaintext", 1, "secret")) {
            RpcServer server = transport.createServer(bulkTransport);
            server.registerHandler(
                    GET_THREAD_NAME,
                    (_, _) -> CompletableFuture.completedFuture(
                            ByteString.copyFromUtf8(Thread.currentThread().getName())));
            InetSocketAddress address = server.bindAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

            assertThat(fetchThreadName(transport.createClient(address))).startsWith("foreground");
            assertThat(fetchThreadName(transport.createBulkClient(address))).startsWith("bulk");
            for (RpcTransport refused : List.of(untrusted, plaintext)) {
                RpcException failure =
                        catchThrowableOfType(RpcException.class, () -> fetchThreadName(refused.createClient(address)));
                assertThat(failure.isRequestWritten()).isFalse();
            }
        }
    }
}
