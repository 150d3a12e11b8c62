package io.wharf.executor.general;

import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.Casts;
import io.wharf.data.SqlType;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Edge-case values of each type, as text. */
final class SampleValues {
    private SampleValues() {}

    /** Returns boxed values of {@code type}, and NULL. */
    static List<Object> listValues(SqlType type) {
        return parseValues(listTexts(type), type);
    }

    /** As {@link #listValues}, with the values at the limits of the type's range. */
    static List<Object> listExtremeValues(SqlType type) {
        String texts = switch (type.kind()) {
            case REAL, DOUBLE -> "1e-45;5e-324;1.7976931348623157e308";
            case NUMERIC -> "1e900;-1e900;1e-900;999999999999999999.99999999999999999999;" + "9".repeat(38);
            case DATE -> "4714-11-24 BC;1000-01-01 BC;99999-01-01;294246-12-31;5874897-12-31";
            case TIME -> "24:00";
            case TIMESTAMP, TIMESTAMPTZ -> "4714-11-24 BC;1000-01-01 BC;2021-03-14 02:30;99999-01-01;294246-12-31";
            case INTERVAL ->
                "100 years;178000000 years 2147483647 days 2562047788 hours;-178000000 years -2147483648 days -2562047788 hours";
            case JSON, JSONB -> "1e900";
            default -> "";
        };
        List<String> allTexts = new ArrayList<>(listTexts(type));
        if (!texts.isEmpty()) {
            allTexts.addAll(List.of(texts.split(";", -1)));
        }
        return parseValues(allTexts, type);
    }

    private static List<Object> parseValues(List<String> texts, SqlType type) {
        List<Object> values = new ArrayList<>();
        values.add(null);
        for (String text : texts) {
            try {
                values.add(Casts.castValue(text, SqlType.TEXT, type, CastContext.EXPLICIT, ZoneOffset.UTC));
            } catch (WharfException outOfRange) {
                // The narrower types of a kind take a subset of its samples.
            }
        }
        return values;
    }

    private static List<String> listTexts(SqlType type) {
        String texts = switch (type.kind()) {
            case BOOLEAN -> "t;f";
            case SMALLINT, INTEGER, BIGINT, OID ->
                "0;1;-1;2;3;-7;64;32767;-32768;2147483647;-2147483648;9223372036854775807;-9223372036854775808";
            case REAL, DOUBLE -> "0;-0;1;-1;0.5;2.5;-3.5;0.1;1e-30;3e38;1e-300;1e308;NaN;Infinity;-Infinity";
            case NUMERIC -> "0;1;-1;0.5;2.50;-3.55;0.001;99.95;12345678.91;-999999999999999.99;90071992547409.93";
            case DATE ->
                "1970-01-01;1969-12-31;2024-02-29;2021-01-03;2000-12-31;0001-01-01;0044-03-15 BC;infinity;-infinity";
            case TIME -> "00:00;12:34:56.789;23:59:59.999999";
            case TIMESTAMP, TIMESTAMPTZ ->
                "1970-01-01;1969-12-31 23:59:59.5;2024-01-31 12:34:56.789;2021-01-03 23:00;0044-03-15 10:00 BC;infinity;-infinity";
            case INTERVAL -> "0;1 day;-1 mon;1 year 2 mons -3 days 04:05:06.7;-25 hours;30 days";
            case UUID -> "00000000-0000-0000-0000-000000000001;ffffffff-0000-4000-8000-00000000000a";
            case BYTEA -> "\\x;\\x00ff27;abc";
            case JSON, JSONB -> "null;1.50;\"a\";[1, {\"a\": null}];{\"a\": [true]}";
            case ARRAY -> "{};{1};{1,NULL,2}";
            default -> ";a;A;abc; a b  ;aXbXc;X;a%;%b_;_;a\\%;a\\;ß É😀İ;it's {0} $1;\u00a0\u2003a\nb;12";
        };
        return List.of(texts.split(";", -1));
    }
}
