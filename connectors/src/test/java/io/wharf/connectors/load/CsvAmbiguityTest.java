package io.wharf.connectors.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.command.ResultColumn;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines and values with two readings are refused, and similar ones with a single reading load. */
class CsvAmbiguityTest {
    private static final TargetTable TABLE = new TargetTable(
            "t",
            List.of(
                    new ResultColumn("id", SqlType.BIGINT),
                    new ResultColumn("first_name", SqlType.TEXT),
                    new ResultColumn("last_name", SqlType.TEXT),
                    new ResultColumn("city", SqlType.TEXT),
                    new ResultColumn("cost", SqlType.NUMERIC),
                    new ResultColumn("created", SqlType.of(TypeKind.TIMESTAMPTZ)),
                    new ResultColumn("token", SqlType.of(TypeKind.UUID)),
                    new ResultColumn("duration", SqlType.of(TypeKind.INTERVAL)),
                    new ResultColumn("paid", SqlType.BOOLEAN)),
            Set.of("id", "last_name"),
            List.of());
    private static final CsvDialect DIALECT = new CsvDialect(UTF_8, null, CsvDialect.DecimalMark.COMMA);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1,2024-01-02 10:00:00 UTC\nid,created",
                "Ann,13 Jan 2024\nfirst_name,created",
                "Ann,13/01/2024 10:00 PM\nfirst_name,created",
                "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11,true\ntoken,paid",
                "Ann,5 hours\nfirst_name,duration",
                "Ann,NaN\nfirst_name,cost",
                "Ann,$5\nfirst_name,cost",
                "Ann,Lee\nfirst_name,last_name",
                "Ann,Lee,\nfirst_name,last_name,cost",
                "Ann,\nfirst_name,city",
                "Ann,,\nfirst_name,cost,paid",
                ",Oslo\nfirst_name,city",
                "Ann, Rome\nfirst_name,city",
                "Re:,Rome\nfirst_name,city",
                "Ann\nfirst_name",
                "1,,\nid,city,cost",
                "Ann,N/A,1\nfirst_name,cost,id",
                "1,Oslo\nid,city,cost",
                "1;Oslo\nid,city"
            })
    void refusesRowAboveHeader(String content) {
        assertThatThrownBy(() -> countRows(content)).hasMessageContaining("line 1 is a row of data");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Sales report",
                "Sales report,,\n,,",
                "Today's sales,,",
                "2024",
                "2024 report,,",
                "sep=,",
                "Sales | 2024",
                "Exported by Ann, Monday, 3 March\n",
                "Sales report, March 3, 2024\n",
                "Exported,2024-01-02",
                "Exported:,2024-01-02,\n,,",
                "# Exported: 2024-01-02 10:00\n# Source: Oslo"
            })
    void skipsTitle(String title) throws IOException {
        for (String content : List.of(
                "id,created,paid\n1,2024-01-02,t",
                "created,id,paid\n2024-01-02,1,t",
                "city,cost,id\nOslo,1,2",
                "first_name,last_name,city\nAnn,Lee,city")) {
            assertThat(countRows(title + "\n" + content)).as(content).isOne();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Sales report,\n,\nfirst_name,city\nAnn,Oslo",
                "Exported by Ann, Monday, 3 March\ncity,cost,id\nOslo,1,2",
                "Sales report, March 3, 2024\ncity,cost,id\nOslo,1,2",
                "Exported:,2024-01-02,\ncity,cost,id\nOslo,1,2"
            })
    void skipsTitleThatIsSeparatedOrCannotBeStored(String content) throws IOException {
        assertThat(countRows(content)).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"Last Name,First Name", "LastName,first-name", "city,first_name"})
    void refusesSecondHeader(String header) {
        assertThatThrownBy(() -> countRows("first_name,last_name\nAnn,Lee\n" + header + "\nKim,Bob"))
                .hasMessageContaining("line 3 repeats the header");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TIMESTAMPTZ | 2024-01-02 10:00 EST-05:00         | sign of the offset
            TIMESTAMPTZ | 2024-01-02 10:00 PM-05:00          | sign of the offset
            TIMESTAMP   | 2024-01-02 10:00 Europe/Oslo+01:00 | sign of the offset
            TIMESTAMPTZ | 2024-01-02 10:00 UTC2              | sign of the offset
            DATE        | 1240115                            | YYYYMMDD
            TIMESTAMP   | 1700000101                         | YYYYMMDD
            INTERVAL    | 1 000 hours                        | without a unit
            INTERVAL    | 1, 5 hours                         | without a unit
            INTERVAL    | -1h30m0s                           | minus sign
            INTERVAL    | -1 hour 30 minutes                 | minus sign
            INTERVAL    | 2-3 days                           | minus sign
            TIME        | 08:00 - 12:00                      | offset
            TIME        | 8:00 AM - 5:00 PM                  | offset
            TIME        | 10:00:00\t+02                      | offset
            TIME        | 10:00:00 +02 PM                    | offset
            TIME        | 10:00 EST PM                       | offset
            TIME        | 10:00 (EST)                        | offset
            TIME        | EST 10:00                          | offset
            TIME        | +02 10:00                          | offset
            INTERVAL    | 1-02:03:04                         | minus sign
            INTERVAL    | - 1h30                             | minus sign
            INTERVAL    | (5 hours)                          | punctuation
            """)
    void refusesAmbiguousValue(TypeKind kind, String value, String expectedCause) {
        assertThatThrownBy(() -> convertValue(kind, value)).hasMessageContainingAll(value, expectedCause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TIMESTAMPTZ | 2024-01-02 10:00 GMT-05:00   | 2024-01-02 15:00:00+00
            TIMESTAMPTZ | 2024-01-02 10:00 EST         | 2024-01-02 15:00:00+00
            TIMESTAMPTZ | 2024-01-02 10:00 AM -05:00   | 2024-01-02 15:00:00+00
            TIMESTAMPTZ | 02-Jan-2024 10:00 Etc/GMT+5  | 2024-01-02 15:00:00+00
            TIMESTAMPTZ | 2024-01-02 10:00 Europe/Oslo | 2024-01-02 09:00:00+00
            TIMESTAMPTZ | 20240102T100000Z             | 2024-01-02 10:00:00+00
            DATE        | 240115                       | 2024-01-15
            INTERVAL    | ,5 hours                     | 00:30:00
            INTERVAL    | 1 day ,5 hours               | 1 day 00:30:00
            INTERVAL    | 1 day,5 hours                | 1 day 05:00:00
            INTERVAL    | 2 days, 3:04:05              | 2 days 03:04:05
            INTERVAL    | 1-2 3 4:05:06                | 1 year 2 mons 3 days 04:05:06
            INTERVAL    | -1 years -2 mons +3 days     | -1 years -2 mons +3 days
            INTERVAL    | -1 day, 23:00:00             | -1 days +23:00:00
            INTERVAL    | P0001-02-03T04:05:06         | 1 year 2 mons 3 days 04:05:06
            TIME        | 10:00 UTC PM                 | 22:00:00
            TIME        | 10:00:00 PM +00:00           | 22:00:00
            TIME        | T10:00:00.5Z                 | 10:00:00.5
            TIME        | 1899-12-30 10:00pm           | 22:00:00
            INTERVAL    | -1 years 0 mons 0,0 secs     | -1 years
            INTERVAL    | @ 1 hour 30 mins ago         | -01:30:00
            """)
    void convertsUnambiguousValue(TypeKind kind, String value, String expected) {
        assertThat(convertValue(kind, value)).isEqualTo(expected);
    }

    private static String convertValue(TypeKind kind, String value) {
        SqlType type = SqlType.of(kind);
        String text = DIALECT.convertText(value, type, ZoneOffset.UTC);
        return TextFormat.formatValue(TextFormat.parseValue(text, type, ZoneOffset.UTC), type, ZoneOffset.UTC);
    }

    private static int countRows(String content) throws IOException {
        try (CsvFile file = new CsvFile(
                new ByteArrayInputStream(content.getBytes(UTF_8)),
                TABLE,
                DIALECT,
                ZoneOffset.UTC,
                RowErrors.THROW,
                ObjectMeter.UNLIMITED)) {
            return file.readAllBatches().stream()
                    .mapToInt(batch -> batch.rowCount())
                    .sum();
        }
    }
}
