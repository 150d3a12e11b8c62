package io.wharf.sql.binder;

import io.wharf.data.CastContext;
import io.wharf.data.Casts;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.ValueConverter;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.sql.ast.ListedRows;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds the vector of one column of listed rows, whose values may differ in their types and casts. */
final class ListedColumnBuilder {
    private final ColumnDefinition column;
    private final SqlType baseType;
    private final VectorBuilder builder;
    private final ZoneId castTimeZone;
    private final List<ValueConverter> converters = new ArrayList<>(1);

    /** The rows that have DEFAULT, or null if the column has no flags for them. */
    private final @Nullable BitSet defaultRows;

    private @Nullable ValueConverter literalConverter;
    /** The statement of {@link #literalForm}, whose number for a cast means nothing in another. */
    private @Nullable ListedRows literalRows;

    private int literalForm;

    ListedColumnBuilder(ColumnDefinition column, boolean mixesDefaults, int rowCount, ZoneId castTimeZone) {
        this.defaultRows = mixesDefaults ? new BitSet() : null;
        this.column = column;
        this.baseType = column.type().removeModifiers();
        this.builder = new VectorBuilder(column.type(), rowCount);
        this.castTimeZone = castTimeZone;
    }

    /** Returns the type as which a string literal or an undeclared parameter is parsed. */
    SqlType inferType(@Nullable SqlType castType) {
        return castType == null ? baseType : castType.removeModifiers();
    }

    @SuppressWarnings("ReferenceEquality") // The method equals of a list would parse all rows.
    ValueConverter getLiteralConverter(ListedRows rows, int valueIndex) {
        if (literalConverter == null || literalRows != rows || literalForm != rows.getForm(valueIndex)) {
            SqlType castType = rows.findCastType(valueIndex);
            literalConverter = getConverter(chooseLiteralType(rows.getKind(valueIndex), castType), castType);
            literalRows = rows;
            literalForm = rows.getForm(valueIndex);
        }
        return literalConverter;
    }

    private SqlType chooseLiteralType(ListedRows.Kind kind, @Nullable SqlType castType) {
        return switch (kind) {
            case BOOLEAN -> SqlType.BOOLEAN;
            case INTEGER, BIGINT, DECIMAL -> chooseNumberType(ListedColumnTypes.getLiteralType(kind));
            default -> inferType(castType);
        };
    }

    /** Returns the type as which a number with {@code literalType} is parsed. The column's type saves a cast if it yields the same value. */
    private SqlType chooseNumberType(SqlType literalType) {
        return switch (baseType.kind()) {
            case REAL, DOUBLE, NUMERIC -> baseType;
            case SMALLINT, INTEGER, BIGINT -> literalType.kind() == TypeKind.NUMERIC ? literalType : baseType;
            default -> literalType;
        };
    }

    /** Throws 42804 if the column does not accept such values. */
    ValueConverter getConverter(SqlType sourceType, @Nullable SqlType castType) {
        for (int index = 0; index < converters.size(); index++) {
            if (converters.get(index).convertsFrom(sourceType, castType)) {
                return converters.get(index);
            }
        }
        return addConverter(sourceType, castType);
    }

    private ValueConverter addConverter(SqlType sourceType, @Nullable SqlType castType) {
        SqlType valueType = Objects.requireNonNullElse(castType, sourceType);
        if (Casts.findCastContext(sourceType, valueType).isEmpty()
                || Casts.findCastContext(valueType, baseType).orElse(CastContext.EXPLICIT) == CastContext.EXPLICIT) {
            throw Coercions.createAssignmentError(column, valueType);
        }
        converters.add(new ValueConverter(sourceType, castType, builder, castTimeZone));
        return converters.getLast();
    }

    void appendDefault() {
        Objects.requireNonNull(defaultRows).set(builder.size());
        builder.appendNull();
    }

    /** Adds the values to {@code vectors}, and then any flags of the rows that have DEFAULT. */
    void buildVectors(List<ColumnVector> vectors) {
        vectors.add(builder.build());
        if (defaultRows != null) {
            long[] flags = new long[builder.size()];
            defaultRows.stream().forEach(rowIndex -> flags[rowIndex] = 1);
            vectors.add(new LongVector(SqlType.BOOLEAN, flags.length, null, flags));
        }
    }
}
