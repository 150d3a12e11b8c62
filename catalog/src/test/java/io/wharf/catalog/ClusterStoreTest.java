package io.wharf.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ClusterStoreTest {
    private static final ByteString CONTENT = ByteString.copyFromUtf8("content");

    private final InMemoryObjectStore storage = new InMemoryObjectStore();
    private final AtomicLong nowNanos = new AtomicLong();
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return nowNanos.get();
        }
    };

    @Test
    void aProcessOfADeletedClusterChangesNoObjectOfARestoredOneAndIsThenRefused() {
        ClusterIdentity.createIfAbsent(storage);
        ClusterStore original =
                new ClusterStore(storage, ClusterIdentity.findIdentity(storage).orElseThrow(), ticker);
        assertThat(original.getObject("file")).isEmpty();
        storage.deleteObject(ClusterIdentity.KEY);
        ClusterStore restored = new ClusterStore(storage, ClusterIdentity.beginRestore(storage, "source"), ticker);
        assertThat(restored.putObjectIfAbsent("file", CONTENT)).isPresent();

        original.deleteObject("file");
        assertThat(original.putObjectIfAbsent("entry", CONTENT)).isPresent();
        assertThat(restored.listAllObjects(""))
                .extracting(ObjectStore.ObjectSummary::key)
                .containsExactly("file");

        nowNanos.addAndGet(ClusterStore.CONFIRMATION_VALIDITY.toNanos());
        assertThatThrownBy(() -> original.putObjectIfAbsent("later", CONTENT))
                .isInstanceOf(StoreUnavailableException.class);
        assertThat(storage.getObject("later")).isEmpty();
    }

    @Test
    void aRestoredClusterWithoutItsIdentityIsNotTakenForEmptyStorage() {
        ClusterIdentity identity = ClusterIdentity.beginRestore(storage, "source");
        assertThat(new ClusterStore(storage, identity, ticker).putObjectIfAbsent("file", CONTENT))
                .isPresent();
        identity.finishRestore(storage);
        storage.deleteObject(ClusterIdentity.KEY);

        assertThatThrownBy(() -> ClusterStore.openOrCreate(storage)).hasMessageContaining("is missing");
    }

    @Test
    void anIncompleteRestoreCannotBeOpenedAndIsReplacedByTheNextOne() {
        ClusterIdentity first = ClusterIdentity.beginRestore(storage, "source");
        assertThat(new ClusterStore(storage, first, ticker).putObjectIfAbsent("file", CONTENT))
                .isPresent();
        assertThatThrownBy(() -> ClusterStore.openOrCreate(storage)).hasMessageContaining("incomplete restore");

        ClusterIdentity second = ClusterIdentity.beginRestore(storage, "other");
        second.finishRestore(storage);

        assertThatThrownBy(() -> first.finishRestore(storage)).hasMessageContaining("another restore");
        assertThatThrownBy(() -> ClusterIdentity.beginRestore(storage, "source"))
                .hasMessageContaining("already holds a cluster");
        assertThat(ClusterStore.openOrCreate(storage).getKeyPrefix()).contains(second.id());
        assertThat(storage.listAllObjects(""))
                .extracting(ObjectStore.ObjectSummary::key)
                .containsExactly(ClusterIdentity.KEY);
    }
}
