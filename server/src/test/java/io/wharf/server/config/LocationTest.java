package io.wharf.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocationTest {
    private static final String WAREHOUSE =
            "[storage.s3]\nbucket = 'shared'\nkey_prefix = 'wharf/main/'\nregion = 'r'\n";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s3://shared",
                "s3://shared/wharf",
                "s3://shared/wharf/main",
                "s3://shared/wharf/main/databases/",
                "s3://shared/wharf/maincatalog/"
            })
    void refusesLocationThatOverlapsTheWarehouse(String url) {
        assertThatThrownBy(() -> readText(WAREHOUSE + formatLocation("a", url)))
                .hasMessageContaining("overlaps the warehouse");
    }

    @Test
    void acceptsDisjointLocations() throws IOException {
        assertThat(readText(WAREHOUSE
                                + formatLocation("a", "s3://shared/wharf/in")
                                + formatLocation("b", "s3://shared/wharf/input"))
                        .locations())
                .hasSize(2);
    }

    @Test
    void refusesNestedLocations() {
        assertThatThrownBy(() -> readText(formatLocation("a", "s3://lake/in") + formatLocation("b", "s3://lake/in/x")))
                .hasMessageContaining("locations.a.url must not contain locations.b.url");
    }

    @Test
    void refusesLocationWithoutCredentials() {
        assertThatThrownBy(() -> readText("[locations.a]\nurl = 's3://lake'\nregion = 'r'\n"))
                .hasMessageContaining("access_key_id and secret_access_key_file must be set");
    }

    private static String formatLocation(String name, String url) {
        return "[locations.%s]\nurl = '%s'\nregion = 'r'\naccess_key_id = 'k'\nsecret_access_key_file = 's'\n"
                .formatted(name, url);
    }

    private Configuration readText(String text) throws IOException {
        return ConfigurationFile.readConfiguration(Files.writeString(directory.resolve("wharf.toml"), text));
    }
}
