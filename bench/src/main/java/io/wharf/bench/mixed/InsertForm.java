package io.wharf.bench.mixed;

import io.wharf.bench.model.Commit;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Hashing;
import io.wharf.bench.shipments.RowText;
import io.wharf.bench.shipments.Shipment;
import io.wharf.bench.shipments.ShipmentTables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The ways in which a client sends the new rows of one commit. */
enum InsertForm {
    COPY("copy"),
    /** One statement with a literal for each value. */
    LITERALS("insert"),
    /** One statement with a parameter for each value. NULLs have no declared type. */
    BOUND("insert_bound"),
    /** Two such statements in one transaction, with random row counts and a comment that changes on each call. */
    VARYING("insert_varying");

    private static final int ROW_COUNT = Dataset.BATCH_ROW_COUNT;
    private static final int ROWS_PER_NOTE = 10;

    private final String shapeName;

    InsertForm(String shapeName) {
        this.shapeName = shapeName;
    }

    /** Returns the forms that consecutive commits take in turn. */
    static List<InsertForm> listForms(Dataset dataset) {
        if (dataset.isWide()) {
            return List.of(COPY);
        }
        return dataset.isRealistic() ? List.of(COPY, LITERALS, COPY, BOUND, COPY, VARYING) : List.of(COPY, LITERALS);
    }

    String getShapeName() {
        return shapeName;
    }

    /** Generates the batch that starts at {@code startPosition}, and returns the write that sends it. */
    Commit.Write<Long> createWrite(Dataset dataset, int startPosition) {
        SplittableRandom random = new SplittableRandom(Hashing.combineHash(dataset.getSeed(), ~startPosition));
        return switch (this) {
            case COPY -> {
                byte[] rows = ShipmentTables.formatRows(dataset, startPosition, startPosition + ROW_COUNT);
                yield client -> client.copyRows("shipments", 1, _ -> rows);
            }
            case LITERALS -> {
                String sql = "INSERT INTO shipments VALUES " + formatLiterals(dataset, startPosition);
                yield client -> client.executeUpdate(sql, List.of());
            }
            case BOUND -> {
                String sql = formatBoundStatement(dataset, ROW_COUNT);
                List<@Nullable Object> parameters = listParameters(dataset, startPosition, random);
                yield client -> client.executeUpdate(sql, parameters);
            }
            case VARYING -> {
                int firstRowCount = random.nextInt(1, ROW_COUNT);
                String sql = "/* trace=%x */ %s; %s"
                        .formatted(
                                random.nextLong(),
                                formatBoundStatement(dataset, firstRowCount),
                                formatBoundStatement(dataset, ROW_COUNT - firstRowCount));
                List<@Nullable Object> parameters = listParameters(dataset, startPosition, random);
                yield client -> client.executeUnnamedUpdates(sql, parameters);
            }
        };
    }

    private static String formatLiterals(Dataset dataset, int startPosition) {
        RowText values = new RowText(ROW_COUNT);
        Shipment row = new Shipment(dataset);
        for (int position = startPosition; position < startPosition + ROW_COUNT; position++) {
            row.moveToRow(position, Dataset.Stage.LOADED);
            values.appendValuesRow(row);
        }
        return values.toString();
    }

    private static String formatBoundStatement(Dataset dataset, int rowCount) {
        String row = ShipmentTables.listColumnTypes(dataset).stream()
                .map(type -> type.equals("jsonb") ? "?::jsonb" : "?")
                .collect(Collectors.joining(",", "(", ",?)"));
        return "INSERT INTO shipments VALUES " + String.join(",", Collections.nCopies(rowCount, row));
    }

    private static List<@Nullable Object> listParameters(Dataset dataset, int startPosition, SplittableRandom random) {
        List<@Nullable Object> parameters = new ArrayList<>();
        Shipment row = new Shipment(dataset);
        for (int position = startPosition; position < startPosition + ROW_COUNT; position++) {
            row.moveToRow(position, Dataset.Stage.LOADED);
            parameters.addAll(row.getValues(0));
            parameters.add(random.nextInt(ROWS_PER_NOTE) == 0 ? "fragile" : null);
        }
        return parameters;
    }
}
