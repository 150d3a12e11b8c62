package io.wharf.sql.function;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The overloads of one namespace of functions. It is filled once, when {@link FunctionCatalog} is initialized. */
final class Registry {
    private static final Pattern SIGNATURE =
            Pattern.compile("(.+?)\\((.*?)(\\.\\.\\.)?\\) -> (\\S+)(?: for T in (.+))?");
    private static final Splitter LIST_SPLITTER = Splitter.on(", ").omitEmptyStrings();

    private final Map<String, List<Overload>> overloadsByName = new HashMap<>();

    /**
     * Declares overloads that share one definition. A signature has the form {@code "ceil, ceiling(T) -> T for T in
     * int4, int8"}; the aliases and the last clause are optional. A parameter that ends in {@code ?} may be omitted
     * together with the later ones, and a last one that ends in {@code ...} may repeat.
     */
    Definition define(String... signatures) {
        Definition definition = Definition.createDefinition(String.join("; ", signatures));
        for (String signature : signatures) {
            Matcher matcher = SIGNATURE.matcher(signature);
            if (!matcher.matches()) {
                throw new IllegalArgumentException("malformed signature " + signature);
            }
            for (String typeName : LIST_SPLITTER.split(Objects.requireNonNullElse(matcher.group(5), "T"))) {
                List<String> parameters =
                        LIST_SPLITTER.splitToList(matcher.group(2).replace("T", typeName));
                ParameterType result = ParameterType.parseType(matcher.group(4).replace("T", typeName));
                for (String name : LIST_SPLITTER.split(matcher.group(1))) {
                    addOverloads(name, parameters, matcher.group(3) != null, result, definition);
                }
            }
        }
        return definition;
    }

    List<Overload> getOverloads(String name) {
        return overloadsByName.getOrDefault(name, List.of());
    }

    List<Overload> listOverloads() {
        return overloadsByName.values().stream().flatMap(List::stream).toList();
    }

    private void addOverloads(
            String name, List<String> parameters, boolean variadic, ParameterType result, Definition definition) {
        List<Overload> overloads = overloadsByName.computeIfAbsent(name, _ -> new ArrayList<>());
        List<ParameterType> types = new ArrayList<>();
        for (String parameter : parameters) {
            if (parameter.endsWith("?")) {
                overloads.add(new Overload(name, List.copyOf(types), false, result, definition));
            }
            types.add(ParameterType.parseType(parameter.replace("?", "")));
        }
        overloads.add(new Overload(name, List.copyOf(types), variadic, result, definition));
    }
}
