package io.wharf.commit.log;

import io.wharf.commit.proto.LogEntry;

/** A time in microseconds since 1970. If the clocks disagree, the true time may be earlier or later by the uncertainties. */
public record CommitTime(long epochMicros, long uncertaintyBeforeMicros, long uncertaintyAfterMicros) {
    static CommitTime fromEntry(StoredEntry stored) {
        LogEntry entry = stored.entry();
        return new CommitTime(
                entry.getCommitMicros(), entry.getUncertaintyBeforeMicros(), entry.getUncertaintyAfterMicros());
    }

    public long getEarliestMicros() {
        return epochMicros - uncertaintyBeforeMicros;
    }

    public long getLatestMicros() {
        return epochMicros + uncertaintyAfterMicros;
    }
}
