package io.wharf.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.wharf.store.InMemoryObjectStore;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonObjectsTest {
    private final InMemoryObjectStore store = new InMemoryObjectStore();
    private final JsonObjects objects = new JsonObjects(store);

    @Test
    void anUpdatedObjectNeverReturnsToEarlierBytes() {
        List<ByteString> contents = new ArrayList<>();
        for (String value : List.of("revoked", "granted", "revoked", "granted")) {
            assertThat(objects.updateValue("key", String.class, "", _ -> value)).isEqualTo(value);
            assertThat(objects.readValue("key", String.class)).contains(value);
            contents.add(store.getObject("key").orElseThrow().content());
        }
        assertThat(contents).doesNotHaveDuplicates();
    }

    @Test
    void refusesAChangedValue() {
        String content = JsonObjects.encodeValue("granted").toStringUtf8();
        store.putObject("key", ByteString.copyFromUtf8(content.replace("granted", "grunted")));

        assertThatThrownBy(() -> objects.readValue("key", String.class)).hasMessageContaining("checksum");
    }
}
