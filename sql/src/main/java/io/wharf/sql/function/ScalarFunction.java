package io.wharf.sql.function;

import io.wharf.common.AllocationBudget;
import io.wharf.data.SessionContext;
import io.wharf.data.SqlType;
import io.wharf.data.ValueSizes;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One overload of a function or operator, resolved for concrete argument types. Two instances are equal if their name
 * and types are. At least one of {@code sqlTemplate} and {@code implementation} is present.
 *
 * @param name the PostgreSQL function name or operator symbol, such as {@code lower} or {@code +}
 * @param strict whether a NULL argument yields NULL without a call of {@code implementation}
 * @param sqlTemplate DuckDB SQL with {@code {0}}, {@code {1}} for the arguments, {@code {*}} for all of them and {@code
 *     {java}} for a call of {@code implementation}; its value is cast to {@code resultType}. The template of a STABLE
 *     function assumes the session time zone UTC. If null, DuckDB calls {@code implementation}
 * @param implementation the Java form; if null, only DuckDB can evaluate the function
 */
public record ScalarFunction(
        String name,
        List<SqlType> argumentTypes,
        SqlType resultType,
        Volatility volatility,
        boolean strict,
        @Nullable String sqlTemplate,
        @Nullable ScalarImplementation implementation,
        FailureRule failureRule) {
    /** Creates a function that {@linkplain FailureRule#FALLIBLE can fail}. */
    public ScalarFunction(
            String name,
            List<SqlType> argumentTypes,
            SqlType resultType,
            Volatility volatility,
            boolean strict,
            @Nullable String sqlTemplate,
            @Nullable ScalarImplementation implementation) {
        this(name, argumentTypes, resultType, volatility, strict, sqlTemplate, implementation, FailureRule.FALLIBLE);
    }

    /** Calls {@code implementation}, which must be present, unless the function is strict and an argument is NULL. */
    public @Nullable Object applyFunction(@Nullable Object[] arguments, SessionContext session) {
        for (int index = 0; strict && index < arguments.length; index++) {
            if (arguments[index] == null) {
                return null;
            }
        }
        return Objects.requireNonNull(implementation).apply(arguments, session);
    }

    /** As {@link #applyFunction}, for a result that the caller retains outside a vector. */
    public @Nullable Object computeConstant(@Nullable Object[] arguments, SessionContext session) {
        Object result = applyFunction(arguments, session);
        AllocationBudget.chargeBytes(ValueSizes.estimateSizeBytes(result), 1);
        return result;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ScalarFunction function
                && name.equals(function.name)
                && argumentTypes.equals(function.argumentTypes)
                && resultType.equals(function.resultType);
    }

    @Override
    public int hashCode() {
        return 31 * name.hashCode() + argumentTypes.hashCode();
    }
}
