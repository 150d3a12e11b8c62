package io.wharf.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.format.TextFormat;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class CastsTest {
    static Stream<String[]> readCasts() throws IOException {
        return PostgresCases.readCases("casts.txt");
    }

    static Stream<String[]> readQuotients() throws IOException {
        return PostgresCases.readCases("quotients.txt");
    }

    @ParameterizedTest
    @MethodSource("readCasts")
    void castsAsPostgresDoes(String sourceName, String input, String targetName, String expected) {
        SqlType source = PostgresCases.parseType(sourceName);
        SqlType target = PostgresCases.parseType(targetName);
        ZoneId zone = PostgresCases.TIME_ZONE;
        String actual = Casts.findCastContext(source, target).isEmpty()
                ? "ERROR 42846"
                : PostgresCases.describeOutcome(() -> TextFormat.formatValue(
                        Casts.castValue(
                                TextFormat.parseValue(input, source, zone), source, target, CastContext.EXPLICIT, zone),
                        target,
                        zone));
        assertThat(actual).as("%s::%s::%s", input, source, target).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "integer,numeric,IMPLICIT",
        "numeric,integer,ASSIGNMENT",
        "real,numeric,ASSIGNMENT",
        "date,timestamp with time zone,IMPLICIT",
        "integer,text,ASSIGNMENT",
        "text,integer,EXPLICIT",
        "character varying,text,IMPLICIT",
        "unknown,uuid,IMPLICIT",
        "integer[],bigint[],IMPLICIT"
    })
    void findsTheLeastContext(String source, String target, CastContext expected) {
        assertThat(Casts.findCastContext(PostgresCases.parseType(source), PostgresCases.parseType(target)))
                .contains(expected);
    }

    @ParameterizedTest
    @MethodSource("readQuotients")
    void dividesWithPostgresScale(BigDecimal dividend, BigDecimal divisor, String expected) {
        assertThat(Numerics.divide(dividend, divisor).toPlainString()).isEqualTo(expected);
    }
}
