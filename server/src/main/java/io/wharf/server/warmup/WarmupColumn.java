package io.wharf.server.warmup;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The columns of the table {@code facts}: one for each common type, with values that lead to each encoding. */
enum WarmupColumn {
    ID("bigint PRIMARY KEY"),
    PARENT("integer NOT NULL"),
    KIND("smallint"),
    QUANTITY("integer"),
    TOTAL("bigint NOT NULL"),
    AMOUNT("numeric(14, 2) NOT NULL"),
    RATIO("double precision"),
    FLAG("boolean"),
    LABEL("text NOT NULL"),
    NOTE("varchar(100)"),
    TOKEN("uuid"),
    DUE("date"),
    SEEN("timestamp"),
    CREATED("timestamptz NOT NULL");

    static final int PARENT_COUNT = 5000;
    static final int LABEL_COUNT = 8;

    static String joinColumns(Function<WarmupColumn, String> formatter) {
        return Arrays.stream(values()).map(formatter).collect(Collectors.joining(", "));
    }

    private final String declaration;

    WarmupColumn(String declaration) {
        this.declaration = declaration;
    }

    String formatDefinition() {
        return name() + " " + declaration;
    }

    @Nullable
    Object generateValue(long id, RandomGenerator random) {
        return switch (this) {
            case ID -> id;
            case PARENT -> (int) Math.pow(PARENT_COUNT, random.nextDouble());
            case KIND -> (short) random.nextInt(4);
            case QUANTITY -> random.nextInt(50) == 0 ? null : Integer.valueOf(random.nextInt(200));
            case TOTAL -> random.nextLong(1L << (8 + id / 1024 % 28));
            case AMOUNT -> BigDecimal.valueOf(random.nextInt(-1000, 10_000_000), 2);
            case RATIO -> random.nextInt(100_000) / 8.0;
            case FLAG -> random.nextBoolean();
            case LABEL -> "label " + random.nextInt(LABEL_COUNT);
            case NOTE -> random.nextInt(4) == 0 ? null : Long.toHexString(random.nextLong() >>> random.nextInt(40));
            case TOKEN -> new UUID(random.nextLong(), random.nextLong());
            case DUE -> LocalDate.ofEpochDay(random.nextInt(18_000, 22_000));
            case SEEN -> generateRecentTime(random).toLocalDateTime();
            case CREATED -> generateRecentTime(random);
        };
    }

    private static OffsetDateTime generateRecentTime(RandomGenerator random) {
        return OffsetDateTime.now(ZoneOffset.UTC)
                .truncatedTo(ChronoUnit.MICROS)
                .minus(random.nextInt(200_000), ChronoUnit.MICROS);
    }
}
