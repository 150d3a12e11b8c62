package io.wharf.sql.system;

import com.google.common.collect.Iterables;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.Identity;
import io.wharf.data.IndexDefinition;
import io.wharf.data.Materialization;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableReference;
import io.wharf.data.UserObject;
import io.wharf.data.ViewDefinition;
import io.wharf.data.ViewStates;
import io.wharf.sql.parser.Keywords;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.parser.SequenceReferences;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows that describe schemas, relations, columns and constraints. A primary key appears as an index. */
final class SchemaRows {
    private static final long HEAP_METHOD_OID = 2;

    /** A hash map of about ten boxed values. */
    private static final int ROW_BYTES = 800;

    private final SchemaCatalog catalog;
    private final List<String> searchPath;
    private final ClusterInformation cluster;
    private final ObjectIdentifiers oids;
    private final RelationIndex relations;
    private final ImplicitOptions implicitOptions;
    private final Map<SequenceDefinition.OwningColumn, String> sequenceNamesByColumn = new HashMap<>();
    private final Map<String, List<Map<String, Object>>> rowsByTable = new HashMap<>();
    private final CatalogMemory memory;
    private final boolean buildsAttributes;

    /** The rows of {@code pg_attribute} outnumber all others, so they are not retained. {@code attributeSink}, if present, gets those of each relation. */
    SchemaRows(
            SchemaCatalog catalog,
            List<String> searchPath,
            ClusterInformation cluster,
            CatalogMemory memory,
            @Nullable Consumer<List<Map<String, Object>>> attributeSink) {
        this.memory = memory;
        this.buildsAttributes = attributeSink != null;
        this.catalog = catalog;
        this.searchPath = searchPath;
        this.cluster = cluster;
        this.oids = new ObjectIdentifiers(catalog);
        this.relations = RelationIndex.of(catalog);
        this.implicitOptions = new ImplicitOptions(catalog);
        Stream.concat(
                        Stream.of(SystemCatalog.CATALOG_SCHEMA, SystemCatalog.INFORMATION_SCHEMA),
                        catalog.getSchemaNames().stream().sorted())
                .filter(this::isListed)
                .forEach(name -> cluster.getSchemaOwnership(name)
                        .addColumns(
                                addRow(
                                        "pg_namespace",
                                        Map.of("oid", ObjectIdentifiers.getSchemaOid(name), "nspname", name)),
                                "nspowner",
                                "nspacl"));
        Stream.concat(
                        relations.getSequences().stream(),
                        oids.getRelations().stream().filter(relation -> !(relation instanceof SequenceDefinition)))
                .filter(relation -> isListed(relation.schemaName()))
                .forEach(relation -> {
                    int classCount = listRows("pg_class").size();
                    addRelation(relation);
                    addSecurityColumns(relation, listRows("pg_class").get(classCount));
                    List<Map<String, Object>> attributes = rowsByTable.remove("pg_attribute");
                    if (attributeSink != null && attributes != null) {
                        attributeSink.accept(attributes);
                    }
                    if (relation instanceof TableDefinition table) {
                        PartitionRows partitions = new PartitionRows(catalog, oids);
                        listRows("pg_class").get(classCount).putAll(partitions.describeClass(table));
                        partitions.describeKey(table).ifPresent(row -> addRow("pg_partitioned_table", row));
                        partitions
                                .listParentOids(table)
                                .forEach((oid, parentOid) -> addRow(
                                        "pg_inherits",
                                        Map.of(
                                                "inhrelid",
                                                oid,
                                                "inhparent",
                                                parentOid,
                                                "inhseqno",
                                                1,
                                                "inhdetachpending",
                                                false)));
                    }
                });
        UserObjectRows objects =
                new UserObjectRows(new UserObjectNames(catalog, searchPath), cluster, implicitOptions, this::addRow);
        Iterables.filter(catalog.getRelations(), UserObject.class).forEach(objects::addObject);
    }

    private void addSecurityColumns(RelationDefinition relation, Map<String, Object> classRow) {
        if (relation instanceof ViewDefinition view && view.stream() != null) {
            classRow.put(
                    "reloptions",
                    List.of(
                            "stream=true",
                            "append_only=" + view.stream().isAppendOnly(),
                            "retention=" + view.stream().retention().toSeconds() + "s"));
        } else if (relation instanceof ViewDefinition view) {
            List<String> options = Stream.of(ViewDefinition.Option.values())
                    .filter(option -> view.options().contains(option)
                            || (option == ViewDefinition.Option.SECURITY_BARRIER
                                    && implicitOptions.needsSecurityBarrier(view)))
                    .map(option -> option.name().toLowerCase(Locale.ROOT) + "=true")
                    .toList();
            if (!options.isEmpty()) {
                classRow.put("reloptions", options);
            }
        }
        if (relation instanceof TableDefinition table && table.findSchedule() != null) {
            classRow.put("reloptions", table.findSchedule().formatParameters());
        }
        if (relation instanceof TableDefinition table && table.retention() != null) {
            classRow.put("reloptions", table.retention().formatParameters(table));
        }
        AccessList list = catalog.getAccessLists().get(new AccessKey.Relation(relation.id()));
        if (list == null || !list.hasRowOrColumnRules()) {
            return;
        }
        classRow.put("relrowsecurity", list.getRowSecurity().enabled());
        classRow.put("relforcerowsecurity", list.getRowSecurity().forced());
        for (int index = 0; index < relation.columns().size(); index++) {
            List<String> grants = cluster.listColumnGrants(
                    relation, relation.columns().get(index).id());
            if (buildsAttributes && !grants.isEmpty()) {
                listRows("pg_attribute").get(index).put("attacl", grants);
            }
        }
    }

    /** The temporary schemas of other sessions are not listed. */
    private boolean isListed(String schemaName) {
        return !SystemCatalog.isTemporarySchema(schemaName) || searchPath.contains(schemaName);
    }

    List<Map<String, Object>> listRows(String tableName) {
        if (tableName.equals("pg_description")) {
            return new DescriptionRows(catalog, oids)
                    .listRows(this::isListed, listRows("pg_class"), listRows("pg_constraint"));
        }
        if (tableName.equals("pg_depend")) {
            DependencyRows dependencies = new DependencyRows(catalog, oids);
            ViewStates.listUserRelations(catalog).stream()
                    .filter(relation -> isListed(relation.schemaName()))
                    .map(relation -> PartitionRows.inheritConstraints(catalog, relation))
                    .forEach(dependencies::addRelation);
            return dependencies.listRows();
        }
        return rowsByTable.getOrDefault(tableName, List.of());
    }

    private Map<String, Object> addRow(String tableName, Map<String, Object> values) {
        if (!tableName.equals("pg_attribute")) {
            memory.chargeBytes(ROW_BYTES);
        }
        Map<String, Object> row = new HashMap<>(values);
        rowsByTable.computeIfAbsent(tableName, _ -> new ArrayList<>()).add(row);
        return row;
    }

    private static String qualifyName(RelationDefinition relation, String name) {
        return Keywords.quoteIdentifier(relation.schemaName()) + "." + Keywords.quoteIdentifier(name);
    }

    private boolean isVisible(RelationDefinition relation) {
        return (relation instanceof SequenceDefinition
                        ? relations.findByName(searchPath, relation.name())
                        : SystemCatalog.searchRelation(catalog, searchPath, relation.name()))
                .filter(found -> found.id() == relation.id())
                .isPresent();
    }

    /** Returns the text of a {@code regclass} for {@code name}, which is that of {@code relation} or of its index or sequence. */
    private String getDisplayName(RelationDefinition relation, String name) {
        return isVisible(relation) ? Keywords.quoteIdentifier(name) : qualifyName(relation, name);
    }

    /** Adds {@code relation} itself or its index or sequence, and returns the row of {@code pg_class}. */
    private Map<String, Object> addClass(
            RelationDefinition relation,
            long oid,
            String name,
            List<ColumnDefinition> columns,
            Map<String, Object> objectValues) {

        addRow(
                        "wharf_objects",
                        Map.of(
                                "oid",
                                oid,
                                "qualified_name",
                                qualifyName(relation, name),
                                "column_names",
                                columns.stream().map(ColumnDefinition::name).toList(),
                                "is_visible",
                                isVisible(relation),
                                "display_name",
                                getDisplayName(relation, name)))
                .putAll(objectValues);
        int attributeCount = columns.size();
        if (relation instanceof TableDefinition table && oid == oids.getRelationOid(table)) {
            columns.forEach(column ->
                    addAttribute(oid, column.id(), column, PartitionRows.findIdentityKind(catalog, table, column)));
            table.listDroppedColumnIds()
                    .forEach(id -> addRow(
                            "pg_attribute",
                            Map.of(
                                    "attrelid",
                                    oid,
                                    "attnum",
                                    id,
                                    "attname",
                                    "........pg.dropped." + id + "........",
                                    "attisdropped",
                                    true)));
            attributeCount = table.nextColumnId() - 1;
        } else {
            IntStream.range(0, columns.size()).forEach(index -> addAttribute(oid, index + 1, columns.get(index), null));
        }
        Map<String, Object> row = addRow(
                "pg_class",
                Map.of(
                        "oid",
                        oid,
                        "relname",
                        name,
                        "relnamespace",
                        ObjectIdentifiers.getSchemaOid(relation.schemaName()),
                        "relnatts",
                        attributeCount,
                        "relpersistence",
                        SystemCatalog.isTemporarySchema(relation.schemaName()) ? "t" : "p"));
        ClusterInformation.Ownership ownership = cluster.getRelationOwnership(relation);
        return (oid == oids.getRelationOid(relation)
                        ? ownership
                        : new ClusterInformation.Ownership(ownership.ownerName(), List.of()))
                .addColumns(row, "relowner", "relacl");
    }

    private void addAttribute(
            long relationOid, int number, ColumnDefinition column, Identity.@Nullable Kind identityKind) {
        if (!buildsAttributes) {
            return;
        }
        SqlType type = column.type();
        int length = type.kind().getStorageLength();
        addRow(
                        "pg_attribute",
                        Map.of(
                                "attrelid",
                                relationOid,
                                "attname",
                                column.name(),
                                "attnum",
                                number,
                                "attnotnull",
                                column.notNull(),
                                "atthasdef",
                                column.defaultSql() != null || identityKind == Identity.Kind.SERIAL,
                                "attidentity",
                                identityKind == Identity.Kind.ALWAYS
                                        ? "a"
                                        : identityKind == Identity.Kind.BY_DEFAULT ? "d" : "",
                                "atthasmissing",
                                column.missingValueText() != null))
                .putAll(Map.of(
                        "attgenerated",
                        column.generation() == null
                                ? ""
                                : column.generation() == ColumnDefinition.Generation.STORED ? "s" : "v",
                        "atttypid",
                        column.getTypeOid(),
                        "attlen",
                        length,
                        "atttypmod",
                        column.domainId() == 0 ? type.encodeModifiers() : -1,
                        "attndims",
                        type.elementType() == null ? 0 : 1,
                        "attstorage",
                        TypeRows.getStorage(type),
                        "attcollation",
                        column.hasAsciiCollation() ? TypeRows.C_COLLATION_OID : TypeRows.getCollationOid(type)));
    }

    private void addRelation(RelationDefinition relation) {
        long oid = oids.getRelationOid(relation);

        switch (relation) {
            case UserObject _ -> {}
            case SequenceDefinition sequence -> addSequence(sequence, oid);
            case ViewDefinition view -> {
                addClass(view, oid, view.name(), view.columns(), Map.of())
                        .putAll(Map.of("relkind", "v", "relhasrules", true));
                addRow("pg_rewrite", Map.of("oid", oids.getRuleOid(view), "ev_class", oid));
            }
            case TableDefinition table -> {
                long sizeBytes =
                        SystemCatalog.isSystemSchema(table.schemaName()) ? 0 : cluster.getTableSizeBytes(table);
                addClass(
                                table,
                                oid,
                                table.name(),
                                table.columns(),
                                Map.of("size_bytes", sizeBytes, "sequence_names", listSequenceNames(table)))
                        .putAll(Map.of(
                                "relhasrules",
                                table.isMaterializedView(),
                                "relispopulated",
                                !(table.variant() instanceof Materialization materialization)
                                        || materialization.isPopulated(),
                                "relkind",
                                table.isMaterializedView() ? "m" : "r",
                                "relam",
                                HEAP_METHOD_OID,
                                "relreplident",
                                "d",
                                "relchecks",
                                table.checks().size(),
                                // Clients look for foreign keys only if this is set.
                                "relhastriggers",
                                !catalog.listReferences(table.id()).isEmpty(),
                                "relhasindex",
                                !table.listIndexNames().isEmpty()));
                for (ColumnDefinition column : table.columns()) {
                    addColumnConstraints(table, column);
                }
                table.checks().forEach(check -> addCheck(table, check));
                if (table.describeAsView() instanceof ViewDefinition view) {
                    addRow("pg_rewrite", Map.of("oid", oids.getRuleOid(view), "ev_class", oid));
                }
                catalog.listReferences(table.id()).stream()
                        .filter(reference -> reference.child().id() == table.id())
                        .forEach(this::addForeignKey);
                table.indexes().forEach(index -> addSecondaryIndex(table, index));
                if (!table.primaryKey().isEmpty()) {
                    addPrimaryKey(table);
                }
            }
        }
    }

    private List<String> listSequenceNames(TableDefinition table) {
        return table.columns().stream()
                .map(column -> sequenceNamesByColumn.getOrDefault(
                        new SequenceDefinition.OwningColumn(table.id(), column.id()), ""))
                .toList();
    }

    private void addSequence(SequenceDefinition sequence, long oid) {
        addClass(sequence, oid, sequence.name(), sequence.columns(), Map.of()).put("relkind", "S");
        SequenceDefinition.Options options = sequence.options();
        addRow(
                "pg_sequence",
                Map.of(
                        "seqrelid",
                        oid,
                        "seqtypid",
                        options.type().getOid(),
                        "seqstart",
                        options.start(),
                        "seqincrement",
                        options.increment(),
                        "seqmax",
                        options.maxValue(),
                        "seqmin",
                        options.minValue()));
        if (sequence.owningColumn() != null
                && (sequence.implicit() || !sequenceNamesByColumn.containsKey(sequence.owningColumn()))) {
            sequenceNamesByColumn.put(sequence.owningColumn(), qualifyName(sequence, sequence.name()));
        }
    }

    private @Nullable String formatDefault(TableDefinition table, ColumnDefinition column) {
        if (column.defaultSql() != null) {
            return column.generation() == null ? parenthesizeDefault(column.defaultSql()) : column.defaultSql();
        }
        return table.findIdentity(column)
                .filter(identity -> identity.kind() == Identity.Kind.SERIAL)
                .map(identity -> "nextval("
                        + SequenceReferences.formatReference(
                                relations.getSequence(table, identity).id()) + ")")
                .orElse(null);
    }

    /** PostgreSQL's CREATE TABLE accepts the operators that are keywords only in parentheses. */
    private static String parenthesizeDefault(String sql) {
        return Parser.hasOuterKeywordOperator(sql) ? "(" + sql + ")" : sql;
    }

    private void addColumnConstraints(TableDefinition table, ColumnDefinition column) {
        String defaultSql = formatDefault(table, column);
        if (defaultSql != null) {

            addRow(
                    "pg_attrdef",
                    Map.of(
                            "oid",
                            oids.getDefaultOid(table, column),
                            "adrelid",
                            oids.getRelationOid(table),
                            "adnum",
                            column.id(),
                            "adbin",
                            TypeRows.addLiteralCast(defaultSql, column.type())));
        }
        if (column.notNull()) {
            addConstraint(
                            table,
                            oids.getNotNullOid(table, column),
                            column.getNotNullName(table.name()),
                            "NOT NULL " + Keywords.quoteIdentifier(column.name()))
                    .putAll(Map.of("contype", "n", "conkey", List.of((long) column.id())));
        }
    }

    private Map<String, Object> addConstraint(TableDefinition table, long oid, String name, String definition) {

        addRow("wharf_objects", Map.of("oid", oid, "definition", definition));
        return addRow(
                "pg_constraint",
                Map.of(
                        "oid",
                        oid,
                        "conname",
                        name,
                        "connamespace",
                        ObjectIdentifiers.getSchemaOid(table.schemaName()),
                        "conrelid",
                        oids.getRelationOid(table)));
    }

    private void addCheck(TableDefinition table, CheckConstraint check) {

        addConstraint(table, oids.getCheckOid(table, check), check.name(), "CHECK (" + check.sql() + ")")
                .putAll(Map.of(
                        "contype",
                        "c",
                        "conkey",
                        check.columnIds().stream().map(Integer::longValue).toList()));
    }

    private void addForeignKey(TableReference reference) {
        String definition = ForeignKeyRows.formatDefinition(
                reference, getDisplayName(reference.parent(), reference.parent().name()));
        ForeignKeyRows.addColumns(
                reference,
                oids,
                addConstraint(
                        reference.child(),
                        oids.getForeignKeyOid(reference),
                        reference.key().name(),
                        definition));
    }

    private void addPrimaryKey(TableDefinition table) {
        long indexOid = oids.getPrimaryIndexOid(table);
        IndexColumns columns = new IndexColumns(table, table.describePrimaryKey());
        addIndex(columns, indexOid);
        addConstraint(
                        table,
                        oids.getPrimaryKeyOid(table),
                        table.getPrimaryKeyName(),
                        "PRIMARY KEY " + columns.formatKeys())
                .putAll(Map.of(
                        "contype",
                        "p",
                        "conindid",
                        indexOid,
                        "conkey",
                        columns.listColumnNumbers(),
                        "connoinherit",
                        true));
    }

    private void addSecondaryIndex(TableDefinition table, IndexDefinition index) {
        long indexOid = oids.getIndexOid(table, index);
        IndexColumns columns = new IndexColumns(table, index);
        addIndex(columns, indexOid);
        if (index.kind() == IndexDefinition.Kind.UNIQUE_CONSTRAINT) {
            addConstraint(
                            table,
                            oids.getUniqueConstraintOid(table, index),
                            index.name(),
                            columns.formatUniqueConstraint())
                    .putAll(Map.of(
                            "contype",
                            "u",
                            "conindid",
                            indexOid,
                            "conkey",
                            columns.listColumnNumbers().subList(0, index.keys().size()),
                            "connoinherit",
                            true));
        }
    }

    private void addIndex(IndexColumns description, long oid) {
        TableDefinition table = description.table();
        IndexDefinition index = description.index();
        List<ColumnDefinition> columns = description.listColumns();
        String definition = "CREATE %sINDEX %s ON %s %s"
                .formatted(
                        index.isUnique() ? "UNIQUE " : "",
                        Keywords.quoteIdentifier(index.name()),
                        qualifyName(table, table.name()),
                        description.formatClauses());
        addClass(
                        table,
                        oid,
                        index.name(),
                        columns,
                        Map.of(
                                "definition",
                                definition,
                                "index_columns",
                                description.listTexts(),
                                "size_bytes",
                                SystemCatalog.isSystemSchema(table.schemaName())
                                        ? 0
                                        : cluster.getIndexSizeBytes(table, index.name())))
                .putAll(Map.of(
                        "relkind",
                        "i",
                        "relam",
                        Objects.requireNonNull(SystemCatalog.INDEX_METHOD_OIDS.get(index.method()))));
        int keyCount = index.keys().size();
        Map<String, Object> row = addRow(
                "pg_index",
                Map.of(
                        "indexrelid",
                        oid,
                        "indrelid",
                        oids.getRelationOid(table),
                        "indnatts",
                        columns.size(),
                        "indnkeyatts",
                        keyCount,
                        "indisunique",
                        index.isUnique(),
                        "indisprimary",
                        index.kind() == IndexDefinition.Kind.PRIMARY_KEY,
                        "indkey",
                        description.listColumnNumbers(),
                        "indclass",
                        Collections.nCopies(keyCount, 0L),
                        "indoption",
                        index.keys().stream()
                                .map(key -> (key.descending() ? 1L : 0L) + (key.nullsFirst() ? 2L : 0L))
                                .toList(),
                        "indcollation",
                        columns.stream()
                                .limit(keyCount)
                                .map(column -> TypeRows.getCollationOid(column.type()))
                                .toList()));
        row.put("indnullsnotdistinct", index.nullsNotDistinct());
        Optional.ofNullable(index.predicateSql()).ifPresent(sql -> row.put("indpred", "(" + sql + ")"));
        index.keys().stream()
                .map(IndexDefinition.Key::expressionSql)
                .filter(Objects::nonNull)
                .reduce((left, right) -> left + ", " + right)
                .ifPresent(sql -> row.put("indexprs", sql));
    }
}
