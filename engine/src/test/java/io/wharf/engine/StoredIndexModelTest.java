package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the answers of stored indexes with those of scans, through random writes, maintenance and DDL. */
class StoredIndexModelTest extends StoredIndexTestBase {
    private static final List<String> INDEXES = List.of(
            "(code)",
            "(customer, created DESC)",
            "(amount) INCLUDE (customer, id)",
            "(lower(code))",
            "(created) WHERE status IN ('open', 'late')",
            "(note, customer)",
            "USING hash (token)",
            "((1000 / (customer - 7)))",
            "(weight, price)");

    /** {@code #} is a random row number, and {@code ?} a random customer. */
    private static final List<String> QUERIES = List.of(
            "SELECT * FROM parcels WHERE code = 'C' || # ORDER BY id",
            "SELECT id, status FROM parcels WHERE code IN ('C' || #, 'C' || #, NULL) ORDER BY id",
            "SELECT id FROM parcels WHERE code LIKE 'C?_%' ORDER BY id",
            "SELECT id, code FROM parcels WHERE code > 'C#' ORDER BY code, id LIMIT 7",
            "SELECT code FROM parcels ORDER BY code DESC NULLS LAST LIMIT 5",
            "SELECT id, price FROM parcels WHERE customer = ? ORDER BY created DESC, id LIMIT 20",
            "SELECT created FROM parcels WHERE customer = ? ORDER BY created NULLS FIRST LIMIT 12",
            "SELECT id FROM parcels WHERE customer = ? AND status = 'late' ORDER BY created, id LIMIT 4 OFFSET 2",
            "SELECT id, code FROM parcels WHERE customer = ? ORDER BY amount DESC, id LIMIT 10",
            "SELECT id, note FROM parcels WHERE customer = ? AND status = 'late' ORDER BY amount, id LIMIT 6",
            "SELECT id, code FROM parcels WHERE customer IN (?, ?) ORDER BY created DESC, id LIMIT 3",
            "SELECT id FROM parcels WHERE weight = (? - 20) / 4.0::float8 ORDER BY customer DESC NULLS LAST, id DESC LIMIT 8",
            "SELECT customer, created FROM parcels ORDER BY customer DESC, created DESC LIMIT 9",
            "SELECT customer, created FROM parcels WHERE customer > ? ORDER BY customer, created DESC LIMIT 9",
            "SELECT count(*), max(created) FROM parcels WHERE customer IN (?, ?) AND created >= timestamp '2027-01-01' + # * interval '1 s'",
            "SELECT id FROM parcels WHERE customer = ? AND created IS NULL ORDER BY id",
            "SELECT count(*) FROM (SELECT 1 FROM parcels WHERE customer = ? AND status = 'open' LIMIT 15) first_rows",
            "SELECT id, customer, amount FROM parcels WHERE amount BETWEEN -? / 8.0 AND 0.5 ORDER BY id",
            "SELECT id FROM parcels WHERE lower(code) = 'c#' ORDER BY id",
            "SELECT lower(code) FROM parcels WHERE lower(code) < 'c#' ORDER BY 1 DESC LIMIT 3",
            "SELECT id FROM parcels WHERE status = 'open' ORDER BY created, id LIMIT 6",
            "SELECT id FROM parcels WHERE status IN ('open', 'done') AND created < timestamp '2027-01-01 00:01' ORDER BY id",
            "SELECT id FROM parcels WHERE note = repeat('n', 470 + ? % 20) || ? % 5 AND customer < ? ORDER BY id",
            "SELECT length(note), right(note, 1) FROM parcels WHERE note > repeat('n', 470 + ? % 20) ORDER BY note LIMIT 30",
            "SELECT id FROM parcels WHERE token = md5('#')::uuid OR code = 'C#' ORDER BY id",
            "SELECT count(*) FROM parcels WHERE customer <> 7 AND 1000 / (customer - 7) = 1000 / (1 + ?)",
            "SELECT id, price FROM parcels WHERE weight = (? - 20) / 4.0::float8 AND price IN (-1.50, 0, 2) ORDER BY id",
            "SELECT a.id, count(*), min(p.code) FROM (VALUES (?), (?), (NULL)) a (id) JOIN parcels p ON p.customer = a.id GROUP BY 1 ORDER BY 1");

    private int nextId;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("wharf.index.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void answersLikeScans(long seed) {
        Random random = new Random(seed);
        nextId = 0;
        local.execute("""
                CREATE TABLE parcels (id bigint PRIMARY KEY, code text, customer int, created timestamp, amount numeric(9, 2),
                    status text, note text, token uuid, weight float8, price numeric)""");
        insertRows(local, 5000);
        IntStream.range(0, INDEXES.size()).forEach(this::createIndex);
        Set<String> searchedNames = new HashSet<>();
        for (String template : QUERIES) {
            searchedNames.addAll(Splitter.on(", ")
                    .omitEmptyStrings()
                    .splitToList(findSearchedIndexes(fillTemplate(template, random))));
        }
        assertThat(searchedNames).hasSameSizeAs(INDEXES);
        List<String> versions = new ArrayList<>();
        for (int round = 0; round < 24; round++) {
            versions.add(local.queryValue("SELECT current_version FROM wharf_history"));
            String pastVersion = versions.get(random.nextInt(versions.size()));
            TestSession session = random.nextBoolean() ? local : remote;
            session.execute("BEGIN");
            writeRows(session, random);
            assertSameAsScan(session, chooseQuery(random));
            session.execute(random.nextInt(8) == 0 ? "ROLLBACK" : "COMMIT");
            changeStorage(random, pastVersion);
            for (int count = 0; count < 4; count++) {
                assertSameAsScan(local, chooseQuery(random));
            }
            assertSameAsScan(local, chooseQuery(random).replace("parcels", "parcels FOR VERSION AS OF " + pastVersion));
        }
        QUERIES.forEach(template -> assertSameAsScan(remote, fillTemplate(template, random)));
    }

    private void createIndex(int number) {
        local.execute("CREATE INDEX index_%d ON parcels %s".formatted(number, INDEXES.get(number)));
    }

    private void insertRows(TestSession session, int rowCount) {
        session.execute("""
                INSERT INTO parcels
                SELECT n, 'C' || nullif(n * 7919 %% 4001, 5), nullif(n * 31 %% 41, 40), timestamp '2027-01-01' + nullif(n %% 97, 0) * (n %% 61) * interval '1 s',
                    (n * 13 %% 9000 - 4000) / 100.0, (ARRAY['open', 'late', 'done', 'done', NULL])[1 + n %% 5],
                    CASE WHEN n %% 7 = 0 THEN repeat('n', (470 + n %% 19)::int) || n %% 5 END, md5((n %% 5000)::text)::uuid,
                    (n %% 43 - 20) / 4.0, (n %% 9 - 4) * 0.5
                FROM generate_series(%d::bigint, %d) n""".formatted(nextId, nextId + rowCount - 1));
        nextId += rowCount;
    }

    private void writeRows(TestSession session, Random random) {
        String selection = " WHERE id %% %d = %d".formatted(random.nextBoolean() ? 211 : 6, random.nextInt(6));
        switch (random.nextInt(6)) {
            case 0 -> insertRows(session, 1 + random.nextInt(90));
            case 1 -> insertRows(session, 200 + random.nextInt(2500));
            case 2 ->
                session.execute(
                        "UPDATE parcels SET code = 'C' || id % 4000, customer = (customer + 1) % 40" + selection);
            case 3 ->
                session.execute(fillTemplate(
                        "UPDATE parcels SET status = 'open', amount = -amount WHERE customer = ? AND id % 3 = 0",
                        random));
            case 4 -> session.execute(fillTemplate("DELETE FROM parcels WHERE code = 'C#'", random));
            default -> session.execute("DELETE FROM parcels" + selection);
        }
    }

    private void changeStorage(Random random, String pastVersion) {
        int indexNumber = random.nextInt(INDEXES.size());
        switch (random.nextInt(14)) {
            case 0, 1, 2 -> cluster.compactTables(databaseName);
            case 3, 4, 5 -> advanceIndexes("parcels", 1 + random.nextInt(2));
            case 6 -> local.execute("RESTORE TABLE parcels TO VERSION AS OF " + pastVersion);
            case 7 ->
                local.execute(random.nextBoolean() ? "VACUUM FULL parcels" : "REINDEX INDEX index_" + indexNumber);
            case 8 -> {
                local.execute("DROP INDEX index_" + indexNumber);
                writeRows(local, random);
                createIndex(indexNumber);
            }
            case 9 ->
                local.execute("ALTER TABLE parcels ALTER customer TYPE " + (random.nextBoolean() ? "bigint" : "int"));
            case 10 ->
                local.execute(
                        "ALTER TABLE parcels ALTER amount TYPE numeric(%d, 2)".formatted(9 + 12 * random.nextInt(3)));
            case 11 -> {
                local.execute("TRUNCATE parcels");
                insertRows(remote, 3000);
            }
            default -> {
                local.execute("CREATE TABLE copy CLONE parcels FOR VERSION AS OF " + pastVersion);
                local.execute("UPDATE copy SET customer = 3 WHERE id % 150 = 0");
                cluster.compactTables(databaseName);
                advanceIndexes("copy", 2);
                for (int count = 0; count < 4; count++) {
                    assertSameAsScan(local, chooseQuery(random).replace("parcels", "copy"));
                }
                local.execute("DROP TABLE copy");
            }
        }
    }

    private static String chooseQuery(Random random) {
        return fillTemplate(QUERIES.get(random.nextInt(QUERIES.size())), random);
    }

    private static String fillTemplate(String template, Random random) {
        return Pattern.compile("[#?]")
                .matcher(template)
                .replaceAll(
                        match -> Integer.toString(random.nextInt(match.group().equals("#") ? 4000 : 40)));
    }
}
