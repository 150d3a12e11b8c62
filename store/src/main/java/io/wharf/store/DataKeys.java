package io.wharf.store;

import java.util.List;
import java.util.regex.Pattern;

/** Recognizes the keys of data objects: data files, indexes, delete files and checkpoints. They are immutable. */
public final class DataKeys {
    private static final Pattern DATA_PREFIX = Pattern.compile("(^|/)databases/[^/]+/(data|checkpoints)/");

    private DataKeys() {}

    public static boolean isDataKey(String key) {
        return DATA_PREFIX.matcher(key).find();
    }

    public static boolean isCheckpointKey(String key) {
        return key.contains("/checkpoints/");
    }

    public static List<String> listPrefixes(String databaseId) {
        return List.of("databases/" + databaseId + "/data/", "databases/" + databaseId + "/checkpoints/");
    }
}
