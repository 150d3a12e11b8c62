package io.wharf.sql.function;

import com.google.common.base.Strings;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.plan.Expression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The built-in functions and operators. The resolve methods follow PostgreSQL's overload resolution, accept arguments of
 * type UNKNOWN, and throw 42883 or 42725. The caller casts each argument to the resolved argument type.
 */
public final class FunctionCatalog {
    /** Ends the name of a function's variant for arrays whose first subscript is 0. */
    public static final String ZERO_BASED_SUFFIX = "_from_zero";

    /** The number of values that {@code wharf_series_block} returns, except at the end of the series. */
    public static final int SERIES_BLOCK_LENGTH = 256;

    /** Raises error 23514. SQL text cannot call it; see {@link #createViolation}. */
    public static final ScalarFunction CHECK_VIOLATION =
            defineConstraintViolation("check violation", SqlState.CHECK_VIOLATION);

    /** Raises error 42501 with its argument as the message. It is not immutable, so that a policy that is always false fails only for a row. */
    public static final ScalarFunction POLICY_VIOLATION =
            defineViolation("policy violation", SqlState.INSUFFICIENT_PRIVILEGE, Volatility.STABLE);

    /** As {@link #CHECK_VIOLATION}, for error 23502. */
    public static final ScalarFunction NULL_VIOLATION =
            defineConstraintViolation("null violation", SqlState.NOT_NULL_VIOLATION);

    private static final Registry SCALARS = new Registry();
    private static final Registry AGGREGATES = new Registry();
    private static final Registry WINDOW_FUNCTIONS = new Registry();
    private static final Registry SET_COLUMNS = new Registry();
    private static final Set<String> ORDERED_SET_AGGREGATES = Set.of("percentile_cont", "percentile_disc", "mode");

    static {
        ArithmeticOperators.defineAll(SCALARS);
        TypeNameFunctions.defineAll(SCALARS);
        EnumFunctions.defineAll(SCALARS);
        NetworkFunctions.defineAll(SCALARS);
        RangeFunctions.defineAll(SCALARS);
        PrivilegeFunctions.defineAll(SCALARS);
        RowFunctions.defineAll(SCALARS);
        JsonPathFunctions.defineAll(SCALARS, SET_COLUMNS);
        MathFunctions.defineAll(SCALARS);
        NumberFormatting.defineAll(SCALARS);
        StringFunctions.defineAll(SCALARS);
        QuotingFunctions.defineAll(SCALARS);
        AsciiFunctions.defineAll(SCALARS);
        LikeFunctions.defineAll(SCALARS);
        BinaryFunctions.defineAll(SCALARS);
        DateTimeOperators.defineAll(SCALARS);
        DateTimeFunctions.defineAll(SCALARS);
        JsonbFunctions.defineAll(SCALARS);
        SystemFunctions.defineAll(SCALARS);
        RegexFunctions.defineAll(SCALARS, SET_COLUMNS);
        ArrayFunctions.defineAll(SCALARS, SET_COLUMNS);
        JsonFunctions.defineAll(SCALARS, AGGREGATES, SET_COLUMNS);
        AggregateFunctions.defineAll(AGGREGATES);
        StatisticalAggregates.defineAll(AGGREGATES);
        SketchAggregates.defineAll(SCALARS, AGGREGATES);
        WindowFunctions.defineAll(WINDOW_FUNCTIONS);
        SetFunctions.defineAll(SET_COLUMNS);
    }

    private FunctionCatalog() {}

    /** Returns {@code value} in a form that compares as equal to all equal values of {@code type}, such as the jsonb 1 and 1.0. */
    public static Object toEqualityKey(Object value, SqlType type) {
        return type.kind() == TypeKind.JSONB ? JsonbFunctions.stripTrailingZeros((String) value) : value;
    }

    public static boolean isAggregate(String name) {
        return !AGGREGATES.getOverloads(name).isEmpty();
    }

    /** Returns whether {@code name} is an aggregate that requires WITHIN GROUP. */
    public static boolean isOrderedSetAggregate(String name) {
        return ORDERED_SET_AGGREGATES.contains(name);
    }

    /** Returns whether {@code name} is a function that requires OVER. */
    public static boolean isWindowFunction(String name) {
        return !WINDOW_FUNCTIONS.getOverloads(name).isEmpty();
    }

    public static boolean isTableFunction(String name) {
        return !SET_COLUMNS
                .getOverloads(SetFunctions.listColumnFunctions(name).getFirst())
                .isEmpty();
    }

    public static ScalarFunction resolveScalar(String name, List<SqlType> argumentTypes) {
        return bindOverload(SCALARS.getOverloads(name), name, argumentTypes, false)
                .createFunction(Map.of());
    }

    /** Returns whether {@link #resolveScalar} selects a function with {@code VARIADIC "any"}, which no argument matches exactly. */
    public static boolean isVariadicOverAnyType(String name, List<SqlType> argumentTypes) {
        Overload overload = bindOverload(SCALARS.getOverloads(name), name, argumentTypes, false)
                .overload();
        return overload.variadic() && overload.parameters().getLast().category() == ParameterType.Category.ANY;
    }

    /** Resolves a binary operator, or a prefix operator if there is one argument. */
    public static ScalarFunction resolveOperator(String symbol, List<SqlType> argumentTypes) {
        return bindOverload(SCALARS.getOverloads(symbol), symbol, argumentTypes, true)
                .createFunction(Map.of());
    }

    /**
     * Returns the call of {@code function} on {@code arguments}, which have its argument types. Constant arguments may
     * give the call a tighter result type and a faster template, as in {@code round(x, 2)}.
     */
    public static Expression.Call createCall(ScalarFunction function, List<Expression> arguments) {
        Map<Integer, Object> constants = new HashMap<>();
        for (int index = 0; index < arguments.size(); index++) {
            if (arguments.get(index) instanceof Expression.Constant constant && constant.value() != null) {
                constants.put(index, constant.value());
            }
        }
        List<Overload> overloads = SCALARS.getOverloads(function.name());
        if (constants.isEmpty() || overloads.isEmpty()) {
            return new Expression.Call(function, arguments);
        }
        Overload.Binding binding = bindOverload(overloads, function.name(), function.argumentTypes(), false);
        return new Expression.Call(binding.createFunction(constants), arguments);
    }

    /** Resolves an aggregate or a window function. */
    public static AggregateFunction resolveAggregate(String name, List<SqlType> argumentTypes) {
        Overload.Binding binding = bindAggregate(name, argumentTypes);
        return new AggregateFunction(name, binding.argumentTypes(), binding.deriveResultType(Map.of()));
    }

    public static AggregateForm getAggregateForm(AggregateFunction function) {
        Definition definition = bindAggregate(function.name(), function.argumentTypes())
                .overload()
                .definition();
        List<AggregateForm.Part> parts = definition.createParts(new CallSite(function.argumentTypes(), Map.of()));
        CallSite finisherSite =
                new CallSite(parts.stream().map(AggregateForm.Part::type).toList(), Map.of());
        String finisherName = "finish " + function.name() + function.argumentTypes();
        return new AggregateForm(parts, definition.createFunction(finisherName, finisherSite, function.resultType()));
    }

    /** Returns the form of {@code function} whose parts each accept DISTINCT. */
    public static AggregateForm getDistinctAggregateForm(AggregateFunction function) {
        String name = function.name() + AggregateFunctions.DISTINCT_SUFFIX;
        SqlType type = function.argumentTypes().getFirst();
        boolean collectsValues = switch (function.name()) {
            case "sum", "avg" -> NumericTypes.isUnconstrained(type) || type.kind() == TypeKind.INTERVAL;
            default -> isAggregate(name) && function.resultType().kind() == TypeKind.NUMERIC;
        };
        return getAggregateForm(
                collectsValues
                        ? new AggregateFunction(name, function.argumentTypes(), function.resultType())
                        : function);
    }

    public static SetFunction resolveTableFunction(String name, List<SqlType> argumentTypes) {
        List<SetFunction.Column> columns = new ArrayList<>();
        for (String columnFunction : SetFunctions.listColumnFunctions(name)) {
            ScalarFunction values = bindOverload(SET_COLUMNS.getOverloads(columnFunction), name, argumentTypes, false)
                    .createFunction(Map.of());
            String columnName = columnFunction.substring(columnFunction.indexOf('.') + 1);
            columns.add(new SetFunction.Column(
                    columnName, Objects.requireNonNull(values.resultType().elementType()), values));
        }
        return new SetFunction(name, columns.getFirst().values().argumentTypes(), List.copyOf(columns));
    }

    /** Returns the functions that users can call by name, sorted by signature. */
    static List<Procedures.Procedure> listProcedures() {
        return Stream.of(
                        describeOverloads(SCALARS, "f"),
                        SET_COLUMNS.listOverloads().stream()
                                .map(Procedures::describeSetColumn)
                                .distinct()
                                .toList(),
                        describeOverloads(AGGREGATES, "a"),
                        describeOverloads(WINDOW_FUNCTIONS, "w"))
                .flatMap(List::stream)
                .filter(procedure -> procedure.name().matches("(?!wharf_|reg[a-z]+out$)[a-z]\\w*")
                        && !procedure.name().endsWith(ZERO_BASED_SUFFIX))
                .sorted(Comparator.comparing(procedure -> procedure.name() + procedure.parameterTypeOids()))
                .toList();
    }

    private static List<Procedures.Procedure> describeOverloads(Registry registry, String kind) {
        return registry.listOverloads().stream()
                .map(overload -> Procedures.describeOverload(overload, kind))
                .toList();
    }

    /** Returns every scalar function and operator whose parameter types are all concrete, sorted by signature. */
    public static List<ScalarFunction> listScalarFunctions() {
        return SCALARS.listOverloads().stream()
                .filter(overload ->
                        overload.parameters().stream().allMatch(parameter -> parameter.concreteType() != null))
                .map(overload -> overload.bindTypes(
                                Collections.nCopies(overload.parameters().size(), SqlType.UNKNOWN))
                        .createFunction(Map.of()))
                .sorted(Comparator.comparing(function -> function.name() + function.argumentTypes()))
                .toList();
    }

    private static Overload.Binding bindAggregate(String name, List<SqlType> argumentTypes) {
        Registry registry = isWindowFunction(name) ? WINDOW_FUNCTIONS : AGGREGATES;
        return bindOverload(registry.getOverloads(name), name, argumentTypes, false);
    }

    private static Overload.Binding bindOverload(
            List<Overload> overloads, String name, List<SqlType> types, boolean isOperator) {
        List<Overload> candidates = OverloadResolution.selectOverloads(overloads, types, isOperator);
        if (candidates.size() == 1) {
            return candidates.getFirst().bindTypes(types);
        }
        List<String> typeNames =
                types.stream().map(FunctionCatalog::formatTypeName).toList();
        String problem = candidates.isEmpty() ? "does not exist" : "is not unique";
        String message = isOperator
                ? "operator " + problem + ": " + (types.size() > 1 ? typeNames.getFirst() + " " : "") + name + " "
                        + typeNames.getLast()
                : "function " + name.replace(SketchAggregates.INTERNAL_PREFIX, "") + "(" + String.join(", ", typeNames)
                        + ") " + problem;
        throw new WharfException(
                        candidates.isEmpty() ? SqlState.UNDEFINED_FUNCTION : SqlState.AMBIGUOUS_FUNCTION, message)
                .withHint("You might need to add explicit type casts.");
    }

    private static String formatTypeName(SqlType type) {
        return type.elementType() == null ? type.kind().getDisplayName() : formatTypeName(type.elementType()) + "[]";
    }

    /** Returns the call of {@link #CHECK_VIOLATION} or {@link #NULL_VIOLATION} that raises {@code message} with the fields of {@code subject}. */
    public static Expression createViolation(ScalarFunction violation, String message, WharfException.Subject subject) {
        return new Expression.Call(
                violation,
                Stream.of(
                                message,
                                subject.schemaName(),
                                subject.tableName(),
                                subject.constraintName(),
                                subject.domainName())
                        .<Expression>map(text -> new Expression.Constant(SqlType.TEXT, Strings.nullToEmpty(text)))
                        .toList());
    }

    private static ScalarFunction defineConstraintViolation(String name, SqlState sqlState) {
        return new ScalarFunction(
                name,
                Collections.nCopies(5, SqlType.TEXT),
                SqlType.BOOLEAN,
                Volatility.IMMUTABLE,
                true,
                null,
                (arguments, _) -> {
                    throw new WharfException(sqlState, String.valueOf(arguments[0]))
                            .withSubject(new WharfException.Subject(
                                    String.valueOf(arguments[1]),
                                    String.valueOf(arguments[2]),
                                    null,
                                    Strings.emptyToNull((String) arguments[3]),
                                    Strings.emptyToNull((String) arguments[4])));
                });
    }

    private static ScalarFunction defineViolation(String name, SqlState sqlState, Volatility volatility) {
        return new ScalarFunction(
                name, List.of(SqlType.TEXT), SqlType.BOOLEAN, volatility, true, null, (arguments, _) -> {
                    throw new WharfException(sqlState, String.valueOf(arguments[0]));
                });
    }
}
