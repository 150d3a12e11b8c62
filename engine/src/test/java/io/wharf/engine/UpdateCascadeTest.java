package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that ON UPDATE CASCADE moves each child once, also if new keys equal old ones. */
class UpdateCascadeTest extends EngineTestBase {
    @Test
    @Tag("slow")
    void movesChildrenOnceIfTheKeysExceedOneQuery() {
        local.execute("""
                CREATE TABLE parcels (code text PRIMARY KEY, number int);
                CREATE TABLE scans (parcel_number int, code text PRIMARY KEY REFERENCES parcels ON UPDATE CASCADE);
                INSERT INTO parcels SELECT repeat(md5(n::text), 8), n FROM generate_series(1, 50000) n;
                INSERT INTO scans SELECT number, code FROM parcels""");
        local.execute("UPDATE parcels SET code = repeat(md5((number + 10000)::text), 8)");
        assertThat(local.queryValue(
                        "SELECT count(*) FROM scans JOIN parcels USING (code) WHERE parcel_number = number"))
                .isEqualTo("50000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"WITH w AS (%1$s) %2$s", "WITH w AS (%2$s) %1$s"})
    void followsWritesOfParentAndGrandparent(String template) {
        local.execute("""
                CREATE TABLE products (account_id bigint REFERENCES accounts ON UPDATE CASCADE, id int, name text, PRIMARY KEY (account_id, id));
                CREATE TABLE orders (account_id bigint REFERENCES accounts ON UPDATE CASCADE, product_id int, name text,
                    FOREIGN KEY (account_id, product_id) REFERENCES products ON UPDATE CASCADE);
                INSERT INTO products VALUES (1, 0, 'a'), (1, 1, 'b'), (2, 1, 'c');
                INSERT INTO orders VALUES (1, 1, 'b'), (2, 1, 'c')""");
        local.execute(template.formatted(
                "UPDATE accounts SET id = id + 1", "UPDATE products SET id = id + 1 WHERE account_id = 1"));
        assertThat(local.query("SELECT concat(account_id, product_id, name) FROM orders ORDER BY name"))
                .containsExactly("22b", "31c");
    }

    @ParameterizedTest
    @ValueSource(strings = {"3 - id", "id + 1", "id + 100"})
    void endsInACycle(String newKey) {
        local.execute("""
                CREATE TABLE profiles (id bigint PRIMARY KEY REFERENCES accounts ON UPDATE CASCADE, balance bigint);
                INSERT INTO profiles TABLE accounts;
                ALTER TABLE accounts ADD FOREIGN KEY (id) REFERENCES profiles ON UPDATE CASCADE;
                SET statement_timeout = '20s'""");
        var expected = local.query("SELECT " + newKey + ", balance FROM accounts ORDER BY 1");
        local.execute("UPDATE accounts SET id = " + newKey);
        assertThat(readAccounts()).isEqualTo(expected);
        assertThat(local.query("TABLE profiles ORDER BY id")).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"3 - id", "id + 1", "id + 100"})
    void movesAColumnOfSeveralForeignKeysOnce(String newKey) {
        local.execute("""
                CREATE TABLE orders (account_id int REFERENCES accounts ON UPDATE CASCADE, id int, up int, balance bigint,
                    PRIMARY KEY (account_id, id), FOREIGN KEY (account_id, up) REFERENCES orders ON UPDATE CASCADE);
                CREATE TABLE items (account_id int REFERENCES accounts ON UPDATE CASCADE, order_id int, balance bigint,
                    payer_id bigint REFERENCES accounts ON UPDATE CASCADE,
                    FOREIGN KEY (account_id, order_id) REFERENCES orders ON UPDATE CASCADE);
                INSERT INTO orders SELECT id, 1, 1, balance FROM accounts;
                INSERT INTO items SELECT id, 1, balance, id FROM accounts""");
        local.execute("UPDATE accounts SET id = " + newKey);
        assertThat(local.query("SELECT account_id, balance FROM orders ORDER BY 1"))
                .isEqualTo(readAccounts());
        assertThat(local.query("SELECT account_id, balance FROM items WHERE payer_id = account_id ORDER BY 1"))
                .isEqualTo(readAccounts());
    }

    @ParameterizedTest
    @ValueSource(strings = {"4 - id", "id - 1", "id + 100"})
    void followsBothChangesOfACompositeKey(String newKey) {
        local.execute("""
                CREATE TABLE depots (id int PRIMARY KEY, city text);
                CREATE TABLE routes (origin int REFERENCES depots ON UPDATE CASCADE,
                    destination int REFERENCES depots ON UPDATE CASCADE, PRIMARY KEY (origin, destination));
                CREATE TABLE trips (origin int, destination int, day int, PRIMARY KEY (origin, destination, day),
                    FOREIGN KEY (origin, destination) REFERENCES routes ON UPDATE CASCADE);
                CREATE TABLE parcels (origin int, destination int, day int,
                    FOREIGN KEY (origin, destination, day) REFERENCES trips ON UPDATE CASCADE);
                INSERT INTO depots VALUES (1, 'Oslo'), (2, 'Rome'), (3, 'Bern');
                INSERT INTO routes SELECT o.id, d.id FROM depots o, depots d;
                INSERT INTO trips VALUES (1, 2, 1), (3, 1, 2);
                INSERT INTO parcels TABLE trips""");
        local.execute("UPDATE depots SET id = " + newKey);
        assertThat(local.queryValue("""
                        SELECT string_agg(o.city || '-' || d.city, ' ' ORDER BY day)
                        FROM parcels JOIN depots o ON o.id = origin JOIN depots d ON d.id = destination""")).isEqualTo("Oslo-Rome Bern-Oslo");
    }

    @Test
    void deletesAChildBeforeItUpdatesASharedColumn() {
        local.execute("""
                CREATE TABLE routes (origin int, destination int, PRIMARY KEY (origin, destination));
                CREATE TABLE round_trips (origin int, destination int,
                    FOREIGN KEY (origin, destination) REFERENCES routes ON UPDATE CASCADE ON DELETE CASCADE,
                    FOREIGN KEY (destination, origin) REFERENCES routes ON UPDATE CASCADE ON DELETE CASCADE);
                INSERT INTO routes VALUES (1, 2), (2, 1);
                INSERT INTO round_trips VALUES (1, 2);
                MERGE INTO routes USING (SELECT) s ON true
                    WHEN MATCHED AND origin = 2 THEN DELETE WHEN MATCHED THEN UPDATE SET origin = 3""");
        assertThat(local.query("TABLE round_trips")).isEmpty();
    }
}
