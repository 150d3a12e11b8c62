package io.wharf.commit.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.wharf.catalog.JsonObjects;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.InMemoryObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** S3 refuses the repetition of a conditional write whose response was lost. */
class IcebergRegistryTest {
    private final RefusingStore store = new RefusingStore();
    private final ManifestLog log = new ManifestLog(store, "freight");
    private final IcebergRegistry registry = new IcebergRegistry(log);

    private static final class RefusingStore extends InMemoryObjectStore {
        private boolean appliesRefusedWrite;
        private @Nullable Runnable concurrentChange;

        @Override
        public synchronized Optional<String> putObjectIfMatch(String key, String expectedEtag, ByteString content) {
            Runnable change = concurrentChange;
            concurrentChange = null;
            if (change != null) {
                if (appliesRefusedWrite) {
                    var _ = super.putObjectIfMatch(key, expectedEtag, content);
                }
                change.run();
            }
            return super.putObjectIfMatch(key, expectedEtag, content);
        }
    }

    @Test
    void repeatedWriteDoesNotUndoALaterChange() {
        disableAfterNextWrite();
        registry.setEnabled(1, true);
        assertThat(registry.readPublications()).doesNotContainKey(1L);
    }

    @Test
    void changeOfAnotherTableCausesARetry() {
        registry.setEnabled(2, true);
        store.concurrentChange = () -> registry.setEnabled(2, false);
        registry.setEnabled(1, true);
        assertThat(registry.readPublications().get(1L).enabled()).isTrue();
    }

    @Test
    void readsAnInventoryAgainAfterOneTruncatedRead() {
        AtomicInteger truncationCount = new AtomicInteger(1);
        InMemoryObjectStore truncatingStore = new InMemoryObjectStore() {
            @Override
            public synchronized Optional<StoredObject> getObject(String key) {
                return super.getObject(key)
                        .map(object -> truncationCount.getAndDecrement() > 0
                                ? new StoredObject(object.content().substring(0, 10), object.etag())
                                : object);
            }
        };
        var inventory = new IcebergRegistry.Inventory(Map.of(), "{}", List.of("metadata"), Map.of("retired", 1L));
        new JsonObjects(truncatingStore).writeValue("inventory", inventory);
        var publication = new IcebergRegistry.Publication(true, "inventory", "metadata", 0, null);
        var truncatedRegistry = new IcebergRegistry(new ManifestLog(truncatingStore, "freight"));

        assertThat(truncatedRegistry.readInventory(publication)).isEqualTo(inventory);

        truncationCount.set(2);
        assertThatThrownBy(() -> truncatedRegistry.readInventory(publication))
                .isInstanceOfSatisfying(
                        WharfException.class,
                        error -> assertThat(error.getSqlState()).isEqualTo(SqlState.DATA_CORRUPTED));
    }

    /** The publisher removes a disabled publication, so table 1 returns to its first state. */
    private void disableAfterNextWrite() {
        registry.setEnabled(2, true);
        store.appliesRefusedWrite = true;
        store.concurrentChange = () -> {
            registry.setEnabled(1, false);
            registry.replacePublication(1, registry.readPublications().get(1L), null);
        };
    }
}
