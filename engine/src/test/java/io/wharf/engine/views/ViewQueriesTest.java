package io.wharf.engine.views;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import org.junit.jupiter.api.Test;

class ViewQueriesTest {
    /** A new name in this list must depend on nothing but its arguments, the time zone and the user. */
    @Test
    void acceptsOnlyKnownStableFunctions() {
        assertThat(FunctionCatalog.listScalarFunctions().stream()
                        .filter(function -> function.volatility() == Volatility.STABLE)
                        .filter(ViewQueries::isRepeatable)
                        .map(ScalarFunction::name)
                        .distinct()
                        .sorted())
                .containsExactly(
                        "+",
                        "-",
                        "age",
                        "current_role",
                        "current_user",
                        "date_part",
                        "date_trunc",
                        "extract",
                        "make_timestamptz",
                        "to_char",
                        "to_timestamp",
                        "user");
    }
}
