package io.wharf.bench.faults;

import com.google.common.io.Closer;
import io.wharf.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Gives {@code bench faults} access to a cluster's storage nodes. The root command implements it. */
public interface StoreProvider {
    /** Returns a new client that {@code closer} closes, or empty if the configuration names no storage nodes. */
    Optional<ObjectStore> openStore(Path configurationFile, Closer closer) throws IOException;
}
