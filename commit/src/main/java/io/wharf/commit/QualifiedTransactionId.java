package io.wharf.commit;

import com.google.common.base.Splitter;
import io.wharf.commit.log.TransactionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A transaction id as clients see it: {@code <attempt>@<database id>}.
 *
 * @param databaseId null in an id that a release without qualified ids reported
 */
record QualifiedTransactionId(
        TransactionId attempt, @Nullable String databaseId) {
    /** Parses the form that {@link #toString} returns, or throws 22P02. */
    static QualifiedTransactionId parseId(String text) {
        List<String> parts = Splitter.on('@').limit(2).splitToList(text);
        return new QualifiedTransactionId(
                TransactionId.parseId(parts.getFirst()), parts.size() == 1 ? null : parts.getLast());
    }

    @Override
    public String toString() {
        return databaseId == null ? attempt.toString() : attempt + "@" + databaseId;
    }
}
