package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares reads of two databases with a computation in Java, while both are written and compacted. */
@Tag("slow")
class CrossDatabaseModelTest extends CrossDatabaseTestBase {
    private static final int ORDER_COUNT = 150_000;
    private static final int ACCOUNT_COUNT = 200;

    private record Order(long accountId, long amount) {}

    private record Model(Map<Long, Order> orders, Map<Long, Long> balances) {
        Model copyModel() {
            return new Model(new HashMap<>(orders), new HashMap<>(balances));
        }

        List<String> sumByAccount() {
            Map<Long, Long> sums = new TreeMap<>();
            orders.values().forEach(order -> sums.merge(order.accountId, order.amount, Long::sum));
            return formatRows(sums);
        }

        List<String> sumByBalance() {
            Map<Long, Long> sums = new TreeMap<>();
            orders.values().forEach(order -> sums.merge(balances.get(order.accountId), order.amount, Long::sum));
            return formatRows(sums);
        }

        static List<String> formatRows(Map<Long, Long> sums) {
            return sums.entrySet().stream()
                    .map(entry -> entry.getKey() + "|" + entry.getValue())
                    .toList();
        }
    }

    private Model model;

    @BeforeEach
    void loadRows() {
        model = new Model(new HashMap<>(), new HashMap<>());
        local.execute("TRUNCATE accounts; INSERT INTO accounts SELECT n, n %% 5 FROM generate_series(0, %d) n"
                .formatted(ACCOUNT_COUNT - 1));
        for (long id = 0; id < ACCOUNT_COUNT; id++) {
            model.balances.put(id, id % 5);
        }
        sales.execute("TRUNCATE orders; CREATE INDEX ON orders (account_id)");
        insertOrders(0, ORDER_COUNT);
    }

    /** The ids have gaps, and a few accounts have most of the orders. */
    private void insertOrders(long firstNumber, int rowCount) {
        sales.execute(
                "INSERT INTO orders SELECT 3 * n, n %% (1 + n %% %d), n %% 97 FROM generate_series(%d::bigint, %d) n"
                        .formatted(ACCOUNT_COUNT, firstNumber, firstNumber + rowCount - 1));
        for (long number = firstNumber; number < firstNumber + rowCount; number++) {
            model.orders.put(3 * number, new Order(number % (1 + number % ACCOUNT_COUNT), number % 97));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void matchesFullComputation(long seed) {
        Random random = new Random(seed);
        TestSession fixedReader = openSession(1);
        Model fixedModel = model;
        long initialAnswerCount = countSummaryAnswers();
        int stepCount = 40;
        try (TestSession salesReader = new TestSession(
                cluster.getEngine(1), TestCluster.ADMIN_NAME, "sales", Map.of("read_consistency", "strong"))) {
            for (int step = 0; step < stepCount; step++) {
                if (step % 10 == 0) {
                    fixedReader.execute("COMMIT; SET read_consistency = strong; BEGIN ISOLATION LEVEL REPEATABLE READ");
                    checkReads(fixedReader, "sales.public.orders", "accounts", model, random);
                    fixedModel = model.copyModel();
                }
                changeDatabases(random, step);
                checkReads(remote, "sales.public.orders", "accounts", model, random);
                checkReads(salesReader, "orders", databaseName + ".public.accounts", model, random);
                if (step % 3 == 0) {
                    checkReads(fixedReader, "sales.public.orders", "accounts", fixedModel, random);
                }
            }
        }
        assertThat(countSummaryAnswers() - initialAnswerCount)
                .as("answers from summaries, of which each step can have four")
                .isGreaterThan(3L * stepCount);
        remote.execute("""
                MERGE INTO accounts a USING (SELECT account_id, sum(amount) total FROM sales.public.orders GROUP BY 1) o
                ON a.id = o.account_id WHEN MATCHED THEN UPDATE SET balance = total WHEN NOT MATCHED BY SOURCE THEN DELETE""");
        assertThat(readAccounts()).isEqualTo(model.sumByAccount());
    }

    private long countSummaryAnswers() {
        return cluster.getLocalExecutor(1).getSummaries().getStatistics().answerCount();
    }

    private void changeDatabases(Random random, int step) {
        long accountId = random.nextInt(ACCOUNT_COUNT);
        int remainder = random.nextInt(1009);
        switch (random.nextInt(6)) {
            case 0 -> insertOrders(ORDER_COUNT + 1000L * step, 1 + random.nextInt(999));
            case 1 -> {
                sales.execute("DELETE FROM orders WHERE id % 1009 = " + remainder);
                model.orders.keySet().removeIf(id -> id % 1009 == remainder);
            }
            case 2, 3 -> {
                sales.execute("UPDATE orders SET account_id = %d, amount = amount + 1 WHERE id %% 1009 = %d"
                        .formatted(accountId, remainder));
                model.orders.replaceAll(
                        (id, order) -> id % 1009 == remainder ? new Order(accountId, order.amount + 1) : order);
            }
            case 4 -> {
                local.execute("UPDATE accounts SET balance = %d WHERE id = %d".formatted(remainder % 7, accountId));
                model.balances.put(accountId, remainder % 7L);
            }
            default -> cluster.compactTables(random.nextBoolean() ? "sales" : databaseName);
        }
    }

    private static void checkReads(
            TestSession reader, String ordersName, String accountsName, Model expected, Random random) {
        assertThat(reader.query("SELECT account_id, sum(amount) FROM %s GROUP BY 1 ORDER BY 1".formatted(ordersName)))
                .isEqualTo(expected.sumByAccount());
        assertThat(reader.query(
                        "SELECT a.balance, sum(o.amount) FROM %s o JOIN %s a ON a.id = o.account_id GROUP BY 1 ORDER BY 1"
                                .formatted(ordersName, accountsName)))
                .isEqualTo(expected.sumByBalance());
        long id = 3L * random.nextInt(ORDER_COUNT);
        Order order = expected.orders.get(id);
        assertThat(reader.query("SELECT amount, balance FROM %s o JOIN %s a ON a.id = account_id WHERE o.id = %d"
                        .formatted(ordersName, accountsName, id)))
                .isEqualTo(
                        order == null
                                ? List.of()
                                : List.of(order.amount + "|" + expected.balances.get(order.accountId)));
    }

    @Test
    void readsOneSnapshotDuringConcurrentWrites() throws Exception {
        sales.execute("CREATE TABLE total AS SELECT sum(amount)::bigint amount FROM orders");
        local.execute("CREATE TABLE differences (amount numeric)");
        String differenceSql = """
                SELECT sum(o.amount) - (TABLE sales.public.total)
                FROM sales.public.orders o JOIN accounts a ON a.id = o.account_id""";
        AtomicBoolean isWriting = new AtomicBoolean(true);
        runConcurrently(3, index -> {
            if (index == 0) {
                try {
                    writeOrdersAndTotal();
                } finally {
                    isWriting.set(false);
                }
                return;
            }
            TestSession reader = openSession(index - 1);
            do {
                assertThat(reader.queryValue(differenceSql)).isEqualTo("0");
                reader.execute("INSERT INTO differences " + differenceSql);
            } while (isWriting.get());
        });
        assertThat(local.query("SELECT DISTINCT amount FROM differences")).containsExactly("0");
    }

    private void writeOrdersAndTotal() {
        Random random = new Random(3);
        for (int step = 1; step <= 150; step++) {
            sales.execute(
                    "BEGIN; UPDATE orders SET amount = amount + %1$d WHERE id = %2$d; UPDATE total SET amount = amount + %1$d; COMMIT"
                            .formatted(random.nextInt(100), 3 * random.nextInt(ORDER_COUNT)));
            if (step % 50 == 0) {
                cluster.compactTables("sales");
            }
        }
    }
}
