package io.wharf.sql.ast;

import com.google.common.base.Suppliers;
import com.google.common.collect.ForwardingList;
import io.wharf.data.SqlType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a VALUES list of plain literals and parameters, as spans of the statement's text. A write converts the spans
 * to vectors as COPY does. Any other use gets syntax nodes, which are parsed on first access. Values are numbered row by row, from 0.
 */
public final class ListedRows extends ForwardingList<List<ExpressionSyntax>> {
    /** The kind of a value. The span of a string excludes its quotes. */
    public enum Kind {
        NULL,
        DEFAULT,
        PARAMETER,
        BOOLEAN,

        INTEGER,

        BIGINT,
        DECIMAL,
        STRING,
        /** A string with doubled quotes, the prefix E or other characters than ASCII. Its span is its whole token. */
        ESCAPED_STRING,
        /** A keyword or a call without arguments, which every row has in this column. */
        EXPRESSION
    }

    /** The rows span {@code source} from {@code startOffset} up to {@code endOffset}, and have about {@code tokenCount} tokens. {@code characters} has the ASCII characters of {@code source} at their offsets. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    public record Text(
            String source,
            byte[] characters,
            int startOffset,
            int endOffset,
            long tokenCount,
            int maxParameterNumber) {}

    private static final int OFFSET_BITS = 27;
    private static final int CAST_BITS = 6;
    public static final int MAX_OFFSET = (1 << OFFSET_BITS) - 1;
    public static final int MAX_CAST_NUMBER = (1 << CAST_BITS) - 1;
    private static final Kind[] KINDS = Kind.values();

    private final Text text;
    private final LongArrayList spans;
    private final List<SqlType> castTypes;
    private final List<@Nullable String> columnExpressions;
    private final BitSet defaultColumns;
    private final Supplier<List<List<ExpressionSyntax>>> syntaxRows;

    /**
     * Creates the rows of the values that {@code spans} describes.
     *
     * @param spans the result of {@link #encodeSpan} for each value in {@code text}
     * @param columnExpressions for each column, the result of {@link #findColumnExpression}
     * @param defaultColumns the columns in which any row has DEFAULT
     */
    public ListedRows(
            Text text,
            LongArrayList spans,
            List<SqlType> castTypes,
            List<@Nullable String> columnExpressions,
            BitSet defaultColumns,
            Supplier<List<List<ExpressionSyntax>>> parser) {
        this.text = text;
        this.spans = spans;
        this.castTypes = castTypes;
        this.columnExpressions = columnExpressions;
        this.defaultColumns = defaultColumns;
        this.syntaxRows = Suppliers.memoize(parser::get);
    }

    /**
     * Encodes one value.
     *
     * @param castNumber 0 if the value has no cast, otherwise 1 plus the index of its type in {@code castTypes}
     * @param endOffset for a parameter, its index instead
     */
    @SuppressWarnings("EnumOrdinal") // Never stored.
    public static long encodeSpan(Kind kind, int castNumber, int startOffset, int endOffset) {
        return (((long) kind.ordinal() << CAST_BITS | castNumber) << OFFSET_BITS | startOffset) << OFFSET_BITS
                | endOffset;
    }

    @Override
    protected List<List<ExpressionSyntax>> delegate() {
        return syntaxRows.get();
    }

    @Override
    public int size() {
        return spans.size() / getColumnCount();
    }

    public int getValueCount() {
        return spans.size();
    }

    public int getColumnCount() {
        return columnExpressions.size();
    }

    /** Returns the text that every row has in the column, if that is DEFAULT or an EXPRESSION. Otherwise the column holds data. */
    public @Nullable String findColumnExpression(int columnIndex) {
        return columnExpressions.get(columnIndex);
    }

    /** Returns whether the column has data in some rows, and DEFAULT in others. */
    public boolean mixesDefaults(int columnIndex) {
        return defaultColumns.get(columnIndex) && columnExpressions.get(columnIndex) == null;
    }

    public int getParameterCount() {
        return text.maxParameterNumber();
    }

    public List<SqlType> getCastTypes() {
        return castTypes;
    }

    public Text getText() {
        return text;
    }

    public Kind getKind(int valueIndex) {
        return KINDS[(int) (spans.getLong(valueIndex) >>> (2 * OFFSET_BITS + CAST_BITS))];
    }

    public @Nullable SqlType findCastType(int valueIndex) {
        int castNumber = (int) (spans.getLong(valueIndex) >>> (2 * OFFSET_BITS)) & MAX_CAST_NUMBER;
        return castNumber == 0 ? null : castTypes.get(castNumber - 1);
    }

    /** Returns a number that is equal for two values of these rows if their kinds and their casts are. */
    public int getForm(int valueIndex) {
        return (int) (spans.getLong(valueIndex) >>> (2 * OFFSET_BITS));
    }

    public int getStartOffset(int valueIndex) {
        return (int) (spans.getLong(valueIndex) >>> OFFSET_BITS) & MAX_OFFSET;
    }

    public int getEndOffset(int valueIndex) {
        return (int) spans.getLong(valueIndex) & MAX_OFFSET;
    }

    /** Returns 0 for {@code $1}. */
    public int getParameterIndex(int valueIndex) {
        return getEndOffset(valueIndex);
    }
}
