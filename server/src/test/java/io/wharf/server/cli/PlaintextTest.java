package io.wharf.server.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** A node that passes the check fails at its directory, which is a regular file, so none opens a socket. */
class PlaintextTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        compute | 127.0.0.2 |            | --listen=127.0.0.9                                      | regular-file
        compute | 127.0.0.2 |            | --listen=0.0.0.0 --advertise=127.0.0.1                  | set client_tls
        compute | 127.0.0.2 | node_tls   | --listen=0.0.0.0 --advertise=127.0.0.1                  | set client_tls
        compute | 127.0.0.2 | client_tls | --listen=0.0.0.0 --advertise=127.0.0.1                  | regular-file
        compute | 127.0.0.2 | client_tls | --advertise=192.0.2.1                                   | set node_tls
        compute | 192.0.2.1 |            | --listen=127.0.0.1                                      | set node_tls
        compute | 192.0.2.1 |            | --listen=0.0.0.0 --advertise=192.0.2.2 --allow-plaintext | regular-file
        storage | 127.0.0.2 |            | --listen=0.0.0.0                                        | regular-file
        storage | 192.0.2.1 | client_tls | --listen=127.0.0.1                                      | set node_tls
        storage | 192.0.2.1 | node_tls   | --listen=127.0.0.1                                      | regular-file
        storage | 192.0.2.1 |            | --allow-plaintext                                       | regular-file
        witness | 192.0.2.1 |            | --listen=127.0.0.1                                      | set node_tls
        """)
    void refusesAnAddressBeyondLoopbackWithoutTls(
            String role,
            String storageHost,
            String tlsKey,
            String options,
            String expectedMessage,
            @TempDir Path directory)
            throws IOException {
        Path file = Files.createFile(directory.resolve("regular-file"));
        String tlsSettings = "%1$s = { certificate_file = '%2$s', private_key_file = '%2$s', authority_file = '%2$s' }"
                .formatted(tlsKey, file);
        Path configurationFile = Files.writeString(
                directory.resolve("wharf.toml"), """
                storage.nodes = ["%1$s:1", "%1$s:2", "%1$s:3"]
                storage.witnesses = ["%1$s:4"]
                %2$s
                """.formatted(storageHost, tlsKey == null ? "" : tlsSettings));
        Callable<Integer> command = switch (role) {
            case "compute" -> new ComputeCommand();
            case "storage" -> new StorageCommand();
            default -> new WitnessCommand();
        };
        String roleOptions = role.equals("compute") ? " --id=a --group=ingest" : " --index=0";
        var _ = new CommandLine(command)
                .parseArgs(Stream.concat(
                                Stream.of("--config=" + configurationFile, "--dir=" + file),
                                Stream.of((options + roleOptions).split(" ")))
                        .toArray(String[]::new));

        assertThatThrownBy(command::call).hasMessageContaining(expectedMessage);
    }
}
