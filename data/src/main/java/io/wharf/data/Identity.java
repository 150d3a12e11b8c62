package io.wharf.data;

/**
 * The generator of a serial or identity column, whose values are {@code restart + increment * n} for distinct {@code n}.
 *
 * @param counterId names the durable counter that yields {@code n}. A restart takes a new one, and so is transactional
 * @param start the value of {@code restart} at first, and after a restart without a value
 * @param requiresSourceGrant whether the table is a copy that shares the counter only because its creator had INSERT on the source
 */
public record Identity(
        int columnId,
        Kind kind,
        long counterId,
        long start,
        long restart,
        long increment,
        boolean requiresSourceGrant) {
    public enum Kind {
        SERIAL,
        BY_DEFAULT,
        ALWAYS
    }

    public Identity withRequiresSourceGrant(boolean newRequiresSourceGrant) {
        return new Identity(columnId, kind, counterId, start, restart, increment, newRequiresSourceGrant);
    }

    /** Returns the name under which plans call the generator. */
    public String formatFunctionName() {
        return "next value of counter " + counterId;
    }
}
