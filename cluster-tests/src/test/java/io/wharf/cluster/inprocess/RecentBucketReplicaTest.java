package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.wharf.catalog.DataBucket;
import io.wharf.catalog.SplitStore;
import io.wharf.cluster.harness.KnownIssue;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica that copies objects in any order can have the token of an upload without its file. */
class RecentBucketReplicaTest {
    private static final String DATA_PREFIX = "databases/id/data/";

    @Test
    @KnownIssue(failurePattern = "Expecting code to raise a throwable")
    void refusesAReplicaThatHasTheTokenButLacksTheLastFile() {
        ObjectStore logStore = new InMemoryObjectStore();
        ObjectStore bucket = new InMemoryObjectStore();
        SplitStore store = new SplitStore(
                logStore,
                new DataBucket(logStore, new DataBucket.Connection(bucket, "s3://data/", List.of("a:1"), () -> {})));
        store.bucket().attachToNewCluster();
        store.putObject(DATA_PREFIX + "first", ByteString.copyFromUtf8("content"));

        bucket.deleteObject(DATA_PREFIX + "first");

        assertThatThrownBy(() -> store.putObject(DATA_PREFIX + "second", ByteString.copyFromUtf8("content")))
                .isInstanceOf(StoreUnavailableException.class);
    }
}
