package io.wharf.common.rpc;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/** TLS contexts for both ends of node-to-node connections. */
public record RpcTls(SslContext serverContext, SslContext clientContext) {
    /**
     * Loads PEM files for mutual TLS. A peer is identified by a certificate that chains to {@code trustedCertificateFile}
     * and by the cluster secret, not by its host name, so the authority must be private to the cluster.
     */
    public static RpcTls loadPemFiles(Path certificateFile, Path privateKeyFile, Path trustedCertificateFile)
            throws SSLException {
        return new RpcTls(
                SslContextBuilder.forServer(certificateFile.toFile(), privateKeyFile.toFile())
                        .trustManager(trustedCertificateFile.toFile())
                        .clientAuth(ClientAuth.REQUIRE)
                        .build(),
                SslContextBuilder.forClient()
                        .keyManager(certificateFile.toFile(), privateKeyFile.toFile())
                        .trustManager(trustedCertificateFile.toFile())
                        .endpointIdentificationAlgorithm(null)
                        .build());
    }
}
