package io.wharf.connectors.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.data.SqlType;
import io.wharf.sql.command.ResultColumn;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvFileTest {
    private static final TargetTable TABLE = new TargetTable(
            "t",
            List.of(
                    new ResultColumn("city_name", SqlType.TEXT),
                    new ResultColumn("cost", SqlType.NUMERIC),
                    new ResultColumn("day", SqlType.TIMESTAMP),
                    new ResultColumn("count", SqlType.BIGINT),
                    new ResultColumn("paid", SqlType.BOOLEAN)),
            Set.of(),
            List.of("internal remarks"));
    private static final CsvDialect UNSTATED = new CsvDialect(StandardCharsets.UTF_8, null, null);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "city_name, cost\n Köln, 1.5\n \"a\nb\", \n\"\", 2",
                "city_name,cost\nKöln,1.5\n\"a\nb\",\n\"\",2",
                "city_name,Internal_Remarks,cost\nKöln,x,1.5\n\"a\nb\",y,\n\"\",,2",
                "\uFEFFCITY_NAME;Cost\r\nKöln;1.5\r\n\"a\nb\";\r\n\"\";2\r\n\r\n\r\n",
                "Cost report, \"final\n\n\"City Name\"\t cost \t\nKöln\t 1.5 \t\n\t\t\n\"a\nb\"\t\"\"\t\n\"\"\t2\t\n",
                "sep=|\rcity_name|cost\rKöln|1.5\r\"a\nb\"|\r\"\"|2\r"
            })
    void ordinaryVariantsGiveTheSameRows(String content) throws IOException {
        assertThat(readRows(content, UNSTATED))
                .containsExactly(List.of("Köln", "1.5"), Arrays.asList("a\nb", null), List.of("", "2"));
    }

    @Test
    void integerColumnAcceptsAZeroFraction() throws IOException {
        assertThat(readRows("count\n−10.00\n1.50", UNSTATED)).containsExactly(List.of("-10"), List.of("1.50"));
    }

    @Test
    void convertsDateSpellingsThatCopyRejects() throws IOException {
        CsvDialect dialect = new CsvDialect(StandardCharsets.UTF_8, CsvDialect.DateOrder.DMY, null);
        assertThat(readRows("day\nDec. 5 2023\nThu 01.02.2024\n10:00 PM 2023-03-12", dialect))
                .containsExactly(
                        List.of("2023-12-05 00:00:00"), List.of("2024-02-01 00:00:00"), List.of("2023-03-12 22:00:00"));
    }

    @Test
    void ambiguousValuesNeedAnOption() throws IOException {
        String content = "cost;day\n1.234;01.02.2024 10:00\n";
        assertThatThrownBy(
                        () -> readRows(content, new CsvDialect(StandardCharsets.UTF_8, CsvDialect.DateOrder.DMY, null)))
                .hasMessageContainingAll("line 2, column cost", "--decimal-mark");
        assertThatThrownBy(() -> readRows("day\n\n1/2/24", UNSTATED))
                .hasMessageContainingAll("line 3, column day", "--date-order");
        assertThat(readRows(
                        content,
                        new CsvDialect(StandardCharsets.UTF_8, CsvDialect.DateOrder.DMY, CsvDialect.DecimalMark.COMMA)))
                .containsExactly(List.of("1234", "2024-02-01 10:00:00"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cost\tcity_name\n25.000\ta",
                "cost|city_name\n25.000|a",
                "cost\n3\n25.000",
                "count,cost\n25.000,2.5"
            })
    void refusesPossibleThousandsSeparator(String content) {
        assertThatThrownBy(() -> readRows(content, UNSTATED)).hasMessageContainingAll("25.000", "--decimal-mark");
    }

    @Test
    void anotherValueOfTheColumnDecidesTheDecimalMark() throws IOException {
        assertThat(readRows("cost\tcount\n25.000\t1\n0.125\t2", UNSTATED))
                .containsExactly(List.of("25.000", "1"), List.of("0.125", "2"));
    }

    @Test
    void refusesNumberThatContradictsTheDecimalMark() throws IOException {
        CsvDialect dialect = new CsvDialect(StandardCharsets.UTF_8, null, CsvDialect.DecimalMark.COMMA);
        assertThatThrownBy(() -> readRows("cost\n0.125", dialect)).hasMessageContaining("--decimal-mark comma");
        assertThat(readRows("cost;count\n1,5E+03;25.000", dialect)).containsExactly(List.of("1.5E+03", "25000"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"weight, net", "a;cost;day;count;b", "a\ncost,day,count\nb", "5\"\" |cost|day|count|"})
    void quotedHeaderTextDoesNotChangeTheDialect(String quotedName) throws IOException {
        String content = "city_name,\"" + quotedName + "\"\n Köln ,1\n";
        assertThat(CsvHeader.readHeader(new BufferedReader(new StringReader(content)), TABLE))
                .isEqualTo(new CsvHeader(
                        (int) quotedName.lines().count(),
                        ',',
                        false,
                        List.of("city_name", quotedName.replace("\"\"", "\"")),
                        2,
                        List.of()));
    }

    @Test
    void quotedEmptyFieldIsNullExceptInText() throws IOException {
        assertThat(readRows("count,paid,city_name\n1,\"\",\"\"", UNSTATED))
                .containsExactly(Arrays.asList("1", null, ""));
    }

    @Test
    void errorsNameTheirCause() {
        assertThatThrownBy(() -> readRows("cost,town\n", UNSTATED))
                .hasMessageContainingAll("a column \"town\"", "--skip-column");
        assertThatThrownBy(() -> readRows("1,2\n", UNSTATED)).hasMessageContaining("header");
        assertThatThrownBy(() -> readRows("city_name\n\"a\nb\"\nc,d\n", UNSTATED))
                .hasMessageContaining("line 4: there are 2 fields");
        assertThatThrownBy(() -> readRows("city_name\na\n\"b\n", UNSTATED))
                .hasMessageContaining("line 3: a quoted field");
        assertThatThrownBy(() -> readRows("city_name\né\n", new CsvDialect(StandardCharsets.US_ASCII, null, null)))
                .hasMessageContaining("--encoding");
    }

    private List<List<Object>> readRows(String content, CsvDialect dialect) throws IOException {
        return new CsvFile(
                        new ByteArrayInputStream(content.getBytes(StandardCharsets.UTF_8)),
                        TABLE,
                        dialect,
                        ZoneOffset.UTC,
                        RowErrors.THROW,
                        ObjectMeter.UNLIMITED)
                .readAllBatches().stream()
                        .flatMap(batch -> IntStream.range(0, batch.rowCount()).mapToObj(batch::getRow))
                        .toList();
    }
}
