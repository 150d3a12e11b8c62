package io.wharf.table.encoding;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.TypeDefinition;
import io.wharf.data.UserObject;
import io.wharf.table.proto.RelationRecord;
import java.util.Base64;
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
                        .ifPresent(resolution -> encodeResolution(resolution, builder.getFunctionBuilder()));
            }
        }
    }

    /**
     * 13aa3cd3 drops the fields of a resolution from its checkpoints and its renames. So a copy takes the place of the first result's
     * missing value, which that release never reads, and keeps until the function is replaced.
     */
    private static void encodeResolution(
            FunctionDefinition.Resolution resolution, RelationRecord.SqlFunction.Builder function) {
        RelationRecord.SqlFunction fields = RelationRecord.SqlFunction.newBuilder()
                .setResolutionKind(resolution.kind().name())
                .setResolvedSql(resolution.sql())
                .addAllDependencies(Lists.transform(resolution.dependencies(), DefinitionEncoding::encodeDependency))
                .build();
        function.mergeFrom(fields)
                .getResultsBuilder(0)
                .setMissingValueText(Base64.getEncoder().encodeToString(fields.toByteArray()));
    }

    /** Returns {@code stored} without the copy of its resolution, which replaces the original if that is absent. */
    private static RelationRecord.SqlFunction restoreResolution(RelationRecord.SqlFunction stored) {
        RelationRecord.SqlFunction.Builder function = stored.toBuilder();
        function.getResultsBuilder(0).clearMissingValueText();
        if (stored.getResolutionKind().isEmpty()) {
            try {
                function.mergeFrom(
                        Base64.getDecoder().decode(stored.getResults(0).getMissingValueText()));
            } catch (InvalidProtocolBufferException | IllegalArgumentException error) {
                throw new WharfException(
                        SqlState.DATA_CORRUPTED,
                        "function \"%s\" has a malformed resolution".formatted(stored.getName()),
                        error);
            }
        }
        return function.build();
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
        RelationRecord.SqlFunction function = restoreResolution(relation.getFunction());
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
