package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StalledUploadTest extends EngineTestBase {
    @Test
    void timesOutWhileItsUploadIsStalled() {
        local.execute("CREATE TABLE stalled (payload text)");
        cluster.uploadRelease = new CompletableFuture<Void>().completeOnTimeout(null, 60, TimeUnit.SECONDS);
        local.execute("SET statement_timeout = '4s'");

        local.expectError("INSERT INTO stalled SELECT md5(i::text) FROM generate_series(1, 200000) i", "57014");

        assertThat(cluster.uploadRelease.complete(null))
                .as("the upload was still stalled")
                .isTrue();
        local.execute("RESET statement_timeout");
        assertThat(local.queryValue("SELECT count(*) FROM stalled")).isEqualTo("0");
    }
}
