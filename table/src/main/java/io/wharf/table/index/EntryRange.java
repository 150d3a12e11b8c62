package io.wharf.table.index;

import io.wharf.table.TableStorage;
import io.wharf.table.run.EntryCursor;
import io.wharf.table.run.KeySpan;
import java.util.Arrays;
import java.util.List;

/** The index entries between two positions, which one thread merges. */
public record EntryRange(EntryPosition start, EntryPosition end) {
    /** Merges the entries of {@code runs} from {@link #start} on. Without {@code readsPastEnd}, it omits those after {@link #end}. */
    EntryCursor openCursor(TableStorage storage, List<IndexRun> runs, boolean readsPastEnd) {
        KeySpan span = new KeySpan(
                start.key(), readsPastEnd ? KeySpan.ALL.end() : Arrays.copyOf(end.key(), end.key().length + 1));
        // The entries of one key can fill many parts.
        EntryCursor source = RunCursor.mergeForPass(
                storage,
                runs.stream()
                        .map(run -> run.removeFirstParts(run.countPartsBefore(start)))
                        .toList(),
                span);
        return new EntryCursor() {
            private boolean hasStarted;

            @Override
            public boolean advanceEntry() {
                while (source.advanceEntry()) {
                    hasStarted = hasStarted || start.precedesEntry(source);
                    if (hasStarted) {
                        shareEntry(source);
                        return readsPastEnd || !end.precedesEntry(source);
                    }
                }
                return false;
            }
        };
    }
}
