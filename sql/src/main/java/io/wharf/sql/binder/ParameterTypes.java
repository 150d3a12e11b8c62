package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.plan.Expression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The types of a statement's parameters. An undeclared one takes the type that its first use requires. */
final class ParameterTypes {
    private static final int MAX_PARAMETER_COUNT = 65_535;

    private final List<SqlType> types;
    private boolean usedWithoutType;

    ParameterTypes(List<SqlType> declaredTypes) {
        this.types = new ArrayList<>(declaredTypes);
    }

    Expression.Parameter referenceParameter(int number) {
        if (number < 1 || number > MAX_PARAMETER_COUNT) {
            throw new WharfException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
        }
        while (types.size() < number) {
            types.add(SqlType.UNKNOWN);
        }
        return new Expression.Parameter(types.get(number - 1), number - 1);
    }

    Expression.Parameter inferType(int index, SqlType type) {
        SqlType previous = types.set(index, type);
        if (previous.kind() != TypeKind.UNKNOWN && !previous.equals(type)) {
            throw new WharfException(
                            SqlState.AMBIGUOUS_PARAMETER, "inconsistent types deduced for parameter $" + (index + 1))
                    .withDetail(previous + " versus " + type);
        }
        return new Expression.Parameter(type, index);
    }

    /** Records a use, such as {@code $1 IS NULL}, that implies no type. The statement must be bound again. */
    void markUsedWithoutType() {
        usedWithoutType = true;
    }

    boolean isUsedWithoutType() {
        return usedWithoutType;
    }

    List<SqlType> getResolvedTypes() {
        for (int index = 0; index < types.size(); index++) {
            if (types.get(index).kind() == TypeKind.UNKNOWN) {
                throw new WharfException(
                        SqlState.INDETERMINATE_DATATYPE, "could not determine data type of parameter $" + (index + 1));
            }
        }
        return Collections.unmodifiableList(types);
    }
}
