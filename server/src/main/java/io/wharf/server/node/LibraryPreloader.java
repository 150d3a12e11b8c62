package io.wharf.server.node;

import com.github.luben.zstd.util.Native;
import com.google.common.reflect.Reflection;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.NodeAddress;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.parser.Parser;
import io.wharf.store.InMemoryObjectStore;

/** Initializes what a compute node needs after it has reached storage, while it still waits for storage. */
final class LibraryPreloader {
    private static final String NAME = "preload";

    private LibraryPreloader() {}

    static void startPreloading() {
        Thread.Builder threads = Thread.ofPlatform().name(NAME + "-", 0).daemon();
        threads.start(() -> {
            DuckDbInstance.loadLibrary();
            Native.load();
        });
        threads.start(() -> {
            loadCatalogCodecs();
            Reflection.initialize(FunctionCatalog.class);
            var _ = Parser.parseStatements("INSERT INTO t SELECT a + 1 FROM t WHERE b = 'c'", null);
        });
    }

    /** Jackson builds the serializer and the deserializer of each record at their first use. */
    private static void loadCatalogCodecs() {
        Catalog catalog = new Catalog(new InMemoryObjectStore());
        catalog.updateTopology(topology -> topology.registerNode(new NodeAddress(NAME, NAME, "127.0.0.1", 0, 0)));
        catalog.updateTopology(topology ->
                topology.createDatabase(NAME, NAME, topology.getUpNodes().getFirst()));
    }
}
