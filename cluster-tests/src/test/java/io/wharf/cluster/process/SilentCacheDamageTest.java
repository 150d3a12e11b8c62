package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A disk returns wrong bytes for a cached file, whose attributes do not change. */
class SilentCacheDamageTest {
    private static final String NODE_ID = "ingest-0";

    @Test
    @KnownIssue(failurePattern = "the sum after the damage")
    void scanReturnsTheStoredValues(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest");
                Connection connection = cluster.openConnection(NODE_ID)) {
            TestCluster.executeSql(connection, "SET enable_local_executor = off");
            TestCluster.executeSql(
                    connection, "CREATE TABLE samples AS SELECT random() AS value FROM generate_series(1, 100000)");
            String query = "SELECT sum((value * 1000000)::bigint) FROM samples WHERE value BETWEEN 0 AND 1";
            long expectedSum = TestCluster.queryLong(connection, query);
            for (Path path : MoreFiles.listFiles(cluster.getDirectory().resolve(NODE_ID + "/cache/objects"))) {
                FileTime modificationTime = Files.getLastModifiedTime(path);
                try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                    channel.write(ByteBuffer.allocate(64), channel.size() / 2);
                }
                Files.setLastModifiedTime(path, modificationTime);
            }
            assertThat(TestCluster.queryLong(connection, query))
                    .as("the sum after the damage")
                    .isEqualTo(expectedSum);
        }
    }
}
