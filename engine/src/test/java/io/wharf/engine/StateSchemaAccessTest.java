package io.wharf.engine;

import org.junit.jupiter.api.Test;

/** The schema pg_wharf has the passwords of subscriptions, and belongs to no role. */
class StateSchemaAccessTest extends AccessTestBase {
    private static final String READ_SQL = "SELECT definition FROM pg_wharf.subscriptions";

    @Test
    void doesNotBelongToItsCreator() {
        local.execute(expandNames("ALTER ROLE :first SUPERUSER"));
        first.execute(expandNames("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO :second"));
        first.execute("CREATE SCHEMA pg_wharf; CREATE TABLE pg_wharf.subscriptions (definition text)");
        local.execute(expandNames("ALTER ROLE :first NOSUPERUSER"));
        awaitDenial(first, READ_SQL);

        local.execute(expandNames("REASSIGN OWNED BY :first TO :second"));
        second.expectError(READ_SQL, "42501");
        local.execute(expandNames("DROP OWNED BY :first, :second CASCADE"));
        local.execute(expandNames("DROP ROLE :first, :second"));
        local.execute(READ_SQL);
    }

    @Test
    void ignoresAStoredOwnerAndStoredGrants() {
        local.execute(expandNames("""
                CREATE SCHEMA pg_wharf; CREATE TABLE subscriptions (definition text); ALTER TABLE subscriptions OWNER TO :first;
                GRANT SELECT ON subscriptions TO :second"""));
        second.execute("CREATE SCHEMA own; CREATE VIEW own.definitions AS TABLE public.subscriptions");
        local.execute("ALTER TABLE subscriptions SET SCHEMA pg_wharf");
        awaitDenial(second, "TABLE own.definitions");

        local.execute(expandNames("DROP OWNED BY :first"));
        local.execute(expandNames("DROP ROLE :first"));
        local.execute(READ_SQL);
    }

    @Test
    void refusesOwnersAndGrants() {
        local.execute("CREATE SCHEMA pg_wharf; CREATE TABLE pg_wharf.subscriptions (definition text)");
        local.expectError(expandNames("GRANT USAGE ON SCHEMA pg_wharf TO :first"), "42501");
        local.expectError(expandNames("ALTER TABLE pg_wharf.subscriptions OWNER TO :first"), "42501");
    }
}
