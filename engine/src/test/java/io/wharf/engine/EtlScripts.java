package io.wharf.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Generates the statements of ETL jobs on the tables of {@link #SCHEMA}, and the writes of concurrent clients. */
final class EtlScripts {
    static final List<String> TABLE_NAMES = List.of("items", "events", "deltas", "labels", "audit", "accounts");

    static final String SCHEMA = """
            CREATE TABLE items (id bigint PRIMARY KEY, code text, category int, stamp bigint, total numeric(14, 2));
            CREATE TABLE events (id int, amount bigint, stamp bigint);
            CREATE TABLE deltas (id bigint PRIMARY KEY, amount bigint, stamp bigint);
            CREATE TABLE labels (category int PRIMARY KEY, weight bigint);
            CREATE TABLE audit (name text, amount numeric)""";

    static final String RELOAD = """
            TRUNCATE items, events, deltas, labels, audit;
            INSERT INTO items SELECT g, 'c' || g, nullif(g % 7, 6), g % 50, g FROM generate_series(1, 240) g;
            INSERT INTO events SELECT 60 + g % 230, g % 9, g % 100 FROM generate_series(1, 400) g;
            INSERT INTO deltas SELECT g, g % 5, g % 100 FROM generate_series(1, 300) g WHERE g % 4 > 0;
            INSERT INTO labels SELECT g, g * 10 FROM generate_series(0, 4) g""";

    /** Each has the columns {@code (id, amount, stamp)} and distinct ids. */
    private static final List<String> SOURCES = List.of(
            "SELECT * FROM deltas",
            "SELECT g AS id, g % 3 AS amount, g % 60 AS stamp FROM generate_series(100, 280) g",
            "SELECT id, sum(amount) AS amount, max(stamp) AS stamp FROM events GROUP BY id",
            "SELECT DISTINCT ON (id) * FROM events ORDER BY id, stamp DESC, amount",
            "SELECT id, amount, stamp FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY stamp, amount) AS n FROM events) e WHERE n = 1",
            "SELECT * FROM deltas WHERE stamp > (SELECT max(stamp) FROM items)",
            "SELECT * FROM deltas WHERE (SELECT coalesce(max(stamp), 0) - 30 FROM items WHERE category = 1) <= stamp AND amount < 4",
            "SELECT * FROM deltas WHERE amount = 0 OR stamp > (SELECT stamp FROM items ORDER BY stamp DESC LIMIT 1)",
            "WITH w AS (SELECT max(stamp) AS mark FROM items) SELECT d.* FROM deltas d, w WHERE d.stamp >= w.mark",
            "WITH d AS (SELECT * FROM deltas) SELECT * FROM d WHERE amount > (SELECT min(amount) FROM d)",
            "SELECT d.id, l.weight AS amount, d.stamp FROM deltas d JOIN labels l ON l.category = d.amount",
            "SELECT d.id, l.weight AS amount, d.stamp FROM labels l RIGHT JOIN deltas d ON l.category = d.id % 7",
            "SELECT d.id, d.amount, coalesce(i.stamp, 0) AS stamp FROM deltas d LEFT JOIN items i ON i.id = d.id + 1",
            "SELECT * FROM deltas d WHERE NOT EXISTS (SELECT FROM items i WHERE i.id = d.id AND i.stamp >= d.stamp)",
            "SELECT * FROM deltas WHERE id NOT IN (SELECT id FROM events WHERE amount = 1)",
            "SELECT * FROM deltas WHERE id < 150 UNION ALL SELECT id, count(*), min(stamp) FROM events WHERE id >= 150 GROUP BY id",
            "SELECT id, rank() OVER (ORDER BY amount) AS amount, stamp FROM deltas",
            "SELECT * FROM deltas ORDER BY stamp, id LIMIT 150",
            "SELECT id, category AS amount, stamp FROM items WHERE category < 5");

    private static final String INSERTED_ROW = "s.id, 'c' || s.id, s.id % 5, s.stamp, s.amount";
    private static final String INSERT = " WHEN NOT MATCHED THEN INSERT VALUES (" + INSERTED_ROW + ")";
    private static final String UPDATE = " WHEN MATCHED THEN UPDATE SET total = t.total + s.amount";

    /** Each writes {@code items t}. */
    private static final List<String> WRITES = List.of(
            "MERGE INTO items t USING :source s ON t.id = s.id" + UPDATE + INSERT,
            "MERGE INTO items t USING :source s ON t.id = s.id WHEN MATCHED AND s.stamp > t.stamp THEN UPDATE SET stamp = s.stamp"
                    + " WHEN MATCHED AND t.category = 2 THEN DELETE" + INSERT,
            "MERGE INTO items t USING :source s ON t.id = s.id" + UPDATE + INSERT
                    + " WHEN NOT MATCHED BY SOURCE AND t.category > 2 THEN DELETE",
            "MERGE INTO items t USING :source s ON t.id = s.id AND t.category > 1" + UPDATE
                    + " WHEN NOT MATCHED BY SOURCE THEN UPDATE SET total = 0",
            "MERGE INTO items t USING :source s ON t.code = 'c' || s.id" + UPDATE + INSERT,
            "MERGE INTO items t USING :source s ON t.stamp = s.id" + UPDATE
                    + " WHEN NOT MATCHED BY SOURCE AND t.category = 0 THEN DELETE",
            "MERGE INTO items t USING :source s ON t.code = 'c' || s.id AND t.category < 4" + UPDATE
                    + " WHEN NOT MATCHED THEN INSERT VALUES (s.id + :offset, 'c' || s.id, 0, s.stamp, s.amount)",
            "MERGE INTO items t USING :source s ON t.stamp = nullif(s.id, 61)" + UPDATE + ", stamp = t.stamp + 1"
                    + " WHEN NOT MATCHED THEN INSERT VALUES (s.id + :offset, NULL, 0, nullif(s.id, 61), s.amount)",
            "MERGE INTO items t USING :source s ON t.stamp = s.id" + UPDATE
                    + " WHEN NOT MATCHED THEN INSERT VALUES (s.id + :offset, NULL, 0, 0, s.amount)",
            "INSERT INTO items AS t SELECT " + INSERTED_ROW
                    + " FROM :source s ON CONFLICT (id) DO UPDATE SET total = t.total + excluded.total",
            "INSERT INTO items AS t SELECT " + INSERTED_ROW + " FROM :source s ON CONFLICT DO NOTHING",
            "INSERT INTO items AS t SELECT " + INSERTED_ROW
                    + " FROM :source s WHERE s.id NOT IN (SELECT id FROM items)",
            "DELETE FROM items WHERE id IN (SELECT id FROM :source s);INSERT INTO items AS t SELECT " + INSERTED_ROW
                    + " FROM :source s",
            "DELETE FROM items t USING :source s WHERE t.id = s.id AND t.category <> s.amount",
            "DELETE FROM items t WHERE category NOT IN (SELECT nullif(category, 6) FROM labels WHERE weight > 25)",
            "UPDATE items t SET total = t.total + s.amount + l.weight FROM :source s, labels l WHERE t.id = s.id AND l.category = t.category",
            "UPDATE items t SET stamp = coalesce((SELECT s.stamp FROM :source s WHERE s.id = t.id), 0) WHERE category > 1",
            "UPDATE items t SET total = (SELECT max(weight) FROM labels) WHERE stamp < (SELECT max(stamp) - 20 FROM items)",
            "UPDATE items t SET id = id + :offset WHERE category = 3",
            "INSERT INTO items AS t VALUES (3, 'c3', 1, 1, 1), (290, 'c290', 1, 1, 1) ON CONFLICT (id) DO UPDATE SET total = t.total * 2");

    private static final List<String> FOLLOWING_STATEMENTS = List.of(
            "INSERT INTO audit VALUES ('run', 1)",
            "INSERT INTO audit SELECT 'total', count(*) + sum(total) + min(stamp) FROM items WHERE category <> 2",
            "INSERT INTO audit SELECT code, total FROM items WHERE category < 4",
            "SELECT count(category), sum(stamp), max(code) FROM items",
            "DELETE FROM events WHERE stamp > 20 RETURNING id",
            "UPDATE events e SET amount = e.amount + l.weight FROM labels l WHERE l.category = e.amount",
            "UPDATE accounts SET balance = (SELECT coalesce(max(stamp), 0) + count(*) FROM items)",
            "SELECT * FROM labels");

    private final Random random;

    EtlScripts(Random random) {
        this.random = random;
    }

    List<String> generateJob() {
        List<String> statements = new ArrayList<>();
        for (int stepNumber = 1 + random.nextInt(3); stepNumber > 0; stepNumber--) {
            String source = "(" + chooseElement(SOURCES) + ")";
            if (random.nextInt(3) == 0) {
                statements.add("CREATE TEMP TABLE staging_%d ON COMMIT DROP AS %s".formatted(stepNumber, source));
                source = "staging_" + stepNumber;
            }
            String sql = chooseElement(WRITES).replace(":source", source).replace(":offset", stepNumber + "000");
            statements.addAll(
                    List.of((sql + (random.nextInt(3) == 0 ? " RETURNING t.code, t.total" : "")).split(";", -1)));
            if (random.nextBoolean()) {
                statements.add(chooseElement(FOLLOWING_STATEMENTS));
            }
        }
        return statements;
    }

    String generateConcurrentWrite() {
        int id = 1 + random.nextInt(random.nextInt(3) == 0 ? 6 : 310);
        int number = random.nextInt(7);
        int stamp = random.nextInt(random.nextInt(4) == 0 ? 90 : 50);
        return switch (random.nextInt(14)) {
            case 0 -> "DELETE FROM items WHERE id = %d OR stamp = %d".formatted(id, 45 + number);
            case 1 -> "UPDATE items SET total = total + 1 WHERE id %% %d = 0".formatted(2 + number);
            case 2 -> "INSERT INTO events VALUES (%d, %d, %d)".formatted(id, number, stamp);
            case 3 -> "DELETE FROM %s WHERE id = %d".formatted(chooseElement(List.of("events", "deltas")), id);
            case 4 ->
                "INSERT INTO deltas VALUES (%d, %d, %d) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount, stamp = excluded.stamp"
                        .formatted(id, number, stamp);
            case 5 ->
                random.nextBoolean()
                        ? "DELETE FROM labels WHERE category >= " + number
                        : "INSERT INTO labels VALUES (%d, %d) ON CONFLICT (category) DO UPDATE SET weight = excluded.weight"
                                .formatted(number, stamp);
            case 6 -> "DROP TABLE IF EXISTS unrelated; CREATE TABLE unrelated (id int)";
            default ->
                ("INSERT INTO items VALUES (%d, 'c%d', nullif(%d, 6), %d, 1) ON CONFLICT (id) DO UPDATE"
                                + " SET category = excluded.category, stamp = excluded.stamp, total = items.total + 1")
                        .formatted(id, id, number, stamp);
        };
    }

    private String chooseElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
