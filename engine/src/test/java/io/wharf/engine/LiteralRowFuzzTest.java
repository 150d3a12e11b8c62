package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.WharfException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The fast path for VALUES lists must give the rows or the error of the general parser, which a comment between rows selects. */
class LiteralRowFuzzTest extends EngineTestBase {
    private static final Map<String, List<String>> LITERALS_BY_TYPE = new TreeMap<>(Map.of(
            "int", List.of("1", "-7", "007", "2147483647", "-2147483648", "1.5", "'12'", "' 3 '::int4", "'5'::int8"),
            "numeric(6,2)", List.of("1.005", "-0.004", "9999.995", "5.", "'1e2'", "'2.5'::numeric", "0"),
            "float4", List.of("0.1", "-0.0", "16777217", "1.00000005960464477539062500001", "'NaN'", "'1.5'::float8"),
            "float8", List.of("0.1", "-0", "9007199254740993", "'-inf'", "1e3"),
            "varchar(3)", List.of("'a'", "''", "'é'''", "'abc  '", "'abcd'::varchar", "'a\\'", "12", "true", "'),('"),
            "text", List.of("'null'", "'--'", "'a'\n'b'", "E'\\t'", "1.50", "'x'::text", "'😀'"),
            "boolean", List.of("true", "FALSE", "'t'", "' no '::bool", "1"),
            "timestamp(0)",
                    List.of(
                            "'2024-02-29 10:00:00.5'",
                            "'2024-01-01'::date",
                            "'2024-01-01 00:00+02'::timestamptz",
                            "'epoch'")));
    private static final String INSERTED_CHARACTERS = "'-.,()0e:x_ \n\"/*";

    @Test
    void scannedRowsEqualParsedRows() {
        Random random = new Random(1);
        LITERALS_BY_TYPE.forEach((type, literals) -> {
            local.execute("BEGIN; CREATE TABLE target (id int, value " + type + "); SAVEPOINT empty");
            int acceptedCount = 0;
            for (int iteration = 0; iteration < 400; iteration++) {
                String firstRow = "(1, " + drawLiteral(random, literals) + ")";
                String secondRow = ", (2, " + mutateLiteral(random, drawLiteral(random, literals)) + ")";
                List<String> expected = insertRows(firstRow + "/**/" + secondRow);
                assertThat(insertRows(firstRow + secondRow))
                        .as("%s into %s", firstRow + secondRow, type)
                        .isEqualTo(expected)
                        .doesNotContain("XX000");
                acceptedCount += expected.size() == 2 ? 1 : 0;
            }
            assertThat(acceptedCount).as("accepted statements for %s", type).isGreaterThan(50);
            local.execute("ROLLBACK");
        });
    }

    private static String drawLiteral(Random random, List<String> literals) {
        return random.nextInt(8) == 0 ? "NULL" : literals.get(random.nextInt(literals.size()));
    }

    private static String mutateLiteral(Random random, String literal) {
        int index = literal.offsetByCodePoints(0, random.nextInt(literal.codePointCount(0, literal.length())));
        return switch (random.nextInt(4)) {
            case 0 ->
                literal.substring(0, index)
                        + INSERTED_CHARACTERS.charAt(random.nextInt(INSERTED_CHARACTERS.length()))
                        + literal.substring(index);
            case 1 -> literal.substring(0, index) + literal.substring(literal.offsetByCodePoints(index, 1));
            default -> literal;
        };
    }

    /** Returns the inserted rows, or else the SQLSTATE. */
    private List<String> insertRows(String rows) {
        try {
            return local.query("INSERT INTO target VALUES " + rows + " RETURNING id, value");
        } catch (WharfException e) {
            return List.of(e.getSqlState().getCode());
        } finally {
            local.execute("ROLLBACK TO empty");
        }
    }
}
