package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.store.StoreUnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A transaction that changes both roles and its database applies whole or not at all. */
@Tag("slow")
class PolicyCommitTest extends AccessTestBase {
    private static final String POLICY_KEY = "catalog/access-policy";
    private static final String QUERY_STRING =
            "CREATE ROLE :third; GRANT SELECT ON accounts TO :third; INSERT INTO accounts VALUES (3, 3)";

    @AfterEach
    void removeFaults() {
        cluster.beforePut = _ -> {};
        cluster.afterPut = _ -> {};
    }

    @Test
    void anotherNodeAppliesRolesAfterFailureThatFollowsDatabaseCommit() {
        AtomicBoolean databaseCommitted = new AtomicBoolean();
        cluster.afterPut = key -> databaseCommitted.compareAndSet(false, key.contains("/manifests/"));
        cluster.beforePut = key -> {
            if (key.equals(POLICY_KEY) && databaseCommitted.get()) {
                throw new StoreUnavailableException("injected outage", null);
            }
        };
        remote.expectError(expandNames(QUERY_STRING), "40003");
        removeFaults();
        assertThat(readAccounts()).hasSize(3);
        assertThat(local.execute(expandNames("ALTER ROLE :third LOGIN")).tag()).isEqualTo("ALTER ROLE");
        assertThat(openSession(0, expandNames(":third")).query("TABLE accounts"))
                .hasSize(3);
    }

    @Test
    void failureBeforeDatabaseCommitAppliesNothing() {
        cluster.afterPut = key -> {
            if (key.equals(POLICY_KEY)) {
                throw new StoreUnavailableException("injected loss of the response", null);
            }
        };
        remote.expectError(expandNames(QUERY_STRING), "57P03");
        removeFaults();
        assertThat(readAccounts()).hasSize(2);
        assertThat(local.execute(expandNames("CREATE ROLE :third")).tag()).isEqualTo("CREATE ROLE");
    }

    @Test
    void pausedCommitIsAbortedByAnotherChangeOfRoles() {
        cluster.afterPut = key -> {
            if (key.equals(POLICY_KEY)) {
                removeFaults();
                CompletableFuture.runAsync(() -> local.execute(expandNames("ALTER ROLE :first CREATEDB")))
                        .join();
            }
        };
        remote.expectError(expandNames(QUERY_STRING), "40001");
        assertThat(readAccounts()).hasSize(2);
        assertThat(local.query(expandNames("SELECT rolcreatedb FROM pg_roles WHERE rolname IN (':first', ':third')")))
                .containsExactly("true");
    }

    @Test
    void statementTimeoutEndsWaitForPendingPolicy() {
        local.execute("SET statement_timeout = '300ms'");
        cluster.afterPut = key -> {
            if (key.equals(POLICY_KEY)) {
                removeFaults();
                CompletableFuture.runAsync(() -> local.expectError(expandNames("ALTER ROLE :first CREATEDB"), "57014"))
                        .join();
            }
        };
        remote.execute(expandNames(QUERY_STRING));
        assertThat(remote.query(expandNames("SELECT rolcreatedb FROM pg_roles WHERE rolname IN (':first', ':third')")))
                .containsExactly("false", "false");
    }

    @Test
    void finalPointWriteCommitsOnlyWithRoles() {
        remote.executeWithoutSync(expandNames("CREATE ROLE :third"));
        cluster.beforePut = key -> {
            if (key.equals(POLICY_KEY)) {
                throw new StoreUnavailableException("injected outage", null);
            }
        };
        remote.expectError("INSERT INTO accounts VALUES (3, 3)", "57P03");
        assertThat(readAccounts()).hasSize(2);
    }

    @Test
    void conflictOfRowsLeavesRolesUnchanged() {
        remote.executeWithoutSync(expandNames("CREATE ROLE :third"));
        remote.executeWithoutSync("INSERT INTO accounts VALUES (3, 3)");
        local.execute("INSERT INTO accounts VALUES (3, 4)");
        TestSession.expectError(remote::sync, "23505");
        local.expectError(expandNames("DROP ROLE :third"), "42704");
    }

    @Test
    void concurrentQueryStringsAllCommit() throws Exception {
        runConcurrently(
                8,
                index -> openSession(index % 2)
                        .execute(expandNames("CREATE ROLE :third_%d; UPDATE accounts SET balance = balance + 1")
                                .formatted(index)));
        assertThat(readAccounts()).containsExactly("1|108", "2|208");
        assertThat(cluster.getCatalog().readAccessPolicy().roles().keySet())
                .filteredOn(name -> name.startsWith(expandNames(":third_")))
                .hasSize(8);
    }
}
