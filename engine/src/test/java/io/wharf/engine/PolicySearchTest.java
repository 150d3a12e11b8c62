package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tenant's key lookup has no fence between its condition and the table, unless the policy can fail on a row. */
class PolicySearchTest extends AccessTestBase {
    private static final String PLAIN_POLICY = "tenant = current_setting('app.tenant')::int";
    private static final String MEMBERSHIP_POLICY = "tenant IN (SELECT tenant FROM members WHERE login = current_user)";

    private final List<Plan.Window> fences = new CopyOnWriteArrayList<>();

    @BeforeEach
    void createShipments() {
        local.execute(expandNames("""
        CREATE TYPE grade AS ENUM ('low', 'high');
        CREATE TABLE shipments (id bigint PRIMARY KEY, tenant int, name text, owner varchar(80), code char(3), tags varchar(9)[],
            deleted_at timestamptz, due date, created timestamp, during tstzrange, level grade, flags int, details jsonb);
        INSERT INTO shipments VALUES
            (6, 1, 'n6', ':first', 'a', '{a}', NULL, '9999-01-01', now(), '(,)', 'low', 1, '{"tenant": "1"}'),
            (7, 2, 'n7', 'other', 'b', '{b}', now(), '2000-01-01', '2000-01-01', 'empty', 'high', 2, '{}');
        CREATE TABLE members (login text PRIMARY KEY, tenant int UNIQUE, team text); INSERT INTO members VALUES (':first', 1, 'a');
        CREATE TABLE aliases (id bigint PRIMARY KEY, alias text); INSERT INTO aliases VALUES (6, 'x'), (7, 'x');
        CREATE FUNCTION is_member(tenant_id int) RETURNS bool STABLE
            RETURN EXISTS (SELECT FROM members WHERE tenant = tenant_id AND login = current_user);
        CREATE FUNCTION get_tenant() RETURNS int STABLE RETURN (SELECT tenant FROM members WHERE login = current_user);
        ALTER TABLE shipments ENABLE ROW LEVEL SECURITY; GRANT ALL ON shipments, members, aliases TO PUBLIC"""));
        first.execute("SET app.tenant = '1'; SET app.mode = 'one'; SET app.other = ''");
        fences.clear();
        cluster.beforePrepare = plan -> Plans.forEachNode(plan, node -> {
            if (node instanceof Plan.Window window
                    && Plans.containsNode(
                            window,
                            inner -> inner instanceof Plan.TableScan scan
                                    && scan.table().name().equals("shipments"))) {
                fences.add(window);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                PLAIN_POLICY,
                MEMBERSHIP_POLICY,
                "owner = current_user AND deleted_at IS NULL",
                "tenant::text = current_setting('app.tenant')",
                "tenant = ANY (string_to_array(current_setting('app.tenant'), ',')::int[])",
                "tenant = (SELECT current_setting('app.tenant')::int)",
                "tenant = (SELECT tenant FROM members WHERE login = current_user)",
                "tenant = (SELECT tenant FROM members WHERE team = 'a')",
                "(SELECT login FROM members m WHERE m.tenant = shipments.tenant) = current_user",
                "tenant IN (SELECT unnest(string_to_array(current_setting('app.tenant'), ','))::int)",
                "is_member(tenant)",
                "tenant = get_tenant()",
                "tenant = 1 OR pg_has_role('admin', 'member')",
                "due > now() AND created > now() - interval '1 day' AND created + interval '1 day' > now()",
                "during @> now()",
                "tags::text[] && ARRAY['a'] AND code = 'a' AND level < 'high' AND flags & 1 = 1",
                "details ->> 'tenant' = current_setting('app.tenant')",
                "owner LIKE '%' || current_user AND name ~ '^n'",
                "'t' || tenant = 't' || current_setting('app.tenant')",
                "CASE WHEN current_setting('app.override', true) IS NULL THEN tenant = 1 ELSE tenant = current_setting('app.override')::int END",
                "CASE current_setting('app.mode') WHEN 'other' THEN tenant = current_setting('app.other')::int ELSE tenant = 1 END",
                "(current_setting('app.mode') = 'one' AND tenant = current_setting('app.tenant')::int)"
                        + " OR (current_setting('app.mode') = 'other' AND tenant = current_setting('app.other')::int)",
                "tenant = coalesce(current_setting('app.tenant')::int, current_setting('app.other')::int, tenant)"
            })
    void ordinaryPolicyHasNoFence(String policy) {
        local.execute("CREATE POLICY own ON shipments USING (%s)".formatted(policy));
        for (String setting : List.of("on", "off")) {
            first.execute("SET enable_local_executor = " + setting);
            assertThat(first.query("SELECT name FROM shipments WHERE id = 6")).containsExactly("n6");
            assertThat(first.query("SELECT name FROM shipments WHERE id = 7")).isEmpty();
            assertThat(first.query("UPDATE shipments SET name = name WHERE id IN (6, 7) RETURNING id"))
                    .containsExactly("6");
        }
        assertThat(fences).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "lower(coalesce(alias, name)) = 'x'",
                "name || alias LIKE 'n%'",
                "name || (SELECT max(team) FROM members) LIKE '%a'",
                "lpad(name, 40) LIKE ' %'"
            })
    void stringExpressionOfTheReaderKeepsTheKeySearch(String condition) {
        String sql = "SELECT name FROM shipments JOIN aliases USING (id) WHERE shipments.id = %d AND %s";
        local.execute("CREATE POLICY own ON shipments USING (%s)".formatted(PLAIN_POLICY));
        assertThat(first.query(sql.formatted(6, condition))).containsExactly("n6");
        assertThat(fences).isEmpty();
        local.execute("ALTER POLICY own ON shipments USING (%s)".formatted(MEMBERSHIP_POLICY));
        assertThat(first.query(sql.formatted(6, condition))).containsExactly("n6");
        assertThat(first.query(sql.formatted(7, condition))).isEmpty();
        assertThat(fences).allMatch(PolicySearchTest::hasKeySearch);
    }

    @Test
    void dateConditionHasAFenceOnlyWhileADateCanFailIt() {
        local.execute("CREATE POLICY own ON shipments USING (tenant = 1 AND due + interval '1 day' > now())");
        local.execute("UPDATE shipments SET due = 'infinity' WHERE id = 7");
        assertThat(first.query("SELECT name FROM shipments WHERE id = 6")).containsExactly("n6");
        assertThat(fences).isEmpty();
        local.execute("UPDATE shipments SET due = '200000-01-01' WHERE id = 7");
        assertThat(first.query("SELECT name FROM shipments WHERE id = 6")).containsExactly("n6");
        assertThat(fences).isNotEmpty();
    }

    @Test
    void falliblePolicyHasAFenceWithoutTheKeySearch() {
        local.execute("CREATE POLICY own ON shipments USING (substring(name, 2)::int = 6)");
        assertThat(first.query("SELECT name FROM shipments WHERE id = 6 AND repeat(name, 1000) <> ''"))
                .containsExactly("n6");
        assertThat(fences).isNotEmpty().noneMatch(PolicySearchTest::hasKeySearch);
    }

    private static boolean hasKeySearch(Plan fence) {
        return Plans.containsNode(
                fence,
                node -> node instanceof Plan.Filter(Plan.TableScan scan, Expression.Comparison comparison)
                        && scan.table().name().equals("shipments")
                        && comparison
                                .left()
                                .equals(new Expression.Column(scan.columns().getFirst())));
    }
}
