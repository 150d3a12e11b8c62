package io.wharf.connectors.load;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.wharf.common.UsageException;
import java.io.IOException;
import java.util.Optional;

/** A named index of evenly spaced integers, which pandas stores in a Parquet file's metadata instead of a column. */
record PandasRangeIndex(String name, long start, long stop, long step) {
    /** Python writes NaN in a frame's attributes without quotes. */
    private static final JsonMapper JSON_MAPPER = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    static Optional<PandasRangeIndex> parseIndex(String pandasMetadata) throws IOException {
        JsonNode index =
                JSON_MAPPER.readTree(pandasMetadata).path("index_columns").path(0);
        return index.path("kind").asText().equals("range") && index.hasNonNull("name")
                ? Optional.of(new PandasRangeIndex(
                        index.path("name").asText(),
                        index.path("start").asLong(),
                        index.path("stop").asLong(),
                        index.path("step").asLong()))
                : Optional.empty();
    }

    /** Returns the DuckDB expression of the values. A window without an order numbers the rows of a scan in the file's order. */
    String formatSql(long rowCount) {
        if (step == 0 || Math.max(0, Math.ceilDiv(stop - start, step)) != rowCount) {
            throw new UsageException(("the file has only a part of a pandas frame, and no values of its range index; "
                            + "write it with index=True, or add --skip-column \"%s\"")
                    .formatted(name));
        }
        return "(%d + (row_number() OVER () - 1) * %d)".formatted(start, step);
    }
}
