package io.wharf.sql.ast;

import com.google.common.base.Suppliers;
import com.google.common.collect.ForwardingList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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

    private final String source;
    private final List<Kind> kinds;
    private final IntArrayList spans;
    private final List<String> castTypeNames;
    private final Supplier<List<List<ExpressionSyntax>>> syntaxRows;

    /**
     * Creates the rows of the values that {@code kinds} describes, row by row.
     *
     * @param spans the start and end offsets of each value in {@code source}
     * @param castTypeNames for each column, the type name that follows each of its strings, or an empty string
     */
    public LiteralRows(
            String source,
            List<Kind> kinds,
            IntArrayList spans,
            List<String> castTypeNames,
            Supplier<List<List<ExpressionSyntax>>> parser) {
        this.source = source;
        this.kinds = kinds;
        this.spans = spans;
        this.castTypeNames = castTypeNames;
        this.syntaxRows = Suppliers.memoize(parser::get);
    }

    @Override
    protected List<List<ExpressionSyntax>> delegate() {
        return syntaxRows.get();
    }

    @Override
    public int size() {
        return kinds.size() / getColumnCount();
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
        return kinds.get(valueIndex);
    }

    public int getStartOffset(int valueIndex) {
        return spans.getInt(2 * valueIndex);
    }

    public int getEndOffset(int valueIndex) {
        return spans.getInt(2 * valueIndex + 1);
    }
}
