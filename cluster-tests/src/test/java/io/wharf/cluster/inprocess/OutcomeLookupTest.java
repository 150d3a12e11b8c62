package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.commit.Database;
import io.wharf.commit.TransactionOutcome;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutcomeLookupTest extends InProcessCluster {
    private InProcessNode owner;
    private CounterTable atOwner;
    private InProcessNode writer;
    private CounterTable atWriter;

    @BeforeEach
    void startNodes() {
        setOptions(
                createOptions(Duration.ofHours(1), Duration.ofHours(1), Duration.ofSeconds(1), Duration.ofMillis(500)));
        owner = startNode("ingest-0");
        atOwner = owner.createCounters(DATABASE);
        writer = startNode("etl-0");
        atWriter = writer.openCounters(DATABASE);
    }

    @Test
    void findsTheCommitOfAnotherDatabase() {
        Database other = owner.createCounters("other").database;
        Gate put = owner.store.pauseBefore(Operation.WRITE, "/manifests/");
        String transactionId = failWithUnknownOutcome();
        put.openGate();

        waitUntil(() -> other.findOutcome(transactionId) != TransactionOutcome.UNKNOWN);
        assertThat(other.findOutcome(transactionId)).isEqualTo(TransactionOutcome.COMMITTED);
        String unqualifiedId = transactionId.replaceFirst("@.*", "");
        assertThat(other.findOutcome(unqualifiedId)).isEqualTo(TransactionOutcome.UNKNOWN);
        assertThat(atOwner.database.findOutcome(unqualifiedId)).isEqualTo(TransactionOutcome.COMMITTED);
    }

    private String failWithUnknownOutcome() {
        WharfException failure = catchThrowableOfType(WharfException.class, () -> atWriter.putCounter(1, 1));
        assertThat(failure.getSqlState()).isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);
        return failure.getDetail().substring("transaction_id=".length());
    }
}
