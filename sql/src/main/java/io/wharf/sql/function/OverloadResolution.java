package io.wharf.sql.function;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;

/** The best-match procedure of the PostgreSQL manual's sections "Operators" and "Functions" under "Type Conversion". */
final class OverloadResolution {
    private OverloadResolution() {}

    /** Returns the best overloads for {@code types}: none if nothing matches, and several if the call is ambiguous. */
    static List<Overload> selectOverloads(List<Overload> overloads, List<SqlType> types, boolean isOperator) {
        List<Overload> candidates = overloads.stream()
                .filter(overload -> overload.acceptsTypes(types))
                .toList();
        List<SqlType> assumedTypes = assumeKnownType(types);
        if (isOperator) {
            for (Overload candidate : candidates) {
                if (countPositions(candidate, assumedTypes, ParameterType::matchesExactly) == types.size()) {
                    return List.of(candidate);
                }
            }
        }
        candidates = keepBest(candidates, types, ParameterType::matchesExactly);
        candidates = keepBest(
                candidates,
                types,
                (parameter, type) -> parameter.matchesExactly(type)
                        || (parameter.isPreferred() && parameter.getTypeCategory() == TypeCategory.of(type)));
        if (candidates.size() > 1) {
            candidates = narrowByUnknownCategories(candidates, types);
        }
        List<Overload> accepting = candidates.stream()
                .filter(overload -> overload.acceptsTypes(assumedTypes))
                .toList();
        return accepting.size() == 1 ? accepting : candidates;
    }

    /** If all known arguments have one type, returns {@code types} with the unknown ones replaced by it. */
    private static List<SqlType> assumeKnownType(List<SqlType> types) {
        List<SqlType> knownTypes =
                types.stream().filter(type -> type.kind() != TypeKind.UNKNOWN).toList();
        boolean isUniform = knownTypes.stream().map(SqlType::getOid).distinct().count() == 1;
        return isUniform ? Collections.nCopies(types.size(), knownTypes.getFirst()) : types;
    }

    private static List<Overload> keepBest(
            List<Overload> candidates, List<SqlType> types, BiPredicate<ParameterType, SqlType> criterion) {
        int bestCount = candidates.stream()
                .mapToInt(overload -> countPositions(overload, types, criterion))
                .max()
                .orElse(0);
        return candidates.stream()
                .filter(overload -> countPositions(overload, types, criterion) == bestCount)
                .toList();
    }

    private static int countPositions(
            Overload overload, List<SqlType> types, BiPredicate<ParameterType, SqlType> criterion) {
        int count = 0;
        for (int index = 0; index < types.size(); index++) {
            count += criterion.test(overload.getParameter(index), types.get(index)) ? 1 : 0;
        }
        return count;
    }

    /** Reads each unknown argument as a string if possible, or else as the one category that all candidates accept. */
    private static List<Overload> narrowByUnknownCategories(List<Overload> candidates, List<SqlType> types) {
        List<Overload> remaining = new ArrayList<>(candidates);
        for (int index = 0; index < types.size(); index++) {
            if (types.get(index).kind() != TypeKind.UNKNOWN) {
                continue;
            }
            int position = index;
            List<ParameterType> parameters = candidates.stream()
                    .map(overload -> overload.getParameter(position))
                    .toList();
            List<TypeCategory> categories = parameters.stream()
                    .map(ParameterType::getTypeCategory)
                    .distinct()
                    .toList();
            if (categories.size() > 1 && !categories.contains(TypeCategory.STRING)) {
                return candidates;
            }
            TypeCategory category = categories.size() > 1 ? TypeCategory.STRING : categories.getFirst();
            boolean hasPreferred =
                    parameters.stream().anyMatch(type -> type.getTypeCategory() == category && type.isPreferred());
            remaining.removeIf(overload -> overload.getParameter(position).getTypeCategory() != category
                    || (hasPreferred && !overload.getParameter(position).isPreferred()));
        }
        return remaining.isEmpty() ? candidates : remaining;
    }
}
