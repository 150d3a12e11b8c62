package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.WharfException;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.table.encoding.DefinitionEncoding;
import io.wharf.table.proto.RelationRecord;
import io.wharf.table.write.Workspace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** As in PostgreSQL, no DDL changes what a body with RETURN or BEGIN ATOMIC computes. */
@Tag("slow")
class FunctionBodyTest extends AccessTestBase {
    private static final String CALL_SQL = "SELECT count_members(1), get_label('A')";

    @BeforeEach
    void createFunctions() {
        local.execute("""
                CREATE SCHEMA early; SET search_path = early, public;
                CREATE TABLE public.members (tenant_id int, weight int, note text); INSERT INTO members VALUES (1, 10), (2, 20);
                CREATE FUNCTION public.multiply(value numeric) RETURNS numeric RETURN value * 2;
                CREATE FUNCTION public.count_members(tenant int) RETURNS int STABLE
                    RETURN (SELECT multiply(sum(weight)) FROM members WHERE tenant_id = tenant);
                CREATE FUNCTION public.get_label(code name) RETURNS text STABLE
                    BEGIN ATOMIC SELECT lower(code) || tenant_id FROM (SELECT 1) one, members ORDER BY 1; END""");
    }

    /** Stores each function as an earlier release did. */
    private void removeResolutions() {
        replaceFunctions(function -> function.withResolution(null));
    }

    private void replaceFunctions(Function<FunctionDefinition, RelationDefinition> mapper) {
        Database database = cluster.openDatabase(databaseName);
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            List<SchemaChange> changes = new ArrayList<>();
            Iterables.filter(pin.getState().getCatalog().getRelations(), FunctionDefinition.class)
                    .forEach(function -> changes.add(new SchemaChange.AlterRelation(mapper.apply(function))));
            database.commitTransaction(Workspace.begin(pin.getState()).applySchemaChanges(changes), Workspace::rebase);
        }
    }

    /** Passes each function through the fields that 13aa3cd3 keeps in a checkpoint. */
    private void removeResolutionFields() {
        replaceFunctions(function -> {
            RelationRecord.Builder stored = DefinitionEncoding.encodeRelation(function).toBuilder();
            stored.getFunctionBuilder().clearResolutionKind().clearResolvedSql().clearDependencies();
            return DefinitionEncoding.decodeRelation(stored.build());
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resolutionSurvivesACheckpointOfAnEarlierRelease(boolean isFromEarlierRelease) {
        if (isFromEarlierRelease) {
            removeResolutions();
        }
        local.execute("ALTER TABLE members ADD tenant int DEFAULT 2, ADD code name DEFAULT 'B'");
        removeResolutionFields();

        assertThat(remote.queryValue(CALL_SQL)).isEqualTo("20|a1");
    }

    /** Such a node keeps the resolution, which then names a relation or column that no longer exists. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE members; CREATE TABLE public.members AS SELECT 1 AS tenant_id, 7 AS weight",
                "ALTER TABLE members DROP weight; ALTER TABLE members ADD weight int DEFAULT 7"
            })
    void bodyFollowsNamesAfterADropByAnEarlierRelease(String replacementSql) {
        Map<Long, FunctionDefinition> originals = new HashMap<>();
        replaceFunctions(function -> {
            originals.put(function.id(), function);
            return function.withResolution(FunctionDefinition.Resolution.AT_CALL);
        });
        local.execute(replacementSql);
        replaceFunctions(function -> originals.get(function.id()));
        assertThat(remote.queryValue(CALL_SQL)).isEqualTo("14|a1");

        local.execute("ALTER TABLE members ADD tenant int DEFAULT 2");
        assertThat(remote.queryValue(CALL_SQL)).isEqualTo("14|a1");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, true", "5, true", "6, true"})
    void resultAndDumpSurviveRandomDdl(long seed, boolean isFromEarlierRelease) {
        if (isFromEarlierRelease) {
            removeResolutions();
        }
        // The second function of an earlier release may be a string, which follows the name of its table.
        String callSql = isFromEarlierRelease ? "SELECT count_members(1), 'a1'" : CALL_SQL;
        Random random = new Random(seed);
        for (int stepIndex = 0; stepIndex < 25; stepIndex++) {
            String columnName = List.of("tenant", "tenant_id", "weight", "code").get(random.nextInt(4));
            String sql = switch (random.nextInt(9)) {
                case 0, 1 -> "ALTER TABLE members ADD %s int DEFAULT 2".formatted(columnName);
                case 2 -> "ALTER TABLE members RENAME %s TO renamed_%d".formatted(columnName, stepIndex);
                case 3 -> "ALTER TABLE members RENAME TO members_" + stepIndex;
                case 4 ->
                    "CREATE TABLE %s.members AS SELECT 1 AS tenant_id, 7 AS weight"
                            .formatted(random.nextBoolean() ? "early" : "public");
                case 5 -> "CREATE FUNCTION public.multiply(value bigint) RETURNS numeric RETURN -1";
                case 6 -> "ALTER FUNCTION public.multiply(numeric) RENAME TO multiply_" + stepIndex;
                case 7 -> "CREATE FUNCTION early.multiply(value numeric) RETURNS numeric RETURN -2";
                default -> "CREATE FUNCTION public.lower(value name) RETURNS text RETURN 'other'";
            };
            try {
                local.execute(sql);
            } catch (WharfException error) {
                assertThat(error.getSqlState().getCode()).as(sql).startsWith("42");
            }
            assertThat(remote.queryValue(callSql)).as(sql).isEqualTo("20|a1");
        }

        remote.execute("SET search_path = ''");
        for (String definition : isFromEarlierRelease
                ? List.of("count_members(tenant int) RETURNS int")
                : List.of("count_members(tenant int) RETURNS int", "get_label(code name) RETURNS text")) {
            String bodySql = remote.queryValue(
                    "SELECT pg_get_function_sqlbody(oid) FROM pg_proc WHERE proname = split_part('%s', '(', 1)"
                            .formatted(definition));
            remote.execute("CREATE OR REPLACE FUNCTION public.%s LANGUAGE sql STABLE SET search_path = early, public %s"
                    .formatted(definition, bodySql));
            assertThat(local.queryValue(callSql)).as(bodySql).isEqualTo("20|a1");
        }
    }

    @Test
    void anotherRolesOverloadLeavesAFunctionOfAnEarlierReleaseUnchanged() {
        removeResolutions();
        local.execute("GRANT CREATE ON SCHEMA public TO PUBLIC");
        first.execute("CREATE FUNCTION lower(name) RETURNS text RETURN 'other'");
        local.execute("ALTER TABLE members ADD code name DEFAULT 'B'");

        assertThat(remote.queryValue(CALL_SQL)).isEqualTo("20|a1");
    }

    @Test
    void functionOfAnEarlierReleaseAllowsReplacingItsTable() {
        removeResolutions();
        local.execute("ALTER TABLE members ADD tenant int; DROP TABLE members");
        local.expectError(CALL_SQL, "42P01");
        local.execute("CREATE TABLE public.members AS SELECT 1 AS tenant_id, 7 AS weight");

        assertThat(remote.queryValue(CALL_SQL)).isEqualTo("14|a1");
    }

    @Test
    void earlierReleaseCanBindARenamedFunction() {
        local.execute("CREATE FUNCTION public.add_one(n int) RETURNS int RETURN add_one.n + 1");
        local.execute("ALTER FUNCTION add_one RENAME TO increment");
        removeResolutions();

        assertThat(remote.queryValue("SELECT increment(1)")).isEqualTo("2");
    }

    @Test
    void stringBodyFollowsNames() {
        local.execute(
                "CREATE FUNCTION public.read_weight() RETURNS int LANGUAGE sql SET search_path = public AS 'SELECT (SELECT max(weight) FROM members)'");
        local.execute("ALTER TABLE members RENAME TO former; CREATE TABLE public.members AS SELECT 7 AS weight");

        assertThat(remote.queryValue("SELECT read_weight()")).isEqualTo("7");
    }

    @Test
    void functionDependsOnWhatItsBodyNames() {
        local.execute("CREATE POLICY counted ON accounts USING (count_members(1) > 0)");
        for (String sql : List.of("DROP TABLE members", "ALTER TABLE members DROP weight", "DROP FUNCTION multiply")) {
            local.expectError(sql, "2BP01");
        }
        local.expectError("ALTER TABLE members ALTER weight TYPE numeric", "0A000");
        local.execute("ALTER TABLE members DROP note");
        assertThat(remote.queryValue(CALL_SQL)).isEqualTo("20|a1");

        local.execute("DROP TABLE members CASCADE");
        local.expectError(CALL_SQL, "42883");
        assertThat(local.query("SELECT polname FROM pg_policy")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE billing.bills",
                "ALTER TABLE billing.bills DROP id, DROP number",
                "DROP SCHEMA billing"
            })
    void cascadeReachesAFunctionThroughAnOwnedSequence(String dropSql) {
        local.execute("""
                CREATE SCHEMA billing; CREATE TABLE billing.bills (id serial, number int, note text, total int);
                CREATE SEQUENCE billing.numbers OWNED BY billing.bills.number;
                CREATE FUNCTION take_id() RETURNS bigint RETURN nextval('billing.bills_id_seq');
                CREATE FUNCTION take_number() RETURNS bigint RETURN nextval('billing.numbers');
                CREATE FUNCTION take_both() RETURNS bigint RETURN nextval('billing.numbers') + nextval('billing.bills_id_seq');
                ALTER TABLE billing.bills DROP note CASCADE""");
        local.expectError(dropSql, "2BP01");
        assertThat(local.queryValue("SELECT take_id() + take_number()")).isEqualTo("2");

        local.execute(dropSql.replace(",", " CASCADE,") + " CASCADE");
        assertThat(local.query("SELECT proname FROM pg_proc WHERE proname LIKE 'take%'"))
                .isEmpty();
    }

    @Test
    void dropOwnedReachesAFunctionThroughAnOwnedSequence() {
        local.execute("GRANT CREATE ON SCHEMA public TO PUBLIC");
        first.execute("CREATE TABLE bills (id serial)");
        local.execute("CREATE FUNCTION take_id() RETURNS bigint RETURN nextval('bills_id_seq')");
        local.execute("CREATE FUNCTION take_next() RETURNS bigint RETURN take_id() + 1");
        first.expectError("DROP OWNED BY CURRENT_USER", "2BP01");

        first.execute("DROP OWNED BY CURRENT_USER CASCADE");
        local.expectError("SELECT take_id()", "42883");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(SELECT count(id) FROM early.bills)", "nextval('early.bills_id_seq')", "early.get_one()"})
    void bodyNeedsUsageOnTheSchemasThatItNames(String bodySql) {
        local.execute("""
                GRANT CREATE ON SCHEMA public TO PUBLIC; CREATE TABLE early.bills (id serial);
                CREATE FUNCTION early.get_one() RETURNS bigint RETURN 1""");
        String createSql = "CREATE FUNCTION read_bills() RETURNS bigint RETURN " + bodySql;
        first.expectError(createSql, "42501");

        local.execute("GRANT USAGE ON SCHEMA early TO PUBLIC");
        first.execute(createSql);
    }

    @Test
    void textInAnUnrelatedFunctionAllowsRenamingALabel() {
        local.execute("""
                CREATE TYPE plan AS ENUM ('basic'); CREATE FUNCTION copy_plan(p plan) RETURNS plan RETURN p;
                CREATE FUNCTION get_level() RETURNS text RETURN 'basic'""");
        local.execute("ALTER TYPE plan RENAME VALUE 'basic' TO 'free'");

        assertThat(remote.queryValue("SELECT early.get_level(), early.copy_plan('free')"))
                .isEqualTo("basic|free");
    }

    @Test
    void secondOfACreationAndTheDropOfItsColumnFails() {
        local.execute("BEGIN; ALTER TABLE members DROP note");
        remote.execute("CREATE FUNCTION read_note() RETURNS text RETURN (SELECT max(note) FROM members)");

        assertThatThrownBy(() -> local.execute("COMMIT")).isInstanceOf(WharfException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE FUNCTION get_plan() RETURNS plan RETURN 'basic'::plan",
                "CREATE FUNCTION has_plan() RETURNS bool RETURN copy_plan('basic') IS NULL",
                "CREATE VIEW plans AS SELECT copy_plan(NULL) AS p; CREATE FUNCTION count_plans() RETURNS bigint RETURN (SELECT count(*) FROM plans WHERE p = 'basic')",
                "CREATE FUNCTION rank_plan(p plan) RETURNS bool RETURN p > 'plus'; CREATE VIEW ranks AS SELECT rank_plan('basic')",
                "CREATE POLICY planned ON accounts USING ('basic'::plan IS NOT NULL)"
            })
    void storedLabelCannotBeRenamed(String definitionSql) {
        local.execute(
                "CREATE TYPE plan AS ENUM ('basic', 'plus'); CREATE FUNCTION copy_plan(p plan) RETURNS plan RETURN p");
        local.execute("ALTER TYPE plan RENAME VALUE 'basic' TO 'free'; ALTER TYPE plan RENAME VALUE 'free' TO 'basic'");
        local.execute(definitionSql);

        local.expectError("ALTER TYPE plan RENAME VALUE 'basic' TO 'free'", "0A000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void functionDrawsFromTheSequenceOfItsOwnPath(boolean isFromEarlierRelease) {
        local.execute("""
                CREATE SEQUENCE early.numbers; CREATE SEQUENCE public.numbers START 900;
                CREATE FUNCTION take_fixed() RETURNS bigint RETURN nextval('numbers');
                CREATE FUNCTION take_named(name text) RETURNS bigint LANGUAGE sql SET search_path = early AS 'SELECT nextval(name || ''s'')';
                CREATE TABLE resets (value bigint DEFAULT setval('numbers', 50))""");
        if (isFromEarlierRelease) {
            removeResolutions();
        } else {
            local.expectError("DROP SEQUENCE early.numbers", "2BP01");
        }

        assertThat(remote.queryValue("SELECT early.take_fixed() + early.take_named('number')"))
                .isEqualTo("3");
        remote.execute("INSERT INTO early.resets DEFAULT VALUES");
        assertThat(remote.queryValue("SELECT nextval('numbers')")).isEqualTo("900");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE fees SET status = 2 | 200
            INSERT INTO fees (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET status = 2 | 200
            MERGE INTO fees USING (VALUES (1), (2)) v (id) ON fees.id = v.id WHEN MATCHED THEN UPDATE SET status = 2 WHEN NOT MATCHED THEN INSERT (id, amount) VALUES (2, 1) | 203
            INSERT INTO fees (id, amount) VALUES (1, 5), (2, 1) ON CONFLICT (id) DO UPDATE SET status = 2 | 203
            ALTER TABLE fees ALTER status TYPE text | 200
            DELETE FROM accounts | 200
            UPDATE fees SET amount = amount | 300
            UPDATE fees SET fee = DEFAULT | 300
            """)
    void storedValueChangesOnlyWithItsInputs(String sql, String expectedTotal) {
        local.execute("""
                CREATE FUNCTION compute_fee(amount int) RETURNS int IMMUTABLE RETURN amount * 2;
                CREATE TABLE fees (id int PRIMARY KEY, account_id bigint REFERENCES accounts ON DELETE SET NULL, amount int, status int,
                    fee int GENERATED ALWAYS AS (compute_fee(amount)) STORED);
                INSERT INTO fees VALUES (1, 1, 100, 1);
                CREATE OR REPLACE FUNCTION compute_fee(amount int) RETURNS int IMMUTABLE RETURN amount * 3""");
        local.execute(sql);

        assertThat(local.queryValue("SELECT sum(fee) FROM fees")).isEqualTo(expectedTotal);
    }

    @Test
    void functionOfAnEarlierReleaseKeepsCallingTheFunctionThatALaterBuiltInHides() {
        local.execute("""
                CREATE FUNCTION crc32(content bytea) RETURNS bigint RETURN -1;
                CREATE FUNCTION compute_checksum() RETURNS bigint RETURN crc32(''::bytea)""");
        assertThat(local.queryValue("SELECT compute_checksum()")).isEqualTo("0");
        removeResolutions();
        assertThat(local.queryValue("SELECT compute_checksum()")).isEqualTo("-1");

        local.execute("ALTER FUNCTION early.crc32 RENAME TO own_crc32");
        assertThat(local.queryValue("SELECT compute_checksum()")).isEqualTo("-1");
    }
}
