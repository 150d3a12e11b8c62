package io.wharf.executor.local.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What EXPLAIN prints about the projections of the tables that one run reads. */
public final class ProjectionNotes {
    private final Map<String, Set<String>> sourcesByName = new TreeMap<>();
    private final Map<String, String> refusalsByName = new TreeMap<>();
    private String fallbackReason = "its columns were evicted";

    void setFallbackReason(String reason) {
        fallbackReason = reason;
    }

    void addUse(String name, String source) {
        sourcesByName.computeIfAbsent(name, _ -> new TreeSet<>()).add(source);
    }

    void addRefusal(String name, String reason) {
        refusalsByName.putIfAbsent(name, reason);
    }

    /** Returns the lines for a run that has finished. */
    public List<String> describeRun() {
        List<String> lines = new ArrayList<>();
        sourcesByName.forEach((name, sources) -> lines.add("Projection " + name + ": " + String.join("; ", sources)));
        lines.addAll(describeRefusals());
        return lines;
    }

    /** Returns the lines for a run that the general executor takes over. */
    public List<String> describeFallback() {
        List<String> lines = new ArrayList<>(describeRefusals());
        sourcesByName
                .keySet()
                .forEach(
                        name -> lines.add(formatRefusal(name, "another part of the query needs the general executor")));
        lines.add("The local executor is not used: " + fallbackReason);
        return lines;
    }

    private List<String> describeRefusals() {
        return refusalsByName.entrySet().stream()
                .filter(refusal -> !sourcesByName.containsKey(refusal.getKey()))
                .map(refusal -> formatRefusal(refusal.getKey(), refusal.getValue()))
                .toList();
    }

    private static String formatRefusal(String name, String reason) {
        return "Projection " + name + " is not used: " + reason;
    }
}
