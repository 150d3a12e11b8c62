package io.wharf.executor.distributed;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.table.encoding.RowBatchEncoding;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a plan for another node of the same release. A plan is a tree of records, and the encoding follows their
 * declared component types, so the input can name no other class. Functions travel by name and are resolved again.
 */
final class PlanEncoding {
    private PlanEncoding() {}

    /** Throws a {@link WharfException} if the plan calls a function that its name and argument types do not identify. */
    static ByteString encodePlan(Plan plan) {
        return encodeValue(Plan.class, plan);
    }

    static <T> ByteString encodeValue(Class<T> type, T value) {
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        try {
            writeValue(output, type, value);
            output.flush();
        } catch (IOException | ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot encode the plan", exception);
        }
        return bytes.toByteString();
    }

    static boolean canEncode(Plan plan) {
        try {
            return !encodePlan(plan).isEmpty();
        } catch (WharfException unsupportedFunction) {
            return false;
        }
    }

    static Plan decodePlan(ByteString bytes) {
        return decodeValue(Plan.class, bytes);
    }

    static <T> T decodeValue(Class<T> type, ByteString bytes) {
        try {
            return readRequired(bytes.newCodedInput(), type);
        } catch (IOException | ReflectiveOperationException exception) {
            throw new IllegalArgumentException("cannot decode a plan of " + bytes.size() + " bytes", exception);
        }
    }

    private static void writeValue(CodedOutputStream output, Type type, @Nullable Object value)
            throws IOException, ReflectiveOperationException {
        output.writeBoolNoTag(value != null);
        if (value instanceof Record && type instanceof Class<?> declaredClass && declaredClass.isSealed()) {
            output.writeStringNoTag(value.getClass().getSimpleName());
        }
        switch (value) {
            case null -> {}
            case Boolean flag -> output.writeBoolNoTag(flag);
            case Number number -> output.writeSInt64NoTag(number.longValue());
            case Character character -> output.writeSInt64NoTag(character);
            case String text -> output.writeStringNoTag(text);
            case Enum<?> constant -> output.writeStringNoTag(constant.name());
            case Collection<?> elements -> {
                output.writeInt32NoTag(elements.size());
                for (Object element : elements) {
                    writeValue(output, ((ParameterizedType) type).getActualTypeArguments()[0], element);
                }
            }
            case Map<?, ?> entries -> {
                Type[] entryTypes = ((ParameterizedType) type).getActualTypeArguments();
                output.writeInt32NoTag(entries.size());
                for (Map.Entry<?, ?> entry : entries.entrySet()) {
                    writeValue(output, entryTypes[0], entry.getKey());
                    writeValue(output, entryTypes[1], entry.getValue());
                }
            }
            case Expression.Constant constant -> {
                writeValue(output, SqlType.class, constant.type());
                output.writeBytesNoTag(RowBatchEncoding.encodeRows(
                        RowBatch.of(List.of(constant.type()), List.of(Collections.singletonList(constant.value())))));
            }
            case Expression.Call call -> writeCall(output, call);
            default -> {
                for (RecordComponent component : value.getClass().getRecordComponents()) {
                    writeValue(
                            output,
                            component.getGenericType(),
                            component.getAccessor().invoke(value));
                }
            }
        }
    }

    private static void writeCall(CodedOutputStream output, Expression.Call call)
            throws IOException, ReflectiveOperationException {
        ScalarFunction function = call.function();
        ScalarFunction resolved = resolveFunction(function.name(), function.argumentTypes());
        boolean isRefined = !isSameFunction(function, resolved);
        if (isRefined
                && !isSameFunction(
                        function,
                        FunctionCatalog.createCall(resolved, call.arguments()).function())) {
            throw WharfException.createUnsupported("sending this call of " + function.name() + " to another node");
        }
        output.writeStringNoTag(function.name());
        output.writeBoolNoTag(isRefined);
        output.writeInt32NoTag(call.arguments().size());
        for (int index = 0; index < call.arguments().size(); index++) {
            writeValue(output, SqlType.class, function.argumentTypes().get(index));
            writeValue(output, Expression.class, call.arguments().get(index));
        }
    }

    private static ScalarFunction resolveFunction(String name, List<SqlType> argumentTypes) {
        return Stream.of(
                        FunctionCatalog.CHECK_VIOLATION,
                        FunctionCatalog.NULL_VIOLATION,
                        FunctionCatalog.POLICY_VIOLATION)
                .filter(function -> function.name().equals(name))
                .findAny()
                .orElseGet(() -> FunctionCatalog.resolveScalar(name, argumentTypes));
    }

    private static boolean isSameFunction(ScalarFunction first, ScalarFunction second) {
        return first.equals(second) && Objects.equals(first.sqlTemplate(), second.sqlTemplate());
    }

    private static <T> T readRequired(CodedInputStream input, Class<T> type)
            throws IOException, ReflectiveOperationException {
        return type.cast(Objects.requireNonNull(readValue(input, type)));
    }

    private static @Nullable Object readValue(CodedInputStream input, Type type)
            throws IOException, ReflectiveOperationException {
        if (!input.readBool()) {
            return null;
        }
        if (type instanceof ParameterizedType mapType && mapType.getRawType() == Map.class) {
            Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
            for (int remainingCount = input.readInt32(); remainingCount > 0; remainingCount--) {
                entries.put(
                        readValue(input, mapType.getActualTypeArguments()[0]),
                        readValue(input, mapType.getActualTypeArguments()[1]));
            }
            return entries;
        }
        if (type instanceof ParameterizedType listType) {
            Collection<@Nullable Object> elements =
                    listType.getRawType() == Set.class ? new HashSet<>() : new ArrayList<>();
            for (int remainingCount = input.readInt32(); remainingCount > 0; remainingCount--) {
                elements.add(readValue(input, listType.getActualTypeArguments()[0]));
            }
            return elements;
        }
        Class<?> declaredClass = (Class<?>) type;
        if (declaredClass == boolean.class) {
            return input.readBool();
        } else if (declaredClass == int.class || declaredClass == Integer.class) {
            return Math.toIntExact(input.readSInt64());
        } else if (declaredClass == char.class) {
            return (char) input.readSInt64();
        } else if (declaredClass == long.class || declaredClass == Long.class) {
            return input.readSInt64();
        } else if (declaredClass == String.class) {
            return input.readString();
        } else if (declaredClass.isEnum()) {
            return declaredClass.getField(input.readString()).get(null);
        }
        return readRecord(
                input,
                declaredClass.isSealed()
                        ? findSubclass(declaredClass, input.readString()).orElseThrow()
                        : declaredClass);
    }

    private static Optional<Class<?>> findSubclass(Class<?> type, String simpleName) {
        if (!type.isSealed()) {
            return type.getSimpleName().equals(simpleName) ? Optional.of(type) : Optional.empty();
        }
        return Arrays.stream(type.getPermittedSubclasses())
                .flatMap(subclass -> findSubclass(subclass, simpleName).stream())
                .findFirst();
    }

    private static Object readRecord(CodedInputStream input, Class<?> recordClass)
            throws IOException, ReflectiveOperationException {
        if (recordClass == Expression.Constant.class) {
            SqlType type = readRequired(input, SqlType.class);
            return new Expression.Constant(
                    type,
                    RowBatchEncoding.decodeRows(input.readBytes(), List.of(type))
                            .getColumn(0)
                            .getValue(0));
        }
        if (recordClass == Expression.Call.class) {
            return readCall(input);
        }
        RecordComponent[] components = recordClass.getRecordComponents();
        Class<?>[] classes = new Class<?>[components.length];
        @Nullable Object[] values = new Object[components.length];
        for (int index = 0; index < components.length; index++) {
            classes[index] = components[index].getType();
            values[index] = readValue(input, components[index].getGenericType());
        }
        return recordClass.getConstructor(classes).newInstance(values);
    }

    private static Expression.Call readCall(CodedInputStream input) throws IOException, ReflectiveOperationException {
        String name = input.readString();
        boolean isRefined = input.readBool();
        List<SqlType> types = new ArrayList<>();
        List<Expression> arguments = new ArrayList<>();
        for (int remainingCount = input.readInt32(); remainingCount > 0; remainingCount--) {
            types.add(readRequired(input, SqlType.class));
            arguments.add(readRequired(input, Expression.class));
        }
        ScalarFunction function = resolveFunction(name, types);
        return isRefined ? FunctionCatalog.createCall(function, arguments) : new Expression.Call(function, arguments);
    }
}
