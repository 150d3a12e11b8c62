package io.wharf.table.index;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.run.KeyFields;
import io.wharf.table.run.KeyWriter;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Determines the entries of an index. Its id is a hash of all that they depend on, so an index keeps its runs through any DDL that
 * does not change them, and equal indexes share theirs. Immutable.
 */
public final class IndexLayout {
    /** A projection has a layout of its own. Earlier releases declared indexes of other methods, which store nothing. */
    private static final Set<String> STORED_METHODS = Set.of("btree", "hash");

    private static final Supplier<Optional<IndexCompiler>> COMPILER =
            Suppliers.memoize(() -> ServiceLoader.load(IndexCompiler.class, IndexCompiler.class.getClassLoader())
                    .findFirst());

    private final IndexDefinition definition;
    private final List<ColumnDefinition> inputColumns;
    private final List<Integer> inputIndexes;
    private final long id;
    private final Supplier<Optional<IndexCompiler.Program>> program;

    private IndexLayout(TableDefinition table, IndexDefinition definition) {
        this.definition = definition;
        inputColumns = definition.columnIds().stream().map(table::getColumnById).toList();
        inputIndexes = inputColumns.stream().map(table.columns()::indexOf).toList();
        id = Hashing.sha256()
                .hashString(describeEntries(), StandardCharsets.UTF_8)
                .asLong();
        program = Suppliers.memoize(() -> compileProgram(table, definition)
                .filter(compiled -> compiled.getKeyTypes().stream().allMatch(KeyWriter::supportsType)));
    }

    /** Returns empty if the text of {@code index} is not valid for {@code table}, or cannot be evaluated. */
    public static Optional<IndexCompiler.Program> compileProgram(TableDefinition table, IndexDefinition index) {
        if (index.hasExpressions()) {
            return COMPILER.get().flatMap(compiler -> compiler.compileIndex(table, index));
        }
        List<Integer> keyIds =
                index.keys().stream().map(IndexDefinition.Key::columnId).toList();
        return Optional.of(new ColumnProgram(
                keyIds.stream().map(index.columnIds()::indexOf).toList(),
                keyIds.stream().map(id -> table.getColumnById(id).type()).toList()));
    }

    /** Returns a layout for each stored index of {@code table}, the primary key first. Several may have one id. */
    public static List<IndexLayout> listNamedLayouts(TableDefinition table) {
        return Stream.concat(
                        table.primaryKey().isEmpty() ? Stream.empty() : Stream.of(table.describePrimaryKey()),
                        table.indexes().stream())
                .filter(index -> STORED_METHODS.contains(index.method()))
                .map(index -> new IndexLayout(table, index))
                .toList();
    }

    /** Returns the distinct layouts of the indexes of {@code table}. */
    public static List<IndexLayout> listLayouts(TableDefinition table) {
        Map<Long, IndexLayout> layoutsById = new LinkedHashMap<>();
        listNamedLayouts(table).forEach(layout -> layoutsById.putIfAbsent(layout.id, layout));
        return List.copyOf(layoutsById.values());
    }

    public long getId() {
        return id;
    }

    /** Returns how many leading fields of each key the filter of a part holds. */
    int countFilteredFields() {
        return getDefinition().isUnique() ? getDefinition().keys().size() : 1;
    }

    public IndexDefinition getDefinition() {
        return definition;
    }

    /** Returns the columns that the entries are computed from. */
    public List<ColumnDefinition> getInputColumns() {
        return inputColumns;
    }

    /** Returns {@link #getInputColumns} of {@code rows}, which has the table's columns. */
    public RowBatch selectInput(RowBatch rows) {
        return rows.selectColumns(inputIndexes);
    }

    public boolean isPrimaryKey() {
        return definition.kind() == IndexDefinition.Kind.PRIMARY_KEY;
    }

    /** Returns the included columns that follow the keys in each entry: those whose values an entry can restore. */
    public List<ColumnDefinition> listIncludedColumns() {
        return definition.includedColumnIds().stream()
                .map(this::getInputColumn)
                .filter(column -> KeyFields.isDecodable(column.type()))
                .toList();
    }

    /** Returns false if a key's type has no stored form, or a change of the table has made the index's text invalid. */
    public boolean isStorable() {
        return program.get().isPresent();
    }

    /** Returns the cluster format version below which a release may compute other entries than this one, or 0 if none does. */
    public int getEvaluatorVersion() {
        return definition.hasExpressions() && isStorable() ? getProgram().getEvaluatorVersion() : 0;
    }

    /** Throws 0A000 unless {@link #isStorable}. */
    public void requireStorable() {
        if (!isStorable()) {
            throw WharfException.createUnsupported(
                    "a key type or an expression of unique index \"" + definition.name() + "\"");
        }
    }

    public IndexCompiler.Program getProgram() {
        requireStorable();
        return program.get().orElseThrow();
    }

    private ColumnDefinition getInputColumn(int columnId) {
        return inputColumns.get(definition.columnIds().indexOf(columnId));
    }

    /** Part of the stored format: another text makes every index lose its runs. */
    private String describeEntries() {
        StringBuilder text = new StringBuilder(isPrimaryKey() ? "primary" : definition.isUnique() ? "unique" : "");
        text.append(definition.nullsNotDistinct() ? " nulls not distinct" : "");
        for (IndexDefinition.Key key : definition.keys()) {
            text.append(" key ")
                    .append(
                            key.expressionSql() == null
                                    ? describeField(getInputColumn(key.columnId()))
                                    : delimitText(key.expressionSql()));
        }
        listIncludedColumns().forEach(column -> text.append(" include ").append(describeField(column)));
        if (definition.predicateSql() != null) {
            text.append(" where ").append(delimitText(definition.predicateSql()));
        }
        if (definition.hasExpressions()) {
            inputColumns.forEach(column -> text.append(" column " + column.id() + " " + delimitText(column.name()) + " "
                    + column.type().getOid() + " " + column.type().encodeModifiers() + " "
                    + column.hasAsciiCollation()));
        }
        return text.toString();
    }

    /** A type changes without a rewrite only by widening, which keeps the encoding unless the kind of vector changes. */
    private static String describeField(ColumnDefinition column) {
        return column.id() + (column.type().getVectorKind() == VectorKind.OBJECT ? " object" : "");
    }

    private static String delimitText(String text) {
        return text.length() + ":" + text;
    }

    /** The program of an index without expressions. */
    private record ColumnProgram(List<Integer> keyIndexes, List<SqlType> keyTypes) implements IndexCompiler.Program {
        @Override
        public List<SqlType> getKeyTypes() {
            return keyTypes;
        }

        @Override
        public int[] selectRows(RowBatch input) {
            return Indexes.createRange(0, input.rowCount());
        }

        @Override
        public RowBatch computeKeys(RowBatch input) {
            return input.selectColumns(keyIndexes);
        }
    }
}
