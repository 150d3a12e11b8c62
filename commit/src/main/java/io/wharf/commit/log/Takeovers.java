package io.wharf.commit.log;

import io.wharf.catalog.JsonObjects;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The last takeovers of one database, oldest first. They serve only monitoring, so one whose owner fails at once may be missing. */
public record Takeovers(List<Takeover> entries) {
    private static final int MAX_ENTRY_COUNT = 100;
    private static final Takeovers EMPTY = new Takeovers(List.of());

    /** {@code firstVersion} is the version of the epoch's fence. */
    public record Takeover(long epoch, String groupName, String nodeId, long firstVersion, long epochMillis) {}

    public static List<Takeover> readTakeovers(ManifestLog log) {
        return new JsonObjects(log.getStore())
                .readValue(log.getTakeoverKey(), Takeovers.class)
                .orElse(EMPTY)
                .entries();
    }

    public static void recordTakeover(ManifestLog log, Takeover takeover) {
        new JsonObjects(log.getStore())
                .updateValue(log.getTakeoverKey(), Takeovers.class, EMPTY, current -> current.addEntry(takeover));
    }

    private Takeovers addEntry(Takeover takeover) {
        List<Takeover> sorted = Stream.concat(entries.stream(), Stream.of(takeover))
                .distinct()
                .sorted(Comparator.comparingLong(Takeover::epoch))
                .toList();
        return new Takeovers(sorted.subList(Math.max(0, sorted.size() - MAX_ENTRY_COUNT), sorted.size()));
    }
}
