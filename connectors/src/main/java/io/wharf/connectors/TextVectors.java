package io.wharf.connectors;

import io.wharf.data.SqlType;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.VectorBuilder;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts vectors to PostgreSQL's text format, in UTC. */
public final class TextVectors {
    private TextVectors() {}

    /** Returns a vector of text, or for arrays one of text arrays. */
    public static ColumnVector formatVector(ColumnVector vector) {
        SqlType elementType = vector.getType().elementType();
        VectorBuilder texts = new VectorBuilder(
                elementType == null ? SqlType.TEXT : SqlType.createArray(SqlType.TEXT), vector.size());
        for (int index = 0; index < vector.size(); index++) {
            texts.appendValue(
                    formatScalars(vector.getValue(index), Objects.requireNonNullElse(elementType, vector.getType())));
        }
        return texts.build();
    }

    private static @Nullable Object formatScalars(@Nullable Object value, SqlType scalarType) {
        if (value instanceof List<?> elements) {
            return elements.stream()
                    .map(element -> formatScalars(element, scalarType))
                    .toList();
        }
        return value == null ? null : TextFormat.formatValue(value, scalarType, ZoneOffset.UTC);
    }
}
