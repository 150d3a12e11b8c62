package io.wharf.cluster.simulation;

import java.nio.file.Path;

/** Replaces {@link io.wharf.common.WriteBack}, whose real thread would contend for a lock with simulated ones. */
public final class SimulatedWriteBack {
    private SimulatedWriteBack() {}

    public static void scheduleFile(Path path) {}

    public static void scheduleRange(Path path, long offset, long sizeBytes) {}
}
