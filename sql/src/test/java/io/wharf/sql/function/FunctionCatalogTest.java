package io.wharf.sql.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class FunctionCatalogTest {
    private static final SqlType PRICE = SqlType.createNumeric(15, 2);

    @Test
    void prefersExactMatchThenPreferredType() {
        assertThat(resolveTypes("+", SqlType.SMALLINT, SqlType.BIGINT)).containsExactly(SqlType.BIGINT, SqlType.BIGINT);
        assertThat(resolveTypes("+", SqlType.REAL, SqlType.INTEGER)).containsExactly(SqlType.REAL, SqlType.DOUBLE);
        assertThat(resolveTypes("round", SqlType.INTEGER)).containsExactly(SqlType.DOUBLE);
    }

    @Test
    void infersUnknownArguments() {
        assertThat(resolveTypes("-", SqlType.DATE, SqlType.UNKNOWN)).containsExactly(SqlType.DATE, SqlType.DATE);
        assertThat(resolveTypes("+", SqlType.TIMESTAMP, SqlType.UNKNOWN))
                .containsExactly(SqlType.TIMESTAMP, SqlType.INTERVAL);
        assertThat(resolveTypes("||", SqlType.UNKNOWN, SqlType.UNKNOWN)).containsExactly(SqlType.TEXT, SqlType.TEXT);
    }

    @Test
    void reportsMissingAndAmbiguousOverloads() {
        assertThatThrownBy(() -> resolveTypes("+", SqlType.TEXT, PRICE))
                .hasMessage("operator does not exist: text + numeric");
        assertThatThrownBy(() -> resolveTypes("+", SqlType.DATE, SqlType.UNKNOWN))
                .hasMessage("operator is not unique: date + unknown");
        assertThatThrownBy(() -> resolveTypes("lower", SqlType.INTEGER))
                .hasMessage("function lower(integer) does not exist");
    }

    @Test
    void derivesStaticScalesAndCapsPrecision() {
        SqlType product =
                FunctionCatalog.resolveOperator("*", List.of(PRICE, PRICE)).resultType();
        assertThat(product).isEqualTo(SqlType.createNumeric(30, 4));
        assertThat(FunctionCatalog.resolveOperator("*", List.of(product, PRICE)).resultType())
                .isEqualTo(SqlType.createNumeric(38, 6));
        assertThat(FunctionCatalog.resolveOperator("/", List.of(PRICE, SqlType.INTEGER))
                        .resultType())
                .isEqualTo(SqlType.NUMERIC);
        assertThat(FunctionCatalog.resolveAggregate("sum", List.of(SqlType.BIGINT))
                        .resultType())
                .isEqualTo(SqlType.createNumeric(38, 0));
    }

    @Test
    void keepsOnlyModifiersThatChangeNoValue() {
        assertThat(TypeResolution.findCommonType(List.of(PRICE, SqlType.createNumeric(4, 2))))
                .contains(PRICE);
        assertThat(TypeResolution.findCommonType(List.of(PRICE, SqlType.INTEGER)))
                .contains(SqlType.NUMERIC);
        assertThat(TypeResolution.findCommonType(List.of(SqlType.of(TypeKind.VARCHAR, 2), SqlType.UNKNOWN)))
                .contains(SqlType.of(TypeKind.VARCHAR));
        assertThat(TypeResolution.findCommonType(List.of(SqlType.TEXT, SqlType.INTEGER)))
                .isEmpty();
    }

    private static List<SqlType> resolveTypes(String name, SqlType... types) {
        ScalarFunction function = Character.isLetter(name.charAt(0))
                ? FunctionCatalog.resolveScalar(name, List.of(types))
                : FunctionCatalog.resolveOperator(name, List.of(types));
        return function.argumentTypes();
    }
}
