package io.wharf.engine.session;

import io.wharf.common.WharfException;
import io.wharf.data.SchemaCatalog;
import io.wharf.engine.access.SessionAccess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Removes the schemas without USAGE from the search path of one execution. The first binding decides for each schema, so that a
 * concurrent grant or revocation cannot make a later one resolve a name to another table. Not thread-safe.
 */
final class SearchPathFilter {
    private final SessionAccess access;
    private final boolean alwaysConfirms;
    private final Map<String, Boolean> usageBySchema = new HashMap<>(2);

    /** {@code alwaysConfirms} is for statements that can succeed although a name does not resolve, such as DROP IF EXISTS. */
    SearchPathFilter(SessionAccess access, boolean alwaysConfirms) {
        this.access = access;
        this.alwaysConfirms = alwaysConfirms;
    }

    SessionAccess getAccess() {
        return access;
    }

    /** Calls {@code binder} with the usable part of {@code fullPath}, and again if it fails for an unseen grant. */
    <T> T bindWithPath(List<String> fullPath, SchemaCatalog catalog, Function<List<String>, T> binder) {
        List<String> usablePath = filterPath(fullPath, catalog, false);
        boolean isComplete = usablePath.equals(fullPath);
        // A name that resolves in a prefix of the path has the same meaning after any grant.
        if (isComplete
                || (!alwaysConfirms && fullPath.subList(0, usablePath.size()).equals(usablePath))) {
            try {
                return bindAndRecord(fullPath, usablePath, catalog, binder);
            } catch (WharfException e) {
                if (isComplete || usablePath.equals(filterPath(fullPath, catalog, true))) {
                    throw e;
                }
            }
        }
        return bindAndRecord(fullPath, filterPath(fullPath, catalog, true), catalog, binder);
    }

    private List<String> filterPath(List<String> fullPath, SchemaCatalog catalog, boolean confirmDenials) {
        List<String> undecidedNames = new ArrayList<>(fullPath.size());
        for (String name : fullPath) {
            if (catalog.getSchemaNames().contains(name) && !usageBySchema.containsKey(name)) {
                undecidedNames.add(name);
            }
        }
        List<String> deniedNames = undecidedNames.isEmpty()
                ? List.of()
                : access.listUnusableSchemas(undecidedNames, catalog, confirmDenials);
        if (deniedNames.isEmpty() && !usageBySchema.containsValue(false)) {
            return fullPath;
        }
        return fullPath.stream()
                .filter(name -> usageBySchema.getOrDefault(name, !deniedNames.contains(name)))
                .toList();
    }

    private <T> T bindAndRecord(
            List<String> fullPath, List<String> usablePath, SchemaCatalog catalog, Function<List<String>, T> binder) {
        T result = binder.apply(usablePath);
        for (String name : fullPath) {
            if (catalog.getSchemaNames().contains(name)) {
                usageBySchema.put(name, usablePath.contains(name));
            }
        }
        return result;
    }
}
