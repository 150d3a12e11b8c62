package io.wharf.commit.log;

import com.google.protobuf.ByteString;
import io.wharf.commit.proto.LogEntry;
import io.wharf.commit.proto.LoggedTransaction;
import io.wharf.table.proto.TransactionChanges;
import java.util.ArrayList;
import java.util.List;

/** A log entry and its stored form. */
public record StoredEntry(LogEntry entry, ByteString content) {
    public static StoredEntry encodeEntry(LogEntry entry) {
        return new StoredEntry(entry, Messages.encodeEnvelope(entry));
    }

    /** Verifies and parses {@code content}. Errors name {@code source}. */
    public static StoredEntry decodeEntry(ByteString content, String source) {
        return new StoredEntry(Messages.decodeEnvelope(LogEntry.parser(), content, source), content);
    }

    public long getVersion() {
        return entry.getVersion();
    }

    public long getEpoch() {
        return entry.getEpoch();
    }

    public boolean isFence() {
        return entry.getTransactionsCount() == 0 && !entry.hasRevokedUploads() && !entry.getPlaceholder();
    }

    /** Parses the changes of each transaction, in commit order. */
    public List<TransactionChanges> parseChanges() {
        List<TransactionChanges> changes = new ArrayList<>(entry.getTransactionsCount());
        for (LoggedTransaction transaction : entry.getTransactionsList()) {
            changes.add(Messages.parseMessage(TransactionChanges.parser(), transaction.getChanges()));
        }
        return changes;
    }
}
