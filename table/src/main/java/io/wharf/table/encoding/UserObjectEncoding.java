package io.wharf.table.encoding;

import com.google.common.collect.Lists;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.TypeDefinition;
import io.wharf.data.UserObject;
import io.wharf.table.proto.RelationRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The stored form of types and functions. */
final class UserObjectEncoding {
    private UserObjectEncoding() {}

    static void encodeObject(UserObject object, RelationRecord.Builder builder) {
        switch (object) {
            case TypeDefinition type ->
                builder.getTypeBuilder()
                        .addAllLabels(type.labels())
                        .addAllChecks(Lists.transform(type.checks(), DefinitionEncoding::encodeCheck));
            case FunctionDefinition function -> {
                builder.getFunctionBuilder()
                        .setName(function.functionName())
                        .addAllParameters(Lists.transform(function.parameters(), DefinitionEncoding::encodeColumn))
                        .addAllResults(Lists.transform(function.results(), DefinitionEncoding::encodeColumn))
                        .addAllAttributes(function.attributes().stream()
                                .map(FunctionDefinition.Attribute::name)
                                .sorted()
                                .toList())
                        .setBodySql(function.bodySql())
                        .addAllSearchPath(function.searchPath());
                Optional.ofNullable(function.resolution())
                        .ifPresent(resolution -> builder.getFunctionBuilder()
                                .setResolutionKind(resolution.kind().name())
                                .setResolvedSql(resolution.sql())
                                .addAllDependencies(Lists.transform(
                                        resolution.dependencies(), DefinitionEncoding::encodeDependency)));
            }
        }
    }

    static UserObject decodeObject(RelationRecord relation) {
        Map<Integer, String> comments = Map.copyOf(relation.getCommentsMap());
        if (relation.hasType()) {
            return new TypeDefinition(
                    relation.getId(),
                    relation.getSchemaName(),
                    relation.getName(),
                    List.copyOf(relation.getType().getLabelsList()),
                    relation.getColumnsCount() == 0 ? null : DefinitionEncoding.decodeColumn(relation.getColumns(0)),
                    relation.getType().getChecksList().stream()
                            .map(DefinitionEncoding::decodeCheck)
                            .toList(),
                    comments);
        }
        RelationRecord.SqlFunction function = relation.getFunction();
        return new FunctionDefinition(
                relation.getId(),
                relation.getSchemaName(),
                function.getName(),
                function.getParametersList().stream()
                        .map(DefinitionEncoding::decodeColumn)
                        .toList(),
                function.getResultsList().stream()
                        .map(DefinitionEncoding::decodeColumn)
                        .toList(),
                function.getAttributesList().stream()
                        .map(FunctionDefinition.Attribute::valueOf)
                        .collect(Collectors.toUnmodifiableSet()),
                function.getBodySql(),
                List.copyOf(function.getSearchPathList()),
                comments,
                function.getResolutionKind().isEmpty()
                        ? null
                        : new FunctionDefinition.Resolution(
                                FunctionDefinition.Resolution.Kind.valueOf(function.getResolutionKind()),
                                function.getResolvedSql(),
                                function.getDependenciesList().stream()
                                        .map(DefinitionEncoding::decodeDependency)
                                        .toList()));
    }
}
