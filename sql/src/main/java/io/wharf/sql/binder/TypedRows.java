package io.wharf.sql.binder;

import io.wharf.common.CancellationPoints;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.ValueConverter;
import io.wharf.sql.ast.ListedRows;
import io.wharf.sql.ast.ListedRows.Kind;
import io.wharf.sql.parser.ParsedStatement;
import io.wharf.sql.parser.Parser;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** {@link ListedRows} with the types of their parameters, as one prepared statement has them. Immutable. */
public final class TypedRows {

    private final ListedRows rows;
    private final int textLength;
    private final SqlType[] parameterTypes;
    private final ZoneId literalTimeZone;

    private TypedRows(ListedRows rows, int textLength, SqlType[] parameterTypes, ZoneId literalTimeZone) {
        this.rows = rows;
        this.textLength = textLength;
        this.parameterTypes = parameterTypes;
        this.literalTimeZone = literalTimeZone;
    }

    /**
     * Infers the types of the undeclared parameters of {@code write}, whose listed rows are stored in {@code columns}. Returns null if the
     * types do not fit. Binding the syntax of the rows then gives the error.
     */
    public static @Nullable TypedRows inferTypes(
            ParsedStatement write,
            List<ColumnDefinition> columns,
            List<SqlType> declaredTypes,
            ZoneId literalTimeZone) {
        ListedRows rows = Objects.requireNonNull(write.listedRows());
        // The binder refuses some uses of a value that has lost its padding.
        if (rows.getCastTypes().stream().anyMatch(TextForms::isUnboundedChar)) {
            return null;
        }
        SqlType[] types = declaredTypes.toArray(new SqlType[Math.max(declaredTypes.size(), rows.getParameterCount())]);
        Arrays.fill(types, declaredTypes.size(), types.length, SqlType.UNKNOWN);
        TypedRows typedRows = new TypedRows(rows, write.endOffset() - write.startOffset(), types, literalTimeZone);
        try {
            if (rows.getParameterCount() > 0
                    && !typedRows.tryInferParameterTypes(typedRows.createBuilders(columns, 0, literalTimeZone))) {
                return null;
            }
        } catch (WharfException _) {
            return null;
        }
        for (SqlType type : types) {
            if (type.kind() == TypeKind.UNKNOWN) {
                return null;
            }
        }
        return typedRows;
    }

    /** Also checks the literals, whose errors precede the execution. Returns false if a parameter is repeated, because the vectors could then be far larger than the message. */
    private boolean tryInferParameterTypes(@Nullable ListedColumnBuilder[] builders) {
        boolean[] usedParameters = new boolean[parameterTypes.length];
        for (int valueIndex = 0; valueIndex < rows.getValueCount(); ) {
            for (ListedColumnBuilder builder : builders) {
                if (builder != null && rows.getKind(valueIndex) == Kind.PARAMETER) {
                    int index = rows.getParameterIndex(valueIndex);
                    if (usedParameters[index]) {
                        return false;
                    }
                    usedParameters[index] = true;
                    SqlType castType = rows.findCastType(valueIndex);
                    if (parameterTypes[index].kind() == TypeKind.UNKNOWN) {
                        parameterTypes[index] = builder.inferType(castType);
                    }
                    var _ = builder.getConverter(parameterTypes[index], castType);
                } else if (builder != null) {
                    appendLiteral(valueIndex, builder);
                }
                valueIndex++;
            }
        }
        return true;
    }

    /** The caller must not modify the list. A wrapper would add a megamorphic call for each parameter of a Bind. */
    public List<SqlType> getParameterTypes() {
        return Arrays.asList(parameterTypes);
    }

    public int getRowCount() {
        return rows.size();
    }

    /** Returns the heap of the text, its spans and the types. */
    public long getSizeBytes() {
        return (Character.BYTES + 1L) * textLength + (long) Long.BYTES * (rows.getValueCount() + parameterTypes.length);
    }

    /** Returns a builder for each column of the rows that holds data, and null for the others. */
    @Nullable
    ListedColumnBuilder[] createBuilders(List<ColumnDefinition> columns, int rowCount, ZoneId castTimeZone) {
        @Nullable ListedColumnBuilder[] builders = new ListedColumnBuilder[rows.getColumnCount()];
        Iterator<ColumnDefinition> remainingColumns = columns.iterator();
        for (int index = 0; index < builders.length; index++) {
            if (rows.findColumnExpression(index) == null) {
                builders[index] = new ListedColumnBuilder(
                        remainingColumns.next(), rows.mixesDefaults(index), rowCount, castTimeZone);
            }
        }
        return builders;
    }

    /** {@code appendParameter} passes the parameter with an index to a converter. */
    void appendRows(@Nullable ListedColumnBuilder[] builders, ObjIntConsumer<ValueConverter> appendParameter) {
        for (int valueIndex = 0; valueIndex < rows.getValueCount(); ) {
            CancellationPoints.reportStep();
            for (ListedColumnBuilder builder : builders) {
                if (builder != null && rows.getKind(valueIndex) == Kind.PARAMETER) {
                    int index = rows.getParameterIndex(valueIndex);
                    appendParameter.accept(
                            builder.getConverter(parameterTypes[index], rows.findCastType(valueIndex)), index);
                } else if (builder != null) {
                    appendLiteral(valueIndex, builder);
                }
                valueIndex++;
            }
        }
    }

    private void appendLiteral(int valueIndex, ListedColumnBuilder builder) {
        Kind kind = rows.getKind(valueIndex);
        ValueConverter converter = builder.getLiteralConverter(rows, valueIndex);
        int startOffset = rows.getStartOffset(valueIndex);
        if (kind == Kind.NULL) {
            converter.appendNull();
        } else if (kind == Kind.DEFAULT) {
            builder.appendDefault();
        } else if (kind == Kind.ESCAPED_STRING) {
            byte[] bytes =
                    Parser.parseStringAt(rows.getText().source(), startOffset).getBytes(StandardCharsets.UTF_8);
            converter.appendText(bytes, 0, bytes.length, literalTimeZone);
        } else {
            converter.appendText(
                    rows.getText().characters(),
                    startOffset,
                    rows.getEndOffset(valueIndex) - startOffset,
                    literalTimeZone);
        }
    }
}
