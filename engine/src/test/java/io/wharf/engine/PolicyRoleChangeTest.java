package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A statement gets its privileges and its policies from the same roles. The users' node does not make the changes. */
class PolicyRoleChangeTest extends AccessTestBase {
    @BeforeEach
    void createDocuments() {
        local.execute(expandNames("CREATE ROLE :third"));
        local.execute(expandNames("""
        CREATE TABLE documents (id int PRIMARY KEY, level text, note text); INSERT INTO documents VALUES (1, 'public'), (2, 'restricted');
        ALTER TABLE documents ENABLE ROW LEVEL SECURITY"""));
    }

    private void restrictContractors() {
        local.execute(expandNames("""
        CREATE POLICY all_rows ON documents USING (true);
        CREATE POLICY only_public ON documents AS RESTRICTIVE TO :third USING (level = 'public')"""));
    }

    @Test
    void newMemberGetsThePoliciesWithThePrivileges() {
        restrictContractors();
        local.execute(expandNames("GRANT SELECT, DELETE ON documents TO :third"));
        first.expectError("DELETE FROM documents", "42501");
        local.execute(expandNames("GRANT :third TO :first"));
        assertThat(first.execute("DELETE FROM documents").tag()).isEqualTo("DELETE 1");
    }

    @Test
    void tableGrantDoesNotOvertakeAnEarlierLossOfAnExemption() {
        local.execute(expandNames("CREATE POLICY only_public ON documents USING (level = 'public')"));
        remote.execute(expandNames("ALTER ROLE :first BYPASSRLS"));
        first.expectError("TABLE documents", "42501");
        local.execute(expandNames("ALTER ROLE :first NOBYPASSRLS"));
        local.execute(expandNames("GRANT SELECT ON documents TO :first"));
        assertThat(first.query("SELECT id FROM documents")).containsExactly("1");
    }

    @Test
    void statementAfterAGrantEqualsOneWithFreshRoles() {
        local.execute(expandNames("""
        CREATE POLICY public_rows ON documents USING (level = 'public'); CREATE POLICY other_rows ON documents TO :third USING (true);
        CREATE POLICY even_rows ON documents AS RESTRICTIVE TO :third USING (id = 2); GRANT ALL ON documents TO PUBLIC;
        CREATE VIEW listed AS TABLE documents; GRANT SELECT ON listed TO PUBLIC; ALTER VIEW listed OWNER TO :first"""));
        List<String> statements = List.of(
                "SELECT id FROM documents",
                "SELECT id FROM listed",
                "SELECT id FROM documents FOR UPDATE",
                "UPDATE documents SET note = 'x' RETURNING id",
                "UPDATE documents SET note = 'y' WHERE id IN (1, 2) RETURNING id");
        Random random = new Random(Long.getLong("wharf.seed", 1));
        for (int round = 0; round < 12; round++) {
            String sql = statements.get(random.nextInt(statements.size()));
            TestSession reader = sql.contains("listed") ? remote : first;
            remote.execute(expandNames("REVOKE :third FROM :first"));
            assertThat(reader.query(sql)).as(sql).containsExactly("1");
            local.execute(expandNames("GRANT :third TO :first"));
            assertThat(reader.query(sql)).as(sql).containsExactly("2");
        }
    }

    @Test
    void commitFailsAfterTheLossOfTheRoleOfAPolicy() {
        local.execute(expandNames(
                "CREATE POLICY editors ON documents TO :third USING (true); GRANT ALL ON documents TO PUBLIC"));
        remote.execute(expandNames("GRANT :third TO :first"));
        first.execute("BEGIN; UPDATE documents SET note = 'x' WHERE id = 1");
        remote.execute(expandNames("REVOKE :third FROM :first"));
        first.expectError("COMMIT", "40001");
    }

    @Test
    void commitChecksTheColumnsOfEachWrite() {
        local.execute(expandNames(
                "GRANT SELECT, UPDATE (id) ON accounts TO :first; GRANT UPDATE (balance) ON accounts TO :third"));
        remote.execute(expandNames("GRANT :third TO :first"));
        first.execute("BEGIN; UPDATE accounts SET id = 3 WHERE id = 2; UPDATE accounts SET balance = 0 WHERE id = 1");
        remote.execute(expandNames("REVOKE :third FROM :first"));
        first.expectError("COMMIT", "42501");
    }

    @Test
    void commitChecksTheRoleOfEachWrite() {
        local.execute(expandNames("GRANT ALL ON accounts TO PUBLIC"));
        remote.execute(expandNames("GRANT :third TO :first"));
        first.execute(expandNames("""
        BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1;
        SET LOCAL ROLE :third; UPDATE accounts SET balance = 0 WHERE id = 2; SET LOCAL ROLE NONE"""));
        remote.execute(expandNames("REVOKE :third FROM :first"));
        first.expectError("COMMIT", "42501");
    }
}
