package io.wharf.executor.distributed;

import com.google.common.graph.Traverser;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;

/** Hashes the declarations of a tree of records, on which {@link PlanEncoding} depends. */
final class RecordFingerprint {
    private RecordFingerprint() {}

    static int computeFingerprint(Type root) {
        Hasher hasher = Hashing.crc32c().newHasher();
        for (Type type : Traverser.forGraph(RecordFingerprint::listMemberTypes).depthFirstPreOrder(root)) {
            hasher.putUnencodedChars(type.getTypeName() + listMemberTypes(type));
            if (type instanceof Class<?> declared) {
                hasher.putUnencodedChars(
                        Arrays.toString(declared.getRecordComponents()) + Arrays.toString(declared.getEnumConstants()));
            }
        }
        return hasher.hash().asInt();
    }

    private static List<Type> listMemberTypes(Type type) {
        return switch (type) {
            case ParameterizedType generic -> List.of(generic.getActualTypeArguments());
            case Class<?> declared
            when declared.isRecord() ->
                Arrays.stream(declared.getRecordComponents())
                        .map(RecordComponent::getGenericType)
                        .toList();
            case Class<?> declared when declared.isSealed() -> List.<Type>of(declared.getPermittedSubclasses());
            default -> List.of();
        };
    }
}
