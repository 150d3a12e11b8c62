package io.wharf.bench.mixed;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.harness.Clock;
import io.wharf.bench.model.Answer;
import io.wharf.bench.model.AnswerChecker;
import io.wharf.bench.model.Column;
import io.wharf.bench.model.Observation;
import io.wharf.bench.model.Selection;
import io.wharf.bench.model.Shape;
import io.wharf.bench.model.TableModel;
import io.wharf.bench.model.Windows;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Profile;
import io.wharf.bench.shipments.Shipment;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The order, scales and NULLs of answers that arrive through JDBC. */
class AnswerFormTest {
    private final TableModel model =
            new TableModel(new Dataset(1, 1000, 0, false, Dataset.Keys.INCREASING, Profile.STATEMENTS));

    @AutoClose
    private final Connection connection = DriverManager.getConnection("jdbc:duckdb:");

    AnswerFormTest() throws SQLException {}

    @Test
    void rejectsAWrongDecimalPoint() throws SQLException {
        Shipment row = new Shipment(model.getDataset());
        row.moveToRow(0, Dataset.Stage.LOADED);
        for (Shape shape : List.of(
                Shape.createRows("row", "", Column.CHARGE),
                Shape.createAggregate("sum", "", List.of(), Column.CHARGE))) {
            for (int scale = 0; scale <= 3; scale++) {
                String sql = "SELECT " + BigDecimal.valueOf(row.getChargeCents(), scale);
                assertThat(findProblem(shape, 1, sql) == null).as(sql).isEqualTo(scale == 2);
            }
        }
    }

    @Test
    void distinguishesNullFromZero() throws SQLException {
        Shape totals = DashboardShapes.CUSTOMER_TOTALS;
        assertThat(findProblem(totals, 0, "SELECT 0, NULL, NULL")).isNull();
        assertThat(findProblem(totals, 0, "SELECT NULL, NULL, NULL")).isNotNull();
        assertThat(findProblem(totals, 0, "SELECT 0, 0, 0.00")).isNotNull();
        Shape zero = Shape.createRows("zero", "", _ -> 0);
        assertThat(findProblem(zero, 1, "SELECT 0")).isNull();
        assertThat(findProblem(zero, 1, "SELECT NULL")).isNotNull();
    }

    @Test
    void rejectsAWrongOrderWithoutALimit() throws SQLException {
        // Two ascending values of each key. The hash codes of most pairs of texts descend.
        Map<String, List<String>> keyValues = Map.of(
                "s.status", List.of("'delivered'", "'picked_up'"),
                "s.service_level", List.of("'economy'", "'standard'"),
                "s.attributes", List.of("'edi'", "'portal'"),
                "c.name", List.of("'Carrier 10'", "'Carrier 9'"),
                "c.mode", List.of("'road'", "'sea'"),
                "date_trunc", List.of("TIMESTAMP '2026-01-01 00:01:00'", "TIMESTAMP '2026-01-01 00:02:00'"));
        Pattern pattern = Pattern.compile("SELECT ([a-z._]+).*( ORDER BY \\d)( DESC)?");
        int checkedCount = 0;
        for (DashboardQueries.Template template :
                new GeneratedStatements(model, new Windows(model), _ -> null).generateTemplates(500)) {
            Shape shape = template.shape();
            Matcher matcher = pattern.matcher(shape.sql());
            if (matcher.matches()) {
                List<String> keys = keyValues.get(matcher.group(1));
                String sql = "FROM (VALUES (%s, 1, 1.00, 1), (%s, 2, 2.00, 2))".formatted(keys.get(0), keys.get(1))
                        + matcher.group(2);
                boolean descending = matcher.group(3) != null;
                assertThat(findProblem(shape, 0, sql + (descending ? " DESC" : "")))
                        .as(shape.sql())
                        .contains("no snapshot");
                assertThat(findProblem(shape, 0, sql + (descending ? "" : " DESC")))
                        .as(shape.sql())
                        .contains("out of order");
                checkedCount++;
            }
        }
        assertThat(checkedCount).isGreaterThan(30);
    }

    /** Checks the result of {@code sql} as the answer of {@code shape} over the first {@code rowCount} rows. */
    private String findProblem(Shape shape, int rowCount, String sql) throws SQLException {
        Observation observation = Observation.finishQuery(Clock.getNanos(), Observation.PROMISED_STALENESS);
        return new AnswerChecker(model)
                .checkAnswer(
                        shape,
                        Selection.selectRange(0, rowCount),
                        Answer.runQuery(connection, sql, List.of()),
                        observation)
                .problem();
    }
}
