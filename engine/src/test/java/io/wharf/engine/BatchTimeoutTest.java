package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.engine.api.SqlSession;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchTimeoutTest extends EngineTestBase {
    /** A batch that exceeds statement_timeout is no error, because its executions then run one by one. */
    @Test
    void timeoutOfBatchDoesNotCancelEarlierStatement() {
        String increment = "UPDATE accounts SET balance = balance + 1";
        local.execute("CREATE TABLE digests (id bigint PRIMARY KEY, digest text)");
        var insert = local.prepare("INSERT INTO digests VALUES ($1, md5(repeat($2, 1000000)))");
        List<SqlSession.Execution> executions = LongStream.range(0, 10_000)
                .mapToObj(id -> new SqlSession.Execution(insert, List.of(id, Long.toString(id))))
                .toList();
        local.execute("BEGIN ISOLATION LEVEL READ COMMITTED;" + increment + "; SET statement_timeout = '3s'");
        remote.execute(increment);
        assertThat(local.session.tryExecuteBatch(executions, false)).isEmpty();
        local.execute("SET statement_timeout = 0");
        remote.execute(increment);
        local.execute("COMMIT");
        assertThat(readAccounts()).containsExactly("1|103", "2|203");
    }
}
