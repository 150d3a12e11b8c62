package io.wharf.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.store.ReplicatedObjectStore;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneReadTest extends StorageClusterFixture {
    @Test
    void readsBlobsInTheLocalZoneWhileItsReplicaRuns() {
        cluster.stopNode(2);
        cluster.startNode(cluster.getConfig(2).withPlacement("near", Duration.ZERO));
        cluster.awaitUp(2);
        ReplicatedObjectStore client = cluster.createClient(Duration.ofSeconds(30));
        client.preferZone("near");
        AWAIT.until(() -> client.getMembership().readLayout().getZone(2).equals("near"));
        putObject("blob", BLOB_BYTES);
        awaitBlobCount(1);

        long startCount = cluster.getStatus(2).getCounter("read_blocks");
        IntStream.range(0, 100)
                .forEach(
                        offset -> assertThat(client.getRange("blob", offset, 1)).isPresent());
        assertThat(cluster.getStatus(2).getCounter("read_blocks") - startCount).isGreaterThan(80);

        cluster.stopNode(2);
        assertThat(client.getRange("blob", 0, 100))
                .contains(expectedObjects.get("blob").substring(0, 100));
    }
}
