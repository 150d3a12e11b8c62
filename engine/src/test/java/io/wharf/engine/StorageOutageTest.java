package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.common.WharfException;
import org.junit.jupiter.api.Test;

class StorageOutageTest extends EngineTestBase {
    @Test
    void refusesWorkThatNeedsStorageAndRecovers() {
        cluster.setStorageAvailable(false);
        try {
            remote.expectError("SELECT * FROM accounts", "57P03");
            remote.expectError("UPDATE accounts SET balance = 0", "57P03");
            TestSession.expectError(() -> openSession(1), "57P03");
            TestSession.expectError(() -> cluster.getEngine(1).findVerifier(TestCluster.ADMIN_NAME), "57P03");
        } finally {
            cluster.setStorageAvailable(true);
        }
        await().ignoreExceptionsInstanceOf(WharfException.class)
                .untilAsserted(() -> assertThat(readAccounts()).containsExactly("1|100", "2|200"));
    }
}
