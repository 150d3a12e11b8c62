package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.FunctionDefinition.Resolution;
import io.wharf.sql.parser.Keywords;
import io.wharf.sql.parser.LiteralReplacement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Renames {@code function}. If its body is written with RETURN or BEGIN ATOMIC, that includes the qualifiers of its parameters. */
record FunctionRenaming(BindEnvironment environment, FunctionDefinition function, String newName) {
    FunctionDefinition renameFunction() {
        FunctionDefinition renamed = function.withName(function.schemaName(), newName);
        Resolution resolution = function.resolution();
        if (FunctionBodies.lacksResolution(function)) {
            return editBody(function);
        } else if (resolution == null || resolution.kind() == Resolution.Kind.AT_CALL) {
            return renamed;
        }
        // The original text applies on a node of 13aa3cd3, and after the resolution is removed.
        return editBody(function.withResolution(null))
                .withResolution(editBody(function).resolution());
    }

    /** Returns {@code original} under the new name, with the same meaning of the text that its calls bind. */
    private FunctionDefinition editBody(FunctionDefinition original) {
        BindContext context = Binder.createContext(environment);
        Map<Integer, String> namesByOffset = context.recordQualifiedParameters();
        BoundQuery expected = tryBindBody(context, original);
        FunctionDefinition renamed = original.withName(original.schemaName(), newName);
        if (expected == null || namesByOffset.isEmpty()) {
            return renamed;
        }
        List<String> names =
                original.parameters().stream().map(ColumnDefinition::name).toList();
        // A FROM item or a column can hide the first two forms, and the last changes the name of an output.
        return Stream.<UnaryOperator<String>>of(
                        name -> Keywords.quoteIdentifier(newName) + "." + Keywords.quoteIdentifier(name),
                        Keywords::quoteIdentifier,
                        name -> "$" + (names.indexOf(name) + 1))
                .map(formatReference -> replaceReferences(renamed, namesByOffset, formatReference))
                .filter(edited -> {
                    BoundQuery actual = tryBindBody(Binder.createContext(environment), edited);
                    return actual != null
                            && actual.input().equals(expected.input())
                            && actual.outputs().equals(expected.outputs());
                })
                .findFirst()
                .orElseThrow(() -> WharfException.createUnsupported(
                        "renaming a function to \"%s\", which hides a parameter in its body,".formatted(newName)));
    }

    private static FunctionDefinition replaceReferences(
            FunctionDefinition renamed, Map<Integer, String> namesByOffset, UnaryOperator<String> formatReference) {
        Resolution resolution = renamed.resolution();
        String sql = LiteralReplacement.replaceLiterals(
                resolution == null ? renamed.bodySql() : resolution.sql(),
                _ -> null,
                offset -> Optional.ofNullable(namesByOffset.get(offset))
                        .map(formatReference)
                        .orElse(null));
        return resolution == null
                ? renamed.withBodySql(sql)
                : renamed.withResolution(new Resolution(resolution.kind(), sql, resolution.dependencies()));
    }

    private static @Nullable BoundQuery tryBindBody(BindContext context, FunctionDefinition definition) {
        context.markAsDefinitionOnly();
        try {
            return FunctionCalls.bindBody(context, definition, FunctionCalls.createPlaceholders(definition));
        } catch (WharfException error) {
            BindContext.requireDefinitionError(error);
            return null;
        }
    }
}
