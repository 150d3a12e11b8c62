package io.wharf.data;

import org.jspecify.annotations.Nullable;

/**
 * The generator of a serial or identity column, whose values are {@code restart + increment * n} for distinct {@code n}.
 *
 * @param counterId names the durable counter that yields {@code n}. A restart takes a new one, and so is transactional
 * @param start the value of {@code restart} at first, and after a restart without a value
 * @param sourceTableId in a copy that shares the counter, the table that it came from. It is 0 in an original, and in some copies of 9d61dbd5 and earlier
 * @param trusted whether a superuser or the source's owner made the copy, so that it needs no privilege on the source
 * @param sequenceName the name of its implicit sequence; null if that derives from the names of the table and the column
 */
public record Identity(
        int columnId,
        Kind kind,
        long counterId,
        long start,
        long restart,
        long increment,
        long sourceTableId,
        boolean trusted,
        @Nullable String sequenceName) {
    public static final String FUNCTION_NAME_PREFIX = "next value of counter ";

    public enum Kind {
        SERIAL,
        BY_DEFAULT,
        ALWAYS
    }

    public Identity withSource(long newSourceTableId, boolean newTrusted) {
        return new Identity(
                columnId, kind, counterId, start, restart, increment, newSourceTableId, newTrusted, sequenceName);
    }

    public Identity withCounter(long newCounterId, long newRestart) {
        return new Identity(
                columnId, kind, newCounterId, start, newRestart, increment, sourceTableId, trusted, sequenceName);
    }

    public Identity withKind(Kind newKind) {
        return new Identity(
                columnId, newKind, counterId, start, restart, increment, sourceTableId, trusted, sequenceName);
    }

    public Identity withSequenceName(@Nullable String newName) {
        return new Identity(columnId, kind, counterId, start, restart, increment, sourceTableId, trusted, newName);
    }

    public Generator createGenerator(ColumnDefinition column) {
        return new Generator(
                counterId,
                restart,
                increment,
                1,
                Generator.getMaxValue(column.type()),
                "the generator of column \"" + column.name() + "\"");
    }

    /** Returns the name under which plans call the generator. */
    public String formatFunctionName() {
        return FUNCTION_NAME_PREFIX + counterId;
    }
}
