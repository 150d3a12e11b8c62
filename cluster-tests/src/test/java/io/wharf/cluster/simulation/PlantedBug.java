package io.wharf.cluster.simulation;

/** Faults that no correct system has. {@link SimulatedStore} plants each by changing what one request does. */
enum PlantedBug {
    NONE,
    /** A put of a log entry replaces a fence. */
    NO_FENCE,
    /** The owner continues before its entry is durable, so the entry is lost if the owner crashes or is fenced. */
    ACKNOWLEDGEMENT_BEFORE_DURABILITY,
    /** The collector finds no pins. */
    PINS_IGNORED,
    /** The collector does not recognize fences, and trims them. */
    FENCES_TRIMMED
}
