package io.wharf.table.parquet;

import io.wharf.data.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/** The schema tree of a Parquet file, with its leaves in the order of the column chunks. Immutable. */
final class FileSchema {
    record Leaf(List<String> path, SchemaElement element) {}

    private record Column(boolean optional, int firstLeafIndex) {}

    private final List<SchemaElement> elements;
    private final List<Leaf> leaves = new ArrayList<>();
    private final Map<String, Column> columnsByName = new HashMap<>();

    /** {@code elements} are in depth-first order, and start with the root. */
    FileSchema(List<SchemaElement> elements) {
        this.elements = elements;
        for (Iterator<SchemaElement> remaining = elements.listIterator(1); remaining.hasNext(); ) {
            SchemaElement column = remaining.next();
            columnsByName.put(
                    column.getName(),
                    new Column(column.getRepetition_type() == FieldRepetitionType.OPTIONAL, leaves.size()));
            addLeaves(List.of(), column, remaining);
        }
    }

    static FileSchema describeColumns(List<String> names, List<ColumnLayout> layouts) {
        List<SchemaElement> elements =
                new ArrayList<>(List.of(new SchemaElement("schema").setNum_children(names.size())));
        for (int index = 0; index < names.size(); index++) {
            ColumnLayout layout = layouts.get(index);
            String name = names.get(index);
            if (layout.isArray()) {
                elements.add(createGroup(name, FieldRepetitionType.OPTIONAL, 1).setConverted_type(ConvertedType.LIST));
                elements.add(createGroup("list", FieldRepetitionType.REPEATED, 1));
                name = "element";
            }
            List<ColumnLayout.Field> fields = layout.listFields();
            if (fields.size() == 1) {
                elements.add(ParquetTypes.describeColumn(name, fields.getFirst().type(), layout.optional()));
            } else {
                elements.add(createGroup(
                        name,
                        layout.optional() ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED,
                        fields.size()));
                fields.forEach(field -> elements.add(ParquetTypes.describeColumn(field.name(), field.type(), false)));
            }
        }
        return new FileSchema(elements);
    }

    List<SchemaElement> getElements() {
        return elements;
    }

    List<Leaf> getLeaves() {
        return leaves;
    }

    int getFirstLeafIndex(String name) {
        return getColumn(name).firstLeafIndex;
    }

    /** Returns the layout of the column {@code name}, which was written with {@code type}. */
    ColumnLayout getLayout(String name, SqlType type) {
        SchemaElement firstLeaf = leaves.get(getFirstLeafIndex(name)).element;
        boolean isShortDecimal =
                firstLeaf.getConverted_type() == ConvertedType.DECIMAL && firstLeaf.getType() == Type.INT64;
        return new ColumnLayout(
                type,
                getColumn(name).optional,
                isShortDecimal ? SqlType.createNumeric(firstLeaf.getPrecision(), firstLeaf.getScale()) : null);
    }

    private Column getColumn(String name) {
        return Objects.requireNonNull(columnsByName.get(name), name);
    }

    private void addLeaves(List<String> parentPath, SchemaElement element, Iterator<SchemaElement> remaining) {
        List<String> path =
                Stream.concat(parentPath.stream(), Stream.of(element.getName())).toList();
        if (element.getNum_children() == 0) {
            leaves.add(new Leaf(path, element));
        }
        for (int index = 0; index < element.getNum_children(); index++) {
            addLeaves(path, remaining.next(), remaining);
        }
    }

    private static SchemaElement createGroup(String name, FieldRepetitionType repetition, int childCount) {
        return new SchemaElement(name).setRepetition_type(repetition).setNum_children(childCount);
    }
}
