package io.wharf.common;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * A node's copy of the cluster format version, which limits what nodes write to what the cluster's oldest release reads. The
 * version never decreases, so a stale copy is safe. Readers must not consult it: another node may have learned of a raise first.
 * Thread-safe.
 */
public final class ClusterFormat {
    /** The version of a cluster that has stored none. */
    public static final int INITIAL_VERSION = 1;

    /** The version of the previous release, beside which this one can run. A node raises any lower version to it when it registers. */
    public static final int PREVIOUS_VERSION = 6;

    /** The highest version that this release supports, and that of a new cluster. */
    public static final int LATEST_VERSION = 7;

    private final AtomicInteger version;

    public ClusterFormat(int version) {
        this.version = new AtomicInteger(version);
    }

    public static ClusterFormat createLatest() {
        return new ClusterFormat(LATEST_VERSION);
    }

    /** Throws 55000 if {@code version}, which {@code subject} has, is above {@link #LATEST_VERSION}. */
    public static void checkSupported(String subject, int version) {
        if (version > LATEST_VERSION) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "%s has cluster format version %d, but this release supports versions up to %d; install a newer release"
                            .formatted(subject, version, LATEST_VERSION));
        }
    }

    public int getVersion() {
        return version.get();
    }

    /** Does nothing unless {@code newVersion} is above the current version. */
    public void raiseVersion(int newVersion) {
        version.accumulateAndGet(newVersion, Math::max);
    }

    public boolean allowsFeature(FormatFeature feature) {
        return getVersion() >= feature.getFormatVersion();
    }

    /** Throws 55000 unless {@code feature} may be written. */
    public void requireFeature(FormatFeature feature) {
        int currentVersion = getVersion();
        if (currentVersion < feature.getFormatVersion()) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "%s needs cluster format version %d, but the cluster has version %d; upgrade all nodes, then run wharf cluster finalize-upgrade"
                            .formatted(feature.getDescription(), feature.getFormatVersion(), currentVersion));
        }
    }
}
