package io.wharf.bench.faults;

import com.google.common.io.Closer;
import io.wharf.bench.harness.Run;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.history.RegisterHistory;
import io.wharf.store.history.RegisterLoad;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Calls the storage nodes directly during the faults, and checks that each key's history is linearizable. */
record StoreCheck(RegisterLoad load) {
    private static final int CLIENT_COUNT = 4;
    private static final Duration MEAN_DELAY = Duration.ofMillis(10);

    /** Starts the clients, which {@code closer} stops. Without storage nodes there are none. */
    static StoreCheck startClients(StoreProvider provider, Path configurationFile, Closer closer) throws IOException {
        List<ObjectStore> stores = new ArrayList<>();
        for (int index = 0; index < CLIENT_COUNT; index++) {
            provider.openStore(configurationFile, closer).ifPresent(stores::add);
        }
        RegisterLoad load = new RegisterLoad(stores, "bench-faults/" + UUID.randomUUID() + "/", MEAN_DELAY);
        closer.register(load::close);
        return new StoreCheck(load);
    }

    void checkHistories(Run run, Verdicts verdicts) {
        Map<String, RegisterHistory> histories;
        try {
            histories = load.finishHistories();
        } catch (StoreUnavailableException exception) {
            run.findings().reportFailure("final read of the store", exception.toString());
            return;
        }
        histories.forEach((key, history) -> verdicts.checkPromise(
                Promise.STORE_IS_LINEARIZABLE, history.isLinearizable(), "key %s: %s", key, history.getOperations()));
        run.report()
                .addValue(
                        "store_operations",
                        histories.values().stream()
                                .mapToInt(history -> history.getOperations().size())
                                .sum());
    }
}
