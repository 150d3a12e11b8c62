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
}
