package io.wharf.connectors.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableMap;
import io.wharf.data.SqlType;
import io.wharf.sql.command.ResultColumn;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JsonLinesFileTest {
    private static final List<ResultColumn> COLUMNS = List.of(
            new ResultColumn("id", SqlType.BIGINT),
            new ResultColumn("note", SqlType.TEXT),
            new ResultColumn("document", SqlType.JSONB));
    private static final List<String> FRAGMENTS = List.of("a", "bc", " ", "\"", "\\", "\n", "\u007f", "é", "😀", "}");

    /** Some lines exceed the reader's buffer. */
    @Test
    void readsWhatJacksonWrites() throws IOException {
        Random random = new Random(1);
        ObjectMapper mapper = new ObjectMapper();
        StringBuilder content = new StringBuilder();
        List<List<Object>> expectedRows = new ArrayList<>();
        for (int index = 0; index < 20_000; index++) {
            long id = random.nextLong();
            String note = random.ints(index % 7000 == 1 ? 400_000 : random.nextInt(5), 0, FRAGMENTS.size())
                    .mapToObj(FRAGMENTS::get)
                    .collect(Collectors.joining());
            content.append(index == 0 ? "\uFEFF" : " ".repeat(random.nextInt(2)))
                    .append(mapper.writeValueAsString(
                            ImmutableMap.of("id", id, "note", note, "document", List.of(note))))
                    .append(random.nextBoolean() ? "\n" : "\r\n\n");
            expectedRows.add(List.of(Long.toString(id), note, mapper.writeValueAsString(List.of(note))));
        }
        JsonLinesFile file = new JsonLinesFile(
                new ByteArrayInputStream(content.toString().getBytes(StandardCharsets.UTF_8)),
                new TargetTable("t", COLUMNS, Set.of(), List.of()),
                new CsvDialect(StandardCharsets.UTF_8, null, null),
                ZoneOffset.UTC,
                RowErrors.THROW,
                ObjectMeter.UNLIMITED);
        List<List<Object>> rows = file.readAllBatches().stream()
                .flatMap(batch -> IntStream.range(0, batch.rowCount()).mapToObj(batch::getRow))
                .toList();
        assertThat(rows.size()).isEqualTo(expectedRows.size());
        IntStream.range(0, rows.size())
                .forEach(index -> assertThat(rows.get(index)).isEqualTo(expectedRows.get(index)));
    }
}
