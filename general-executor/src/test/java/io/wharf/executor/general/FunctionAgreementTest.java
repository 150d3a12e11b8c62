package io.wharf.executor.general;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.Casts;
import io.wharf.data.SessionContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.FixedSession;
import io.wharf.sql.function.CastFunctions;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Checks that each DuckDB template gives the value, or the SQLSTATE, of the function's Java form. */
@Tag("slow")
class FunctionAgreementTest {
    private static final SessionContext SESSION = new FixedSession(ZoneOffset.UTC);
    private static final int MAX_FAILING_ROW_COUNT = 6;
    private static final List<SqlType> STATIC_NUMERICS =
            List.of(SqlType.createNumeric(4, 2), SqlType.createNumeric(17, 2), SqlType.createNumeric(30, 3));

    private static GeneralExecutor executor;

    @BeforeAll
    static void openExecutor(@TempDir Path directory) {
        executor = new GeneralExecutor(null, GeneralExecutorSettings.createDefault(directory, 2, 1 << 30));
    }

    @AfterAll
    static void closeExecutor() {
        executor.close();
    }

    @TestFactory
    Stream<DynamicTest> matchesCatalogFunctions() {
        Stream<ScalarFunction> functions = FunctionCatalog.listScalarFunctions().stream()
                .flatMap(function -> Lists.cartesianProduct(function.argumentTypes().stream()
                                .map(type -> type.kind() == TypeKind.NUMERIC ? STATIC_NUMERICS : List.of(type))
                                .toList())
                        .stream()
                        .map(types -> FunctionCatalog.resolveScalar(function.name(), types)));
        return createTests(
                functions.map(function -> new Expression.Call(function, createColumns(function.argumentTypes()))));
    }

    @TestFactory
    Stream<DynamicTest> matchesPolymorphicFunctions() {
        SqlType array = SqlType.createArray(SqlType.INTEGER);
        return createTests(Stream.of(
                createCall("array_subscript", array, SqlType.INTEGER),
                createCall("array_length", array, SqlType.INTEGER),
                createCall("cardinality", array),
                createCall("greatest", SqlType.DOUBLE, SqlType.DOUBLE),
                createCall("least", SqlType.TEXT, SqlType.TEXT),
                createCall("||", SqlType.TEXT, SqlType.BIGINT),
                createCall("concat", SqlType.UUID, SqlType.TEXT),
                createCall("~~", SqlType.of(TypeKind.CHAR, 3), SqlType.TEXT)));
    }

    @TestFactory
    Stream<DynamicTest> matchesCallsWithConstants() {
        List<Expression> calls = new ArrayList<>();
        for (String field : "second minute hour day week month quarter year dow isodow doy epoch".split(" ", -1)) {
            for (SqlType type : List.of(SqlType.DATE, SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ)) {
                calls.add(createCall("extract", field, type));
                calls.add(createCall("date_part", field, type));
            }
            calls.add(createCall("date_trunc", field, SqlType.TIMESTAMPTZ));
        }
        for (String pattern : List.of("a%", "%b%", "a_c", "%\\%", "^a.*c$", "\\w{2}", "[[:upper:]]", "a.b", "'{0}")) {
            Stream.of("~~", "~~*", "~", "!~*").forEach(symbol -> calls.add(createCall(symbol, SqlType.TEXT, pattern)));
        }
        STATIC_NUMERICS.forEach(
                type -> LongStream.of(0, 1, 5).forEach(scale -> calls.add(createCall("round", type, scale))));
        return createTests(calls.stream());
    }

    @TestFactory
    Stream<DynamicTest> matchesCasts() {
        List<SqlType> types = new ArrayList<>(STATIC_NUMERICS);
        Stream.of(TypeKind.values())
                .filter(kind -> kind != TypeKind.ARRAY && kind != TypeKind.UNKNOWN)
                .map(SqlType::of)
                .forEach(types::add);
        types.add(SqlType.of(TypeKind.VARCHAR, 3));
        return createTests(Lists.cartesianProduct(types, types).stream()
                .filter(pair ->
                        Casts.findCastContext(pair.getFirst(), pair.getLast()).isPresent())
                .filter(pair -> !(pair.getFirst().kind() == TypeKind.BIGINT
                        && pair.getLast().equals(SqlType.NUMERIC)))
                .map(pair -> new Expression.Call(
                        CastFunctions.createFunction(pair.getFirst(), pair.getLast(), CastContext.ASSIGNMENT),
                        createColumns(pair.subList(0, 1)))));
    }

    @Test
    void printsConstantsOfEveryType() {
        for (TypeKind kind : TypeKind.values()) {
            SqlType type = kind == TypeKind.ARRAY ? SqlType.createArray(SqlType.NUMERIC) : SqlType.of(kind);
            List<Object> values = SampleValues.listValues(type);
            List<Plan.Assignment> assignments = IntStream.range(0, values.size())
                    .mapToObj(index -> new Plan.Assignment(
                            new Symbol(index, type), new Expression.Constant(type, values.get(index))))
                    .toList();
            RowBatch result =
                    runPlan(new Plan.Project(new Plan.Values(List.of(), List.of(List.of())), assignments), null);
            assertThat(result.getRow(0)).as("%s", type).containsExactlyElementsOf(values);
        }
    }

    /** An argument is a column of the given type, or the given constant. */
    private static Expression createCall(String name, Object... arguments) {
        List<Expression> expressions = Stream.of(arguments)
                .<Expression>map(argument -> switch (argument) {
                    case SqlType type -> new Expression.Column(new Symbol(System.identityHashCode(new Object()), type));
                    case Long number -> new Expression.Constant(SqlType.INTEGER, number);
                    default -> new Expression.Constant(SqlType.TEXT, argument);
                })
                .toList();
        return FunctionCatalog.createCall(
                FunctionCatalog.resolveScalar(
                        name, expressions.stream().map(Expression::type).toList()),
                expressions);
    }

    private static List<Expression> createColumns(List<SqlType> types) {
        return IntStream.range(0, types.size())
                .<Expression>mapToObj(index -> new Expression.Column(new Symbol(index + 1, types.get(index))))
                .toList();
    }

    private static Stream<DynamicTest> createTests(Stream<? extends Expression> calls) {
        return calls.map(Expression.Call.class::cast)
                .filter(call ->
                        call.function().sqlTemplate() != null && call.function().volatility() != Volatility.VOLATILE)
                .map(call -> DynamicTest.dynamicTest(
                        call.function().name() + call.function().argumentTypes(), () -> compareForms(call)));
    }

    private static void compareForms(Expression.Call call) {
        List<List<Object>> rows = Lists.cartesianProduct(call.arguments().stream()
                        .map(argument -> (argument instanceof Expression.Constant constant
                                        ? List.of(constant.value())
                                        : SampleValues.listValues(argument.type()))
                                .stream().map(Optional::ofNullable).toList())
                        .toList())
                .stream()
                .map(row -> row.stream().map(value -> value.orElse(null)).toList())
                .toList();
        Map<Boolean, List<List<Object>>> rowsByFailure =
                rows.stream().collect(Collectors.partitioningBy(row -> evaluateInJava(call, row) instanceof SqlState));
        List<List<Object>> failingRows = new ArrayList<>(rowsByFailure.get(true));
        Collections.shuffle(failingRows, new Random(1));
        assertAgreement(call, rowsByFailure.get(false));
        failingRows.stream().limit(MAX_FAILING_ROW_COUNT).forEach(row -> assertAgreement(call, List.of(row)));
    }

    private static void assertAgreement(Expression.Call call, List<List<Object>> rows) {
        List<Symbol> columns = call.arguments().stream()
                .map(argument ->
                        argument instanceof Expression.Column column ? column.symbol() : new Symbol(0, argument.type()))
                .toList();
        Plan plan = new Plan.Project(
                new Plan.InputRelation("rows", columns),
                List.of(new Plan.Assignment(new Symbol(0, call.type()), call)));
        IntFunction<Object> actual;
        try {
            actual = runPlan(plan, RowBatch.of(call.function().argumentTypes(), rows))
                    .getColumn(0)::getValue;
        } catch (WharfException failure) {
            actual = _ -> rows.size() == 1 ? failure.getSqlState() : failure;
        }
        for (int index = 0; index < rows.size(); index++) {
            assertThat(actual.apply(index))
                    .as("%s%s of %s", call.function().name(), call.function().argumentTypes(), rows.get(index))
                    .isEqualTo(evaluateInJava(call, rows.get(index)));
        }
    }

    private static Object evaluateInJava(Expression.Call call, List<Object> row) {
        try {
            return call.function().applyFunction(row.toArray(), SESSION);
        } catch (WharfException failure) {
            return failure.getSqlState();
        }
    }

    private static RowBatch runPlan(Plan plan, RowBatch input) {
        ExecutionContext context =
                new ExecutionContext(null, List.of(), _ -> List.of(input), SESSION, new Cancellation());
        return RowBatch.concatenate(
                plan.getOutputTypes(),
                executor.prepareQuery(plan).execute(context).readAllBatches());
    }
}
