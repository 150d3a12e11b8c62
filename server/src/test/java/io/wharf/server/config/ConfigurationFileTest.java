package io.wharf.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.PrivateFiles;
import io.wharf.common.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigurationFileTest {
    @TempDir
    Path directory;

    @Test
    void overridesSingleKeysAndSurvivesARoundTrip() throws IOException {
        Configuration configuration =
                readText("secret_file = 'secret'\n[local.groups]\netl.nodes = 2\nfinance.heap_mb = 4096");
        assertThat(configuration.secretFile()).isEqualTo(directory.resolve("secret"));
        assertThat(configuration.local().getGroup("etl").nodes()).isEqualTo(2);
        assertThat(configuration.local().getGroup("ingest").lowPause()).isTrue();
        assertThat(configuration.local().getGroup("finance"))
                .isEqualTo(new Configuration.Group(1, 2, "", 4096, true, List.of()));

        ConfigurationFile.writeConfiguration(configuration, directory.resolve("copy.toml"));
        assertThat(ConfigurationFile.readConfiguration(directory.resolve("copy.toml")))
                .isEqualTo(configuration);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            compute.max_conections = 5 | unknown key compute.max_conections
            compute.max_connections = 0 | compute: max_connections must be between 1 and 1000000, but was 0
            compute.cache_mb = 'large' | compute.cache_mb
            storage.nodes = ['a:1', 'b:1'] | must hold at least 3 addresses
            storage.nodes = ['a:1', 'b:1', 'c:1', 'a:1'] | all different
            storage.nodes = ['a:1', 'b:1', 'c'] | must hold host:port addresses
            local.groups.etl.cores = 'all' | local.groups.etl: cores must be a list
            local.groups.'../x'.nodes = 1 | a group name must be
            client_tls.certificate_file = 'missing' | certificate_file must name a readable file
            compute = [ | line 1
            """)
    void errorNamesTheKeyAndValue(String text, String expectedMessage) {
        assertThatThrownBy(() -> readText(text))
                .isInstanceOf(UsageException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void secretIsGeneratedOnceAndMustStayPrivate() throws IOException {
        Path file = directory.resolve("secret");
        assertThat(PrivateFiles.readOrCreateSecret(file)).hasSize(32).isEqualTo(PrivateFiles.readOrCreateSecret(file));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> PrivateFiles.readSecret(file)).hasMessageContaining("chmod 600");
    }

    private Configuration readText(String text) throws IOException {
        return ConfigurationFile.readConfiguration(Files.writeString(directory.resolve("wharf.toml"), text));
    }
}
