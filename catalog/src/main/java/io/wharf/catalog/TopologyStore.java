package io.wharf.catalog;

import com.google.protobuf.ByteString;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.ObjectStore;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads and writes the topology as a {@link TopologyHead} and its base, which it caches. Thread-safe. */
final class TopologyStore {
    private record Base(@Nullable String key, Topology topology) {}

    private static final String BASE_PREFIX = "catalog/bases/";
    private static final TopologyHead EMPTY_HEAD = TopologyHead.computeDifference(Topology.EMPTY, null, Topology.EMPTY);

    /** The length of a prefix of the encoded head that always includes its revision. */
    private static final int REVISION_PREFIX_BYTES = 64;

    private final ObjectStore store;
    private final JsonObjects objects;
    private volatile Base cachedBase = new Base(null, Topology.EMPTY);

    TopologyStore(ObjectStore store) {
        this.store = store;
        this.objects = new JsonObjects(store);
    }

    Topology readTopology() {
        return resolveHead(readHead());
    }

    Topology refreshTopology(Topology known) {
        String prefix = store.getRange(Catalog.TOPOLOGY_KEY, 0, REVISION_PREFIX_BYTES)
                .map(ByteString::toStringUtf8)
                .orElse("");
        return prefix.contains("{\"revision\":" + known.revision() + ",") ? known : readTopology();
    }

    Topology updateTopology(UnaryOperator<Topology> update) {
        Topology[] result = {Topology.EMPTY};
        objects.updateValue(Catalog.TOPOLOGY_KEY, TopologyHead.class, EMPTY_HEAD, head -> {
            // If the head has been replaced and its base deleted, this topology is newer, and the conditional write
            // fails.
            Topology current = resolveHead(head);
            Topology updated = update.apply(current);
            if (updated.equals(current)) {
                result[0] = current;
                return head;
            }
            result[0] = new Topology(
                    current.revision() + 1,
                    updated.nodes(),
                    updated.databases(),
                    updated.maxRemovedIncarnation(),
                    updated.formatVersion());
            return createHead(result[0], head.baseKey());
        });
        return result[0];
    }

    /** A base is first used by the head of its own revision, so no head can adopt one up to the current revision. */
    void deleteUnusedBases() {
        TopologyHead head = readHead();
        String endKey = formatBasePrefix(head.revision() + 1);
        for (ObjectStore.ObjectSummary object : store.listAllObjects(BASE_PREFIX)) {
            if (object.key().compareTo(endKey) < 0 && !object.key().equals(head.baseKey())) {
                store.deleteObject(object.key());
            }
        }
    }

    /** Writes a new base above a number of differences that minimizes the mean number of records read for a change. */
    private TopologyHead createHead(Topology topology, @Nullable String baseKey) {
        double maxDifferenceCount =
                Math.sqrt(2.0 * (topology.nodes().size() + topology.databases().size()));
        return findBase(baseKey)
                .map(base -> TopologyHead.computeDifference(topology, baseKey, base))
                .filter(head -> head.countDifferences() <= maxDifferenceCount)
                .orElseGet(() -> TopologyHead.computeDifference(topology, writeBase(topology), topology));
    }

    private String writeBase(Topology topology) {
        String key = formatBasePrefix(topology.revision()) + UUID.randomUUID();
        objects.writeValue(key, topology);
        cachedBase = new Base(key, topology);
        return key;
    }

    /** Returns the topology of {@code head}, or a newer one if its base has been deleted. */
    private Topology resolveHead(TopologyHead head) {
        Optional<Topology> base = findBase(head.baseKey());
        if (base.isPresent()) {
            return head.applyToBase(base.get());
        }
        TopologyHead newerHead = readHead();
        if (Objects.equals(newerHead.baseKey(), head.baseKey())) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "object %s refers to the missing object %s".formatted(Catalog.TOPOLOGY_KEY, head.baseKey()));
        }
        return resolveHead(newerHead);
    }

    private TopologyHead readHead() {
        return objects.readValue(Catalog.TOPOLOGY_KEY, TopologyHead.class).orElse(EMPTY_HEAD);
    }

    private Optional<Topology> findBase(@Nullable String key) {
        if (key == null) {
            return Optional.of(Topology.EMPTY);
        }
        Base cached = cachedBase;
        if (key.equals(cached.key())) {
            return Optional.of(cached.topology());
        }
        Optional<Topology> base = objects.readValue(key, Topology.class);
        base.ifPresent(topology -> cachedBase = new Base(key, topology));
        return base;
    }

    private static String formatBasePrefix(long revision) {
        return String.format(Locale.ROOT, "%s%020d-", BASE_PREFIX, revision);
    }
}
