package io.wharf.sql.binder;

import java.util.Objects;
import io.wharf.sql.parser.ParsedStatement;
import io.wharf.common.CancellationPoints;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.ValueConverter;
import io.wharf.sql.ast.ListedRows;
import io.wharf.sql.ast.ListedRows.Kind;
import io.wharf.sql.parser.Parser;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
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
     * Infers the types of the undeclared parameters of {@code insert}, whose listed rows are stored in {@code columns}. Returns null if the
     * types do not fit. Binding the syntax of the rows then gives the error.
     */
    public static @Nullable TypedRows inferTypes(
            ParsedStatement insert, List<ColumnDefinition> columns, List<SqlType> declaredTypes, ZoneId literalTimeZone) {
 ListedRows rows = Objects.requireNonNull(insert.findListedRows());
        // The binder refuses some uses of a value that has lost its padding.
        if (rows.getCastTypes().stream().anyMatch(TextForms::isUnboundedChar)) {
            return null;
        }
        SqlType[] types = declaredTypes.toArray(new SqlType[Math.max(declaredTypes.size(), rows.getParameterCount())]);
        Arrays.fill(types, declaredTypes.size(), types.length, SqlType.UNKNOWN);
        TypedRows typedRows = new TypedRows(rows, insert.endOffset() - insert.startOffset(), types, literalTimeZone);
        try {
            if (rows.getParameterCount() > 0) {
                typedRows.inferParameterTypes(typedRows.createBuilders(columns, 0, literalTimeZone));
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

    /** Also checks the literals, whose errors precede the execution. */
    private void inferParameterTypes(@Nullable ListedColumnBuilder[] builders) {
        for (int valueIndex = 0; valueIndex < rows.getValueCount(); ) {
            for (ListedColumnBuilder builder : builders) {
                if (builder != null && rows.getKind(valueIndex) == Kind.PARAMETER) {
                    int index = rows.getParameterIndex(valueIndex);
                    SqlType castType = rows.findCastType(valueIndex);
                    if (parameterTypes[index].kind() == TypeKind.UNKNOWN) {
                        parameterTypes[index] = builder.inferType(castType);
                    }
                    var _ = builder.getConverter(parameterTypes[index], castType);
                } else if (builder != null) {
                    appendLiteral(valueIndex, null, builder);
                }
                valueIndex++;
            }
        }
    }

    public List<SqlType> getParameterTypes() {
        return Collections.unmodifiableList(Arrays.asList(parameterTypes));
    }

    public int getRowCount() {
        return rows.size();
    }

    /** Returns the heap of the text, its spans and the types. */
    public long getSizeBytes() {
        return (long) Character.BYTES * textLength
                + (long) Long.BYTES * (rows.getValueCount() + parameterTypes.length);
    }

    /** Returns a builder for each column of the rows that holds data, and null for the others. */
    @Nullable
    ListedColumnBuilder[] createBuilders(List<ColumnDefinition> columns, int rowCount, ZoneId castTimeZone) {
        @Nullable ListedColumnBuilder[] builders = new ListedColumnBuilder[rows.getColumnCount()];
        Iterator<ColumnDefinition> remainingColumns = columns.iterator();
        for (int index = 0; index < builders.length; index++) {
            if (rows.findColumnExpression(index) == null) {
                builders[index] = new ListedColumnBuilder(remainingColumns.next(), rows.mixesDefaults(index), rowCount, castTimeZone);
            }
        }
        return builders;
    }

    /** {@code appendParameter} passes the parameter with an index to a converter. */
    void appendRows(@Nullable ListedColumnBuilder[] builders, ObjIntConsumer<ValueConverter> appendParameter) {
        byte[] asciiText = rows.getParameterCount() == 0 ? encodeAsciiText() : null;
        for (int valueIndex = 0; valueIndex < rows.getValueCount(); ) {
            CancellationPoints.reportStep();
            for (ListedColumnBuilder builder : builders) {
                if (builder != null && rows.getKind(valueIndex) == Kind.PARAMETER) {
                    int index = rows.getParameterIndex(valueIndex);
                    appendParameter.accept(builder.getConverter(parameterTypes[index], rows.findCastType(valueIndex)), index);
                } else if (builder != null) {
                    appendLiteral(valueIndex, asciiText, builder);
                }
                valueIndex++;
            }
        }
    }

    /** Returns the text of the rows, or null unless each of its characters is one byte. */
    private byte @Nullable [] encodeAsciiText() {
        String text = rows.getText().source().substring(rows.getText().startOffset(), rows.getText().endOffset());
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return bytes.length == text.length() ? bytes : null;
    }

    private void appendLiteral(int valueIndex, byte @Nullable [] asciiText, ListedColumnBuilder builder) {
        Kind kind = rows.getKind(valueIndex);
        SqlType castType = rows.findCastType(valueIndex);
        SqlType sourceType = switch (kind) {
            case BOOLEAN -> SqlType.BOOLEAN;
            case INTEGER -> builder.chooseNumberType(SqlType.INTEGER);
            case BIGINT -> builder.chooseNumberType(SqlType.BIGINT);
            case DECIMAL -> builder.chooseNumberType(SqlType.NUMERIC);
            default -> builder.inferType(castType);
        };
        ValueConverter converter = builder.getConverter(sourceType, castType);
        int startOffset = rows.getStartOffset(valueIndex);
        int endOffset = rows.getEndOffset(valueIndex);
        if (kind == Kind.NULL) {
            converter.appendValue(null);
        } else if (kind == Kind.DEFAULT) {
            builder.appendDefault();
        } else if (asciiText != null && kind != Kind.ESCAPED_STRING) {
            converter.appendText(asciiText, startOffset - rows.getText().startOffset(), endOffset - startOffset, literalTimeZone);
        } else {
            String source = rows.getText().source();
            String text = kind == Kind.ESCAPED_STRING ? Parser.parseStringAt(source, startOffset) : source.substring(startOffset, endOffset);
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            converter.appendText(bytes, 0, bytes.length, literalTimeZone);
        }
    }
}
