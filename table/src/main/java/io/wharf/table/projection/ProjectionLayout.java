package io.wharf.table.projection;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.ProjectionColumns;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.NullVectors;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.index.IndexCompiler;
import io.wharf.table.index.IndexLayout;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Determines the entries of a projection. Its id is a hash of all that they depend on, which excludes the names of the table, the
 * index and the columns. Equal projections share one id. Immutable.
 *
 * <p>The keys and the predicate cannot fail. If another expression fails for a row, all such
 * expressions are NULL in its entry, and its {@linkplain #getFailureColumnIndex failure column} is TRUE.
 */
public final class ProjectionLayout {
    /** Bounds the intermediate vectors of expressions. */
    private static final int MAX_EVALUATED_ROW_COUNT = 4096;

    private record Compiled(ProjectionShape shape, IndexCompiler.Program entries, IndexCompiler.Program keys) {}

    private final IndexDefinition definition;
    private final ProjectionColumns columns;
    private final IndexDefinition entryIndex;
    private final List<ColumnDefinition> inputColumns;
    private final List<Integer> inputIndexes;
    private final int failureColumnIndex;
    private final long id;
    private final Supplier<Optional<Compiled>> compiled;

    private ProjectionLayout(TableDefinition table, IndexDefinition definition) {
        this.definition = definition;
        columns = new ProjectionColumns(table, definition);
        List<IndexDefinition.Key> values = columns.listValues();
        entryIndex = columns.describeEntries(values.size());
        inputColumns = definition.columnIds().stream().map(table::getColumnById).toList();
        inputIndexes = inputColumns.stream().map(table.columns()::indexOf).toList();
        failureColumnIndex = values.stream().skip(definition.keys().size()).anyMatch(key -> key.expressionSql() != null)
                ? values.size()
                : -1;
        id = Hashing.sha256()
                .hashString(describeEntries(), StandardCharsets.UTF_8)
                .asLong();
        compiled = Suppliers.memoize(() -> compileLayout(table));
    }

    /** Returns a layout for each projection of {@code table}. Several may have one id. */
    public static List<ProjectionLayout> listNamedLayouts(TableDefinition table) {
        return table.indexes().stream()
                .filter(index -> index.projection() != null)
                .map(index -> new ProjectionLayout(table, index))
                .toList();
    }

    /** Returns the distinct layouts of the projections of {@code table}. Each binds its expressions on first use. */
    public static List<ProjectionLayout> listLayouts(TableDefinition table) {
        Map<Long, ProjectionLayout> layoutsById = new LinkedHashMap<>();
        listNamedLayouts(table).forEach(layout -> layoutsById.putIfAbsent(layout.id, layout));
        return List.copyOf(layoutsById.values());
    }

    private Optional<Compiled> compileLayout(TableDefinition table) {
        return IndexLayout.compileProgram(table, entryIndex)
                .filter(entries -> columns.findTypeError(entries.getKeyTypes()).isEmpty())
                .flatMap(entries -> IndexLayout.compileProgram(
                                table, columns.describeEntries(definition.keys().size()))
                        .map(keys -> new Compiled(createShape(entries.getKeyTypes()), entries, keys)));
    }

    private ProjectionShape createShape(List<SqlType> valueTypes) {
        List<SqlType> types = new ArrayList<>(valueTypes);
        List<ProjectionShape.Measure> measures = new ArrayList<>();
        for (ProjectionColumns.Measure measure : columns.listMeasures()) {
            measures.add(new ProjectionShape.Measure(
                    ProjectionShape.MeasureKind.valueOf(measure.function().toUpperCase(Locale.ROOT)),
                    measure.columnIndex()));
        }
        if (failureColumnIndex >= 0) {
            types.add(SqlType.BOOLEAN);
            measures.add(new ProjectionShape.Measure(ProjectionShape.MeasureKind.COUNT, failureColumnIndex));
        }
        return new ProjectionShape(
                List.copyOf(types), columns.getPrefixColumnCount(), columns.listGroupings(), List.copyOf(measures));
    }

    public long getId() {
        return id;
    }

    public IndexDefinition getDefinition() {
        return definition;
    }

    /** Returns false if this release cannot evaluate the definition, which DDL rules out. {@link #getShape} and {@link #computeEntries} then throw. */
    public boolean isStorable() {
        return compiled.get().isPresent();
    }

    public ProjectionShape getShape() {
        return compiled.get().orElseThrow().shape;
    }

    /** Returns an index with the projection's predicate, whose keys are the columns of the entries, without the failure column. */
    public IndexDefinition getEntryIndex() {
        return entryIndex;
    }

    /** Returns the index of the boolean column that is TRUE if an expression failed for the row and otherwise NULL, or -1 if none can. */
    public int getFailureColumnIndex() {
        return failureColumnIndex;
    }

    /** Returns the columns that the entries are computed from. */
    public List<ColumnDefinition> getInputColumns() {
        return inputColumns;
    }

    /** Returns the input column that is the time of the entries. */
    public ColumnDefinition getTimeColumn() {
        return inputColumns.get(
                definition.columnIds().indexOf(definition.keys().getLast().columnId()));
    }

    /** Returns {@link #getInputColumns} of {@code rows}, which has the table's columns. */
    public RowBatch selectInput(RowBatch rows) {
        return rows.selectColumns(inputIndexes);
    }

    /**
     * Returns, in order, the entry of each row that satisfies the predicate. {@code input} has {@link #getInputColumns}. The result
     * depends only on the values, so the entry of a deleted row cancels that of its insertion.
     */
    public RowBatch computeEntries(RowBatch input) {
        if (!entryIndex.hasExpressions()) {
            return compiled.get().orElseThrow().entries.computeKeys(input);
        }
        List<RowBatch> batches = new ArrayList<>();
        for (int start = 0; start < input.rowCount(); start += MAX_EVALUATED_ROW_COUNT) {
            addEntries(input, start, Math.min(input.rowCount(), start + MAX_EVALUATED_ROW_COUNT), batches);
        }
        return RowBatch.concatenate(getShape().columnTypes(), batches);
    }

    private void addEntries(RowBatch input, int start, int end, List<RowBatch> batches) {
        CancellationPoints.reportSteps(end - start);
        Compiled programs = compiled.get().orElseThrow();
        RowBatch rows =
                end - start == input.rowCount() ? input : input.gather(Indexes.createRange(start, end), end - start);
        try {
            int[] selectedIndexes = programs.entries.selectRows(rows);
            if (selectedIndexes.length == 0) {
                return;
            } else if (selectedIndexes.length < rows.rowCount()) {
                rows = rows.gather(selectedIndexes, selectedIndexes.length);
            }
            List<ColumnVector> vectors =
                    new ArrayList<>(programs.entries.computeKeys(rows).columns());
            if (failureColumnIndex >= 0) {
                vectors.add(NullVectors.createVector(SqlType.BOOLEAN, rows.rowCount()));
            }
            batches.add(new RowBatch(vectors, rows.rowCount()));
        } catch (WharfException failure) {
            // The memory limit differs among nodes, so it must not decide an entry.
            boolean dependsOnRow = IndexCompiler.dependsOnRow(failure);
            if (end - start > 1 && (dependsOnRow || isOversizedRow(failure))) {
                addEntries(input, start, (start + end) >>> 1, batches);
                addEntries(input, (start + end) >>> 1, end, batches);
            } else if (dependsOnRow && failureColumnIndex >= 0) {
                batches.add(createFailedEntry(programs, rows));
            } else {
                throw failure;
            }
        }
    }

    /** Returns whether {@code failure} may be that of {@link #computeEntries} for a row whose expressions exceed this node's memory. */
    public static boolean isOversizedRow(WharfException failure) {
        return failure.getSqlState() == SqlState.OUT_OF_MEMORY;
    }

    private RowBatch createFailedEntry(Compiled programs, RowBatch row) {
        List<ColumnVector> vectors =
                new ArrayList<>(programs.keys.computeKeys(row).columns());
        while (vectors.size() < failureColumnIndex) {
            IndexDefinition.Key value = entryIndex.keys().get(vectors.size());
            vectors.add(
                    value.expressionSql() == null
                            ? row.getColumn(definition.columnIds().indexOf(value.columnId()))
                            : NullVectors.createVector(
                                    programs.shape.columnTypes().get(vectors.size()), 1));
        }
        vectors.add(ColumnVector.of(SqlType.BOOLEAN, Collections.singletonList(true)));
        return new RowBatch(vectors, 1);
    }

    /** Part of the stored format: another text makes every projection lose its runs. */
    private String describeEntries() {
        StringBuilder text = new StringBuilder("projection " + columns.getPrefixColumnCount());
        entryIndex
                .keys()
                .forEach(key -> text.append(" value ").append(key.expressionSql() == null ? key.columnId() : 0));
        columns.listGroupings().forEach(grouping -> text.append(" group ").append(grouping));
        columns.listMeasures().forEach(measure -> text.append(" " + measure.function() + " " + measure.columnIndex()));
        inputColumns.forEach(column -> text.append(" column " + column.id() + " "
                + column.type().getOid() + " " + column.type().encodeModifiers() + " " + column.hasAsciiCollation()));
        return text.append(" expressions ")
                .append(Objects.requireNonNull(definition.projection()).expressionHash())
                .toString();
    }
}
