package io.wharf.bench.reference;

/** Receives signed versions of rows. An update is its old version with the sign -1, and then its new one with 1. */
@FunctionalInterface
interface ChangeSink {
    /** {@code row} is valid only during the call. */
    void addRow(ShipmentRow row, int sign);
}
