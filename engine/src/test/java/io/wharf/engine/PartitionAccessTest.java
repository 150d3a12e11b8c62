package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks that rights on one partition show nothing of the others, and that its policies limit writes. */
class PartitionAccessTest extends AccessTestBase {
    @BeforeEach
    void createPayments() {
        local.execute(expandNames("""
                CREATE TABLE payments (tenant text, id int, amount int, PRIMARY KEY (tenant, id)) PARTITION BY LIST (tenant);
                CREATE TABLE own PARTITION OF payments FOR VALUES IN ('acme');
                CREATE TABLE other PARTITION OF payments DEFAULT;
                INSERT INTO payments VALUES ('acme', 1, 1), ('acme', 2, 20), ('globex', 1, 918273);
                ALTER TABLE own OWNER TO :first;
                GRANT SELECT, INSERT, UPDATE, DELETE ON payments, own TO :second"""));
    }

    @Test
    void policySeesOnlyTheRowsOfItsPartition() {
        first.execute("""
                ALTER TABLE own ENABLE ROW LEVEL SECURITY; ALTER TABLE own FORCE ROW LEVEL SECURITY;
                CREATE POLICY probe ON own USING (set_config('app.seen', current_setting('app.seen') || amount, false) IS NOT NULL)""");
        first.execute("SET app.seen = ''");
        assertThat(first.query("SELECT id FROM own ORDER BY id")).containsExactly("1", "2");
        assertThat(first.queryValue("SHOW app.seen")).doesNotContain("918273");
        first.execute("ALTER POLICY probe ON own USING (1 / (amount - 918273) = 0)");
        assertThat(second.execute("UPDATE own SET amount = amount + 1").tag()).isEqualTo("UPDATE 2");
        second.expectError("INSERT INTO own VALUES ('globex', 2, 918273)", "23514");
    }

    @Test
    void explainHasDetailsOnlyWithThePrivilegeOnTheTable() {
        String sql = "EXPLAIN ANALYZE SELECT * FROM own WHERE amount > 5";
        assertThat(String.join("\n", first.query(sql))).startsWith("Logical plan");
        assertThat(String.join("\n", second.query(sql))).doesNotContain("Logical plan");
    }

    @Test
    void policyOfAPartitionLimitsTheWritesThatNameIt() {
        first.execute("ALTER TABLE own ENABLE ROW LEVEL SECURITY; CREATE POLICY small ON own USING (amount < 10)");
        second.expectError("INSERT INTO own VALUES ('acme', 3, 30)", "42501");
        second.expectError("UPDATE own SET amount = 30", "42501");
        second.expectError(
                "INSERT INTO own VALUES ('acme', 2, 2) ON CONFLICT (tenant, id) DO UPDATE SET amount = 2", "42501");
        second.execute("INSERT INTO own VALUES ('acme', 3, 3); INSERT INTO payments VALUES ('acme', 4, 40)");
        assertThat(second.execute("DELETE FROM own").tag()).isEqualTo("DELETE 2");
        assertThat(local.query("SELECT id FROM own ORDER BY id")).containsExactly("2", "4");
    }
}
