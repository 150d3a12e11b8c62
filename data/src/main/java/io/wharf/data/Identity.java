package io.wharf.data;

/**
 * The generator of a serial or identity column, whose values are {@code restart + increment * n} for distinct {@code n}.
 *
 * @param counterId names the durable counter that yields {@code n}. A restart takes a new one, and so is transactional
 * @param start the value of {@code restart} at first, and after a restart without a value
 * @param sourceTableId in a copy, the table whose INSERT privilege let its creator share the counter; 0 if it needed none
 */
public record Identity(
        int columnId, Kind kind, long counterId, long start, long restart, long increment, long sourceTableId) {
    public enum Kind {
        SERIAL,
        BY_DEFAULT,
        ALWAYS
    }

    public Identity withSourceTableId(long newSourceTableId) {
        return new Identity(columnId, kind, counterId, start, restart, increment, newSourceTableId);
    }

    /** Returns the name under which plans call the generator. */
    public String formatFunctionName() {
        return "next value of counter " + counterId;
    }
}
