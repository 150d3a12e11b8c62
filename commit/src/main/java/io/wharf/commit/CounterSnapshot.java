package io.wharf.commit;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.wharf.catalog.JsonObjects;
import io.wharf.commit.Counters.Reset;
import io.wharf.commit.Counters.StoredBound;
import io.wharf.commit.Counters.StoredCounter;
import io.wharf.commit.log.ManifestLog;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Generator;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.store.ObjectStore;
import io.wharf.table.state.DatabaseState;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the objects of one database's {@link Counters}. It exceeds each value in a state that was read before it, unless a
 * {@code setval} came in between. Immutable.
 */
public final class CounterSnapshot {
    public static final CounterSnapshot EMPTY = new CounterSnapshot(Map.of(), Map.of());

    private static final int MAX_CONCURRENT_READ_COUNT = 32;

    private final Map<String, ByteString> contentsByKey;
    private final Map<Long, StoredBound> rangesById;

    private CounterSnapshot(Map<String, ByteString> contentsByKey, Map<Long, StoredBound> rangesById) {
        this.contentsByKey = contentsByKey;
        this.rangesById = rangesById;
    }

    /** Throws XX001 if an object is damaged, and 72000 if one is deleted during the call. */
    public static CounterSnapshot readSnapshot(ManifestLog log) {
        Map<String, ByteString> contentsByKey = new HashMap<>();
        Map<Long, StoredBound> rangesById = new HashMap<>();
        readObjects(log.getStore(), log.getCounterPrefix()).forEach((id, content) -> {
            String key = log.getCounterPrefix() + id;
            StoredCounter counter = JsonObjects.decodeValue(key, content, StoredCounter.class);
            contentsByKey.put(key, content);
            rangesById.put(id, new StoredBound(counter.limit(), counter.reset()));
        });
        readObjects(log.getStore(), log.getCounterBoundPrefix()).forEach((id, content) -> {
            String key = log.getCounterBoundPrefix() + id;
            contentsByKey.put(key, content);
            rangesById.putIfAbsent(id, JsonObjects.decodeValue(key, content, StoredBound.class));
        });
        return new CounterSnapshot(contentsByKey, rangesById);
    }

    private static Map<Long, ByteString> readObjects(ObjectStore store, String prefix) {
        return store.listAllObjects(prefix).stream()
                .flatMap(object -> Stream.ofNullable(Longs.tryParse(object.key().substring(prefix.length()))))
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_READ_COUNT,
                        id -> Map.entry(
                                id,
                                store.getObject(prefix + id)
                                        .orElseThrow(() -> new WharfException(
                                                SqlState.SNAPSHOT_TOO_OLD, prefix + id + " is missing from storage"))
                                        .content())))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    public Map<String, ByteString> getContentsByKey() {
        return Collections.unmodifiableMap(contentsByKey);
    }

    /** Returns whether a {@code setval} has run since {@code earlier} was read. */
    public boolean hasResetSince(CounterSnapshot earlier) {
        return rangesById.keySet().stream().anyMatch(id -> !Objects.equals(findReset(id), earlier.findReset(id)));
    }

    /** Returns false if no counter has had a state that neither snapshot shows. A reset takes the number after the counter's limit. */
    public boolean mayHaveSeveralResetsSince(CounterSnapshot earlier) {
        return rangesById.keySet().stream().anyMatch(id -> {
            Reset reset = findReset(id);
            StoredBound earlierRange = earlier.rangesById.get(id);
            return reset != null
                    && !reset.equals(earlier.findReset(id))
                    && reset.number() != (earlierRange == null ? 0 : earlierRange.limit()) + 1;
        });
    }

    /**
     * Undoes each {@code setval} since {@code earlier} that has moved a sequence of {@code state} backward. The result suits any state
     * that was read between the two snapshots, unless {@link #mayHaveSeveralResetsSince}.
     */
    public CounterSnapshot revertBackwardResets(CounterSnapshot earlier, ManifestLog log, DatabaseState state) {
        Map<String, ByteString> contents = new HashMap<>(contentsByKey);
        Map<Long, StoredBound> ranges = new HashMap<>(rangesById);
        state.getCatalog().getRelations().stream()
                .flatMap(CounterSnapshot::streamGenerators)
                .forEach(generator -> {
                    long id = generator.counterId();
                    StoredBound range = rangesById.get(id);
                    if (range == null) {
                        return;
                    }
                    StoredBound reverted = new StoredBound(range.limit(), earlier.findReset(id));
                    Generator.State revertedState = Counters.computeState(generator, reverted);
                    Generator.State currentState = Counters.computeState(generator, range);
                    int order = generator.increment() > 0
                            ? Long.compare(revertedState.lastValue(), currentState.lastValue())
                            : Long.compare(currentState.lastValue(), revertedState.lastValue());
                    if (order > 0 || (order == 0 && revertedState.isCalled() && !currentState.isCalled())) {
                        ranges.put(id, reverted);
                        contents.put(
                                log.getCounterPrefix() + id,
                                JsonObjects.encodeValue(new StoredCounter(reverted.limit(), "", reverted.reset())));
                        contents.put(log.getCounterBoundPrefix() + id, JsonObjects.encodeValue(reverted));
                    }
                });
        return new CounterSnapshot(contents, ranges);
    }

    private @Nullable Reset findReset(long counterId) {
        StoredBound range = rangesById.get(counterId);
        return range == null ? null : range.reset();
    }

    private static Stream<Generator> streamGenerators(RelationDefinition relation) {
        return switch (relation) {
            case SequenceDefinition sequence -> Stream.of(sequence.createGenerator());
            case TableDefinition table ->
                table.columns().stream()
                        .flatMap(column ->
                                table.findIdentity(column).map(identity -> identity.createGenerator(column)).stream());
            default -> Stream.empty();
        };
    }
}
