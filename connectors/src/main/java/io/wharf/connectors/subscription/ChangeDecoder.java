package io.wharf.connectors.subscription;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decodes version 1 of the protocol of pgoutput. Values stay in text format. */
final class ChangeDecoder {
    /** Stands for a large value that an update did not change, and the publisher did not send. No text has a zero byte. */
    static final String UNCHANGED = "\0";

    static final long POSTGRES_EPOCH_MICROS = 946_684_800_000_000L;

    /**
     * {@code keyIndexes} is empty unless a unique key identifies the rows, as opposed to all columns or none. {@code version} changes whenever
     * the publisher describes the table again, as it does after DDL that may have rewritten the values.
     */
    record Relation(int oid, TableName name, List<String> columnNames, List<Integer> keyIndexes, long version) {}

    sealed interface Message {}

    record Begin(long commitPosition, long commitMicros) implements Message {}

    record Commit(long endPosition, long timeMicros) implements Message {}

    /**
     * An insert has no {@code oldRow}, and a delete no {@code newRow}. In {@code oldRow}, only the identifying columns have their values.
     * If {@code omitsOldRow}, an update has not changed those, and {@code oldRow} is {@code newRow}.
     */
    record RowChange(
            Relation relation,
            @Nullable List<@Nullable String> oldRow,
            @Nullable List<@Nullable String> newRow,
            boolean omitsOldRow,
            int transactionId)
            implements Message {
        RowChange withRows(@Nullable List<@Nullable String> otherOldRow, @Nullable List<@Nullable String> otherNewRow) {
            return new RowChange(relation, otherOldRow, otherNewRow, false, transactionId);
        }
    }

    /** A change of a row whose message was too large to read. */
    record OversizedChange(Relation relation, int sizeBytes) implements Message {}

    /** Stands for the changes of a table that is not subscribed. */
    record UnsubscribedChange(Relation relation) implements Message {}

    record Truncation(List<Relation> relations) implements Message {}

    private final Map<Integer, Relation> relationsByOid = new HashMap<>();
    private long definitionCount;
    private int transactionId;

    /** Returns null for a message that only describes later ones. */
    @Nullable
    Message decodeMessage(ByteBuffer input) {
        char type = (char) input.get();
        switch (type) {
            case 'B' -> {
                Begin begin = new Begin(input.getLong(), input.getLong() + POSTGRES_EPOCH_MICROS);
                transactionId = input.getInt();
                return begin;
            }
            case 'C' -> {
                input.position(input.position() + 1 + Long.BYTES);
                return new Commit(input.getLong(), input.getLong() + POSTGRES_EPOCH_MICROS);
            }
            case 'I', 'U', 'D' -> {
                Relation relation = readRelation(input);
                List<@Nullable String> firstRow = readRow(input);
                boolean omitsOldRow = type == 'U' && !input.hasRemaining();
                return new RowChange(
                        relation,
                        type == 'I' ? null : firstRow,
                        type == 'D' ? null : input.hasRemaining() ? readRow(input) : firstRow,
                        omitsOldRow,
                        transactionId);
            }
            case 'T' -> {
                int tableCount = input.getInt();
                input.get();
                return new Truncation(IntStream.range(0, tableCount)
                        .mapToObj(_ -> readRelation(input))
                        .toList());
            }
            case 'R' -> {
                Relation relation = readDefinition(input);
                relationsByOid.put(relation.oid(), relation);
            }
            case 'Y', 'O' -> {}
            default ->
                throw new WharfException(SqlState.PROTOCOL_VIOLATION, "unexpected replication message type " + type);
        }
        return null;
    }

    /** Decodes the first bytes of a message of {@code sizeBytes}. */
    Message decodePrefix(ByteBuffer input, int sizeBytes) {
        char type = (char) input.get();
        if (type != 'I' && type != 'U' && type != 'D') {
            throw new WharfException(
                    SqlState.PROTOCOL_VIOLATION,
                    "a replication message of type %s has %d bytes".formatted(type, sizeBytes));
        }
        return new OversizedChange(readRelation(input), sizeBytes);
    }

    /** Returns the tables of an insert, update, delete or truncation, without decoding its rows. */
    static List<Integer> readChangedOids(ByteBuffer input) {
        if (input.get() != 'T') {
            return List.of(input.getInt());
        }
        int tableCount = input.getInt();
        input.get();
        return IntStream.range(0, tableCount).mapToObj(_ -> input.getInt()).toList();
    }

    private Relation readRelation(ByteBuffer input) {
        return Objects.requireNonNull(relationsByOid.get(input.getInt()));
    }

    private Relation readDefinition(ByteBuffer input) {
        int oid = input.getInt();
        TableName name = new TableName(readName(input), readName(input));
        boolean hasFullIdentity = input.get() == 'f';
        List<String> columnNames = new ArrayList<>();
        List<Integer> keyIndexes = new ArrayList<>();
        for (int columnCount = input.getShort(); columnNames.size() < columnCount; ) {
            if ((input.get() & 1) != 0 && !hasFullIdentity) {
                keyIndexes.add(columnNames.size());
            }
            columnNames.add(readName(input));
            input.position(input.position() + 2 * Integer.BYTES);
        }
        return new Relation(oid, name, columnNames, keyIndexes, ++definitionCount);
    }

    private static List<@Nullable String> readRow(ByteBuffer input) {
        input.get();
        @Nullable String[] values = new String[input.getShort()];
        for (int index = 0; index < values.length; index++) {
            values[index] = switch (input.get()) {
                case 'n' -> null;
                case 'u' -> UNCHANGED;
                default -> readText(input, input.getInt());
            };
        }
        return Arrays.asList(values);
    }

    private static String readName(ByteBuffer input) {
        int length = 0;
        while (input.get(input.position() + length) != 0) {
            length++;
        }
        String name = readText(input, length);
        input.get();
        return name;
    }

    private static String readText(ByteBuffer input, int length) {
        String text = new String(input.array(), input.arrayOffset() + input.position(), length, StandardCharsets.UTF_8);
        input.position(input.position() + length);
        return text;
    }
}
