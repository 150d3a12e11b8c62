package io.wharf.store.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB's native library. RocksDB itself deletes the unpacked file only at a normal exit. */
final class RocksLibrary {
    private static boolean isLoaded;

    private RocksLibrary() {}

    static synchronized void loadLibrary() throws IOException {
        if (isLoaded) {
            return;
        }
        Path directory = Files.createTempDirectory("wharf-rocksdb");
        try {
            NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
            RocksDB.loadLibrary();
            isLoaded = true;
        } finally {
            NodeDirectory.deleteTree(directory);
        }
    }
}
