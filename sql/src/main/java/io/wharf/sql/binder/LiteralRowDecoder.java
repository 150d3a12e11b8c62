package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.sql.ast.LiteralRows;
import io.wharf.sql.parser.Parser;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts {@link LiteralRows} to the types of the columns that receive them, where that equals parsing their text. */
final class LiteralRowDecoder {
    private final LiteralRows rows;
    private final ZoneId timeZone;
    private final int startOffset;

    /** The text from {@code startOffset}, or null unless each of its characters is one byte. */
    private final byte @Nullable [] asciiText;

    LiteralRowDecoder(LiteralRows rows, ZoneId timeZone) {
        this.rows = rows;
        this.timeZone = timeZone;
        this.startOffset = rows.getStartOffset(0);
        int endOffset = rows.getEndOffset(rows.size() * rows.getColumnCount() - 1);
        byte[] text = rows.getSource().substring(startOffset, endOffset).getBytes(StandardCharsets.UTF_8);
        this.asciiText = text.length == endOffset - startOffset ? text : null;
    }

    /** Returns null if a value needs another conversion or is invalid. Binding the rows' syntax then gives the value or the error. */
    @Nullable
    RowBatch decodeRows(List<SqlType> types) {
        List<ColumnVector> columns = new ArrayList<>();
        try {
            for (SqlType type : types) {
                ColumnVector column = decodeColumn(columns.size(), type);
                if (column == null) {
                    return null;
                }
                columns.add(column);
            }
        } catch (WharfException _) {
            return null;
        }
        return new RowBatch(columns, rows.size());
    }

    private @Nullable ColumnVector decodeColumn(int columnIndex, SqlType type) {
        String castTypeName = rows.getCastTypeName(columnIndex);
        if (!castTypeName.isEmpty() && !Parser.parseType(castTypeName).equals(type)) {
            return null;
        }
        boolean acceptsNumbers = Coercions.NUMBER_KINDS.contains(type.kind());
        int rowCount = rows.size();
        VectorBuilder builder = new VectorBuilder(type, rowCount);
        for (int valueIndex = columnIndex; builder.size() < rowCount; valueIndex += rows.getColumnCount()) {
            LiteralRows.Kind kind = rows.getKind(valueIndex);
            int valueOffset = rows.getStartOffset(valueIndex);
            int endOffset = rows.getEndOffset(valueIndex);
            if (kind == LiteralRows.Kind.NULL) {
                builder.appendNull();
            } else if ((kind == LiteralRows.Kind.NUMBER && !acceptsNumbers)
                    || (kind == LiteralRows.Kind.BOOLEAN && type.kind() != TypeKind.BOOLEAN)) {
                return null;
            } else if (asciiText != null && kind != LiteralRows.Kind.ESCAPED_STRING) {
                TextFormat.appendValue(
                        asciiText, valueOffset - startOffset, endOffset - valueOffset, builder, timeZone);
            } else {
                String text = rows.getSource().substring(valueOffset, endOffset).replace("''", "'");
                builder.appendValue(TextFormat.parseValue(text, type, timeZone));
            }
        }
        return builder.build();
    }
}
