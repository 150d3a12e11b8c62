package io.wharf.connectors.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableMap;
import io.wharf.data.SqlType;
import io.wharf.sql.command.ResultColumn;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
                    .append(List.of("\n", "\r", "\r\n\n").get(random.nextInt(3)));
            expectedRows.add(List.of(Long.toString(id), note, mapper.writeValueAsString(List.of(note))));
        }
        List<List<Object>> rows = readRows(content.toString(), COLUMNS);
        assertThat(rows.size()).isEqualTo(expectedRows.size());
        IntStream.range(0, rows.size())
                .forEach(index -> assertThat(rows.get(index)).isEqualTo(expectedRows.get(index)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "\uFEFF# orders\n\n// of May\r%s", "```jsonl\n%s```\n"})
    void skipsCommentsAndFences(String template) throws IOException {
        String content = template.formatted("{\"id\": 1}\r{\"id\": 2}\r");
        assertThat(FileFormat.detectFormat(openContent(content), StandardCharsets.UTF_8))
                .isEqualTo(FileFormat.JSON_LINES);
        assertThat(readRows(content, COLUMNS.subList(0, 1))).containsExactly(List.of("1"), List.of("2"));
    }

    @Test
    void countsEachLineEndingOnce() {
        assertThatThrownBy(() -> readRows("{}\r\n".repeat(200_000) + "{}\r[]", COLUMNS))
                .hasMessageContaining("line 200002");
    }

    @Test
    void readsTheNonFiniteNumbersOfPython() {
        List<ResultColumn> columns = List.of(COLUMNS.get(0), COLUMNS.get(1), new ResultColumn("ratio", SqlType.DOUBLE));
        assertThat(readRows("{\"id\": NaN, \"note\": NaN, \"ratio\": NaN}\n{\"ratio\": -Infinity}", columns))
                .containsExactly(Arrays.asList(null, null, "NaN"), Arrays.asList(null, null, "-Infinity"));
        assertThatThrownBy(() -> readRows("{\"id\": Infinity}", columns))
                .hasMessageContaining("Infinity has no equivalent in type bigint");
    }

    private static BufferedInputStream openContent(String content) {
        return new BufferedInputStream(new ByteArrayInputStream(content.getBytes(StandardCharsets.UTF_8)));
    }

    private static List<List<Object>> readRows(String content, List<ResultColumn> columns) {
        JsonLinesFile file = new JsonLinesFile(
                openContent(content),
                new TargetTable("t", columns, Set.of(), List.of()),
                new CsvDialect(StandardCharsets.UTF_8, null, null),
                ZoneOffset.UTC,
                RowErrors.THROW,
                ObjectMeter.UNLIMITED);
        return file.readAllBatches().stream()
                .flatMap(batch -> IntStream.range(0, batch.rowCount()).mapToObj(batch::getRow))
                .toList();
    }
}
