package io.wharf.sql.ast;

import com.google.common.base.Suppliers;
import com.google.common.collect.ForwardingList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The rows of a VALUES list that holds only plain literals, as spans of the statement's text. An INSERT converts the spans
 * to vectors as COPY does. Any other use gets syntax nodes, which are parsed on first access.
 */
public final class LiteralRows extends ForwardingList<List<ExpressionSyntax>> {
    /** The kind of a value. The span of a string excludes its quotes, and that of an ESCAPED_STRING has doubled quotes. */
    public enum Kind {
        NULL,
        BOOLEAN,
        NUMBER,
        STRING,
        ESCAPED_STRING
    }

    private static final List<Kind> KINDS = List.of(Kind.values());
    private static final int OFFSET_BITS = 30;
    private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

    private final String source;
    private final LongArrayList spans;
    private final List<String> castTypeNames;
    private final Supplier<List<List<ExpressionSyntax>>> syntaxRows;

    /**
     * Creates the rows of the values that {@code spans} describes, row by row.
     *
     * @param spans the result of {@link #encodeSpan} for each value in {@code source}
     * @param castTypeNames for each column, the type name that follows each of its strings, or an empty string
     */
    public LiteralRows(
            String source,
            LongArrayList spans,
            List<String> castTypeNames,
            Supplier<List<List<ExpressionSyntax>>> parser) {
        this.source = source;
        this.spans = spans;
        this.castTypeNames = castTypeNames;
        this.syntaxRows = Suppliers.memoize(parser::get);
    }

    @SuppressWarnings("EnumOrdinal") // Never stored.
    public static long encodeSpan(Kind kind, int startOffset, int endOffset) {
        return (long) kind.ordinal() << (2 * OFFSET_BITS) | (long) startOffset << OFFSET_BITS | endOffset;
    }

    @Override
    protected List<List<ExpressionSyntax>> delegate() {
        return syntaxRows.get();
    }

    @Override
    public int size() {
        return spans.size() / getColumnCount();
    }

    public int getColumnCount() {
        return castTypeNames.size();
    }

    public String getSource() {
        return source;
    }

    public String getCastTypeName(int columnIndex) {
        return castTypeNames.get(columnIndex);
    }

    /** Values are numbered row by row, from 0. */
    public Kind getKind(int valueIndex) {
        return KINDS.get((int) (spans.getLong(valueIndex) >>> (2 * OFFSET_BITS)));
    }

    public int getStartOffset(int valueIndex) {
        return (int) (spans.getLong(valueIndex) >>> OFFSET_BITS) & OFFSET_MASK;
    }

    public int getEndOffset(int valueIndex) {
        return (int) spans.getLong(valueIndex) & OFFSET_MASK;
    }
}
