package io.wharf.executor.worker;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.graph.Traverser;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.printer.JavaCall;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.table.encoding.RowBatchEncoding;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Java serialization, extended to every record, list and vector. It is used because a {@link JavaCall} holds closures.
 * Both processes run the same classes, so the encoding has no version.
 */
public final class MessageSerialization {
    private static final ObjectInputFilter FILTER =
            ObjectInputFilter.Config.createFilter("io.wharf.**;java.base/*;com.google.common.collect.*;!*");

    private record RecordAccess(Constructor<?> constructor, List<Method> accessors) {}

    private static final ClassValue<RecordAccess> RECORD_ACCESS = new ClassValue<>() {
        @Override
        protected RecordAccess computeValue(Class<?> type) {
            List<Method> accessors = Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getAccessor)
                    .toList();
            accessors.forEach(accessor -> accessor.setAccessible(true));
            try {
                Constructor<?> constructor = type.getDeclaredConstructor(
                        accessors.stream().map(Method::getReturnType).toArray(Class<?>[]::new));
                constructor.setAccessible(true);
                return new RecordAccess(constructor, accessors);
            } catch (NoSuchMethodException exception) {
                throw new IllegalStateException(exception);
            }
        }
    };

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record RecordForm(Class<?> type, @Nullable Object[] components) implements Serializable {
        private Object readResolve() {
            try {
                return RECORD_ACCESS.get(type).constructor().newInstance(components);
            } catch (ReflectiveOperationException exception) {
                throw new IllegalStateException("cannot construct " + type, exception);
            }
        }
    }

    /** Writes operands before their calls, which then refer back to them, so that a deep expression needs no deep stack. */
    private record JavaCallForm(List<Object> nodesThenCall) implements Serializable {
        private Object readResolve() {
            return nodesThenCall.getLast();
        }
    }

    private static final class VectorForm implements Serializable {
        private static final long serialVersionUID = 1;

        private transient ColumnVector vector;

        VectorForm(ColumnVector vector) {
            this.vector = vector;
        }

        private void writeObject(ObjectOutputStream output) throws IOException {
            ByteString bytes = RowBatchEncoding.encodeUncompressedRows(new RowBatch(List.of(vector), vector.size()));
            output.writeObject(vector.getType());
            output.writeInt(bytes.size());
            bytes.writeTo(output);
        }

        private void readObject(ObjectInputStream input) throws IOException, ClassNotFoundException {
            SqlType type = (SqlType) input.readObject();
            byte[] bytes = new byte[input.readInt()];
            input.readFully(bytes);
            vector = RowBatchEncoding.decodeRows(UnsafeByteOperations.unsafeWrap(bytes), List.of(type))
                    .getColumn(0);
        }

        private Object readResolve() {
            return vector;
        }
    }

    private static final class ReplacingOutput extends ObjectOutputStream {
        ReplacingOutput(OutputStream output) throws IOException {
            super(output);
            enableReplaceObject(true);
        }

        @Override
        protected Object replaceObject(Object value) {
            return switch (value) {
                case ColumnVector vector -> new VectorForm(vector);
                case WharfException error -> error;
                case Throwable cause -> copyCause(cause);
                case Serializable _ -> value;
                case JavaCall call ->
                    new JavaCallForm(ImmutableList.builder()
                            .addAll(Traverser.<Expression>forTree(Expressions::getOperands)
                                    .depthFirstPostOrder(call.body()))
                            .add(createRecordForm(call))
                            .build());
                case Record record -> createRecordForm(record);
                case List<?> view -> new ArrayList<>(view);
                default -> value;
            };
        }
    }

    private MessageSerialization() {}

    public static void writeValue(OutputStream output, Object value) throws IOException {
        ObjectOutputStream objects = new ReplacingOutput(output);
        objects.writeObject(value);
        objects.flush();
    }

    public static <T> T readValue(InputStream input, Class<T> type) throws IOException {
        ObjectInputStream objects = new ObjectInputStream(input);
        objects.setObjectInputFilter(FILTER);
        try {
            return type.cast(objects.readObject());
        } catch (ClassNotFoundException exception) {
            throw new IllegalStateException(exception);
        }
    }

    private static RecordForm createRecordForm(Record record) {
        List<Method> accessors = RECORD_ACCESS.get(record.getClass()).accessors();
        @Nullable Object[] components = new Object[accessors.size()];
        try {
            for (int index = 0; index < components.length; index++) {
                components[index] = accessors.get(index).invoke(record);
            }
        } catch (ReflectiveOperationException exception) {
            Throwables.throwIfUnchecked(Throwables.getRootCause(exception));
            throw new IllegalStateException("cannot read the components of " + record.getClass(), exception);
        }
        return new RecordForm(record.getClass(), components);
    }

    /** The exception classes of libraries do not pass {@link #FILTER}. */
    private static Throwable copyCause(Throwable cause) {
        Throwable copy = new IllegalStateException(cause.toString());
        copy.setStackTrace(cause.getStackTrace());
        return copy;
    }
}
