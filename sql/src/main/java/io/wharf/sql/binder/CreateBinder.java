package io.wharf.sql.binder;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.Identity;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.ast.ColumnNames;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.command.Command;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.system.CatalogVectors;
import io.wharf.sql.system.ObjectNames;
import io.wharf.sql.system.SystemCatalog;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Binds CREATE SCHEMA, CREATE TABLE and CREATE VIEW. */
final class CreateBinder {

    private final BindContext context;
    private final SchemaCatalog catalog;
    private final RelationResolver relations;

    CreateBinder(BindContext context) {
        this.context = context;
        this.catalog = context.getEnvironment().catalog();
        this.relations = context.getRelations();
    }

    Command.ChangeSchema bindCreateSchema(SchemaSyntax.CreateSchema create) {
        String name = create.name();
        if (name.startsWith("pg_") && !name.equals(SystemCatalog.STATE_SCHEMA)) {
            throw new WharfException(SqlState.RESERVED_NAME, "unacceptable schema name \"" + name + "\"")
                    .withDetail("The prefix \"pg_\" is reserved for system schemas.");
        }
        if (catalog.getSchemaNames().contains(name) || SystemCatalog.isSystemSchema(name)) {
            return skipExisting(
                    "CREATE SCHEMA",
                    create.ifNotExists(),
                    new WharfException(SqlState.DUPLICATE_SCHEMA, "schema \"" + name + "\" already exists"));
        }
        return new Command.ChangeSchema("CREATE SCHEMA", List.of(new SchemaChange.CreateSchema(name)), List.of());
    }

    static Command.ChangeSchema skipExisting(String commandTag, boolean ifNotExists, WharfException error) {
        if (!ifNotExists) {
            throw error;
        }
        return new Command.ChangeSchema(commandTag, List.of(), List.of(error.getMessage() + ", skipping"));
    }

    static WharfException createDuplicateRelationError(String name) {
        return new WharfException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }

    String selectSchema(QualifiedName name, boolean temporary) {
        String schemaName = relations.findSchemaName(name);
        if (temporary || (schemaName != null && SystemCatalog.isTemporarySchema(schemaName))) {
            if (schemaName != null && !SystemCatalog.isTemporarySchema(schemaName)) {
                throw context.createError(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "cannot create temporary relation in non-temporary schema",
                        name.offset());
            }
            return relations.getTemporarySchemaName();
        }
        if (schemaName == null) {
            String firstName = context.getEnvironment().searchPath().stream()
                    .filter(candidate -> SystemCatalog.isTemporarySchema(candidate)
                            ? candidate.equals(SystemCatalog.TEMPORARY_SCHEMA_ALIAS)
                            : catalog.getSchemaNames().contains(candidate))
                    .findFirst()
                    .orElseThrow(() -> context.createError(
                            SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in", name.offset()));
            if (SystemCatalog.isTemporarySchema(firstName)) {
                throw WharfException.createUnsupported(
                        "creating a relation without TEMPORARY or a schema while search_path starts with pg_temp");
            }
            return firstName;
        }
        RelationResolver.checkUserSchema(schemaName);
        if (!catalog.getSchemaNames().contains(schemaName)) {
            throw context.createError(
                    SqlState.INVALID_SCHEMA_NAME, "schema \"" + schemaName + "\" does not exist", name.offset());
        }
        return schemaName;
    }

    /** Returns the command that creates {@code relation}, or that skips it if its name is taken. */
    Command.ChangeSchema createRelation(String commandTag, RelationDefinition relation, boolean ifNotExists) {
        if (ObjectNames.findOwner(catalog, relation.schemaName(), relation.name())
                .isPresent()) {
            return skipExisting(commandTag, ifNotExists, createDuplicateRelationError(relation.name()));
        }
        SchemaChange create = new SchemaChange.CreateRelation(relation);
        return new Command.ChangeSchema(
                commandTag,
                catalog.getSchemaNames().contains(relation.schemaName())
                        ? List.of(create)
                        : List.of(new SchemaChange.CreateSchema(relation.schemaName()), create),
                relation instanceof TableDefinition table
                        ? RetentionBinder.describeChange(table.withRetention(null), table)
                        : List.of());
    }

    private TableBuilder startTable(SchemaSyntax.NewRelation relation) {
        return new TableBuilder(context, defineEmptyTable(relation));
    }

    /** Returns a table with a new id, the name of {@code relation}, and no columns. */
    TableDefinition defineEmptyTable(SchemaSyntax.NewRelation relation) {
        return new TableDefinition(
                GeneratedIds.generateId(),
                selectSchema(relation.name(), relation.temporary()),
                relation.name().getLastPart(),
                List.of(),
                List.of(),
                1);
    }

    Command bindCreateTable(SchemaSyntax.CreateTable create) {
        TableDefinition emptyTable = defineEmptyTable(create.relation());
        relations.setCreatedTable(emptyTable);
        TableBuilder builder = new TableBuilder(context, emptyTable);
        String tableName = create.relation().name().getLastPart();
        if (create.relation().ifNotExists()
                && ObjectNames.findOwner(catalog, builder.getSchemaName(), tableName)
                        .isPresent()) {
            return skipExisting("CREATE TABLE", true, createDuplicateRelationError(tableName));
        }

        List<SchemaSyntax.PrimaryKeyElement> keys = new ArrayList<>();
        List<SchemaSyntax.ForeignKeyElement> foreignKeys = new ArrayList<>();
        List<SchemaSyntax.CheckElement> checks = new ArrayList<>();
        List<SchemaSyntax.UniqueElement> uniqueConstraints = new ArrayList<>();
        for (SchemaSyntax.TableElement element : create.elements()) {
            switch (element) {
                case SchemaSyntax.ColumnElement column -> {
                    builder.addColumn(column);
                    checks.addAll(column.checks());
                    foreignKeys.addAll(column.foreignKeys());
                    uniqueConstraints.addAll(column.uniqueConstraints());
                }
                case SchemaSyntax.CheckElement check -> checks.add(check);
                case SchemaSyntax.ForeignKeyElement key -> foreignKeys.add(key);
                case SchemaSyntax.LikeElement like -> copyColumns(like, builder);
                case SchemaSyntax.PrimaryKeyElement key -> keys.add(key);
                case SchemaSyntax.UniqueElement unique -> uniqueConstraints.add(unique);
                case SchemaSyntax.UniqueUsingIndex _ ->
                    throw new WharfException(
                            SqlState.FEATURE_NOT_SUPPORTED, "cannot use an existing index in CREATE TABLE");
            }
        }
        for (SchemaSyntax.ColumnElement column :
                Iterables.filter(create.elements(), SchemaSyntax.ColumnElement.class)) {
            if (column.generation() != null) {
                builder.setExpression(column.name().name(), column.defaultClause());
            }
        }
        checks.forEach(builder::addCheck);
        keys.forEach(builder::setPrimaryKey);
        builder.addUniqueConstraints(uniqueConstraints);
        foreignKeys.forEach(new ForeignKeyBinder(context, builder)::addKey);
        builder.applyParameters(create.relation().parameters());
        return ForeignKeyChanges.completeChanges(
                context, createRelation("CREATE TABLE", builder.build(), false), false);
    }

    private void copyColumns(SchemaSyntax.LikeElement like, TableBuilder builder) {
        RelationDefinition source = relations.resolveScanned(like.source());
        if (source instanceof SequenceDefinition) {
            DropBinder.checkKind(source, SchemaSyntax.ObjectKind.TABLE);
        }
        for (ColumnDefinition column : source.columns()) {
            boolean copiesExpression = column.generation() == null ? like.withDefaults() : like.withGenerated();
            builder.addColumn(
                    column.name(),
                    column.type(),
                    column.notNull(),
                    copiesExpression ? column.defaultSql() : null,
                    column.hasAsciiCollation());
            builder.replaceColumn(
                    column.name(),
                    copy -> copy.withType(column.type(), column.domainId())
                            .withGeneration(copiesExpression ? column.generation() : null));
        }
        Map<Integer, Integer> copiedIds = mapColumnIds(source, builder);
        if (like.withComments()) {
            source.comments()
                    .forEach((id, text) -> Optional.ofNullable(copiedIds.get(id))
                            .ifPresent(copiedId -> builder.setComment(copiedId, text)));
        }
        if (source instanceof TableDefinition table) {
            copyIdentities(like, table, builder);
            // The constraints and indexes of a partition are stored in its partitioned table.
            TableDefinition storageTable = catalog.getStorageTable(table);
            copyConstraints(like, storageTable, builder);
            if (like.withIndexes()) {
                Map<Integer, Integer> idsByStorageId = mapColumnIds(storageTable, builder);
                storageTable
                        .indexes()
                        .forEach(index -> IndexBinder.addUnnamedIndex(
                                catalog, builder, index.mapColumns(idsByStorageId::get, UnaryOperator.identity())));
            }
        }
    }

    /** Maps each column id of {@code source} to the id of the column of {@code builder} that has the same name. */
    private static Map<Integer, Integer> mapColumnIds(RelationDefinition source, TableBuilder builder) {
        return source.columns().stream()
                .collect(Collectors.toMap(
                        ColumnDefinition::id,
                        column -> builder.getColumn(column.name()).id()));
    }

    private void copyIdentities(SchemaSyntax.LikeElement like, TableDefinition table, TableBuilder builder) {
        for (ColumnDefinition column : table.columns()) {
            table.findIdentity(column).ifPresent(identity -> {
                if (identity.kind() == Identity.Kind.SERIAL && like.withDefaults()) {
                    builder.shareIdentity(column.name(), identity);
                } else if (identity.kind() != Identity.Kind.SERIAL && like.withIdentities()) {
                    builder.addIdentity(
                            column.name(),
                            new SchemaSyntax.IdentityClause(identity.kind(), identity.start(), identity.increment()));
                }
            });
        }
    }

    private void copyConstraints(SchemaSyntax.LikeElement like, TableDefinition table, TableBuilder builder) {
        if (like.withChecks()) {
            table.checks().forEach(builder::copyCheck);
        }
        if (like.withIndexes() && !table.primaryKey().isEmpty()) {
            int offset = like.source().offset();
            builder.setPrimaryKey(new SchemaSyntax.PrimaryKeyElement(
                    null,
                    table.primaryKey().stream()
                            .map(index ->
                                    new Identifier(table.columns().get(index).name(), offset))
                            .toList(),
                    offset));
        }
    }

    /** Returns the table that has the columns of {@code query}, whose plan is {@code plan}. */
    private TableDefinition defineColumns(
            SchemaSyntax.NewRelation relation,
            List<Identifier> aliases,
            BoundQuery query,
            Plan plan,
            DeclaredTypes declaredTypes) {
        List<String> names = query.names();
        if (aliases.size() > names.size()) {
            throw new WharfException(SqlState.SYNTAX_ERROR, "too many column names were specified");
        }
        TableBuilder builder = startTable(relation);
        Iterator<SqlType> types = declaredTypes.findColumnTypes().iterator();
        Iterator<Expression> outputs = Field.referenceSymbols(plan.outputs()).iterator();
        ColumnNames.applyAliases(names, aliases, "query")
                .forEach(name -> builder.addColumn(
                        name, types.next(), false, null, context.getCollations().isAscii(List.of(outputs.next()))));
        Streams.forEachPair(
                builder.build().columns().stream(),
                query.domainIds().stream(),
                (column, domainId) -> new UserTypes(context)
                        .findDomain(domainId)
                        .ifPresent(domain -> builder.replaceColumn(
                                column.name(), base -> base.withType(domain.getValueType(), domainId))));
        return builder.build();
    }

    Command bindCreateTableAs(SchemaSyntax.CreateTableAs create, UnaryOperator<TableDefinition> completeDefinition) {
        BoundQuery query = context.getOtherDatabases()
                .convertEnumsToText(QueryBinder.bindQuery(context, create.query(), Scope.EMPTY));
        Plan plan = query.toPlan(context);
        plan.getOutputTypes().forEach(context.getTextForms()::checkType);
        if (plan.getOutputTypes().stream().anyMatch(CatalogVectors::isZeroBased)) {
            throw WharfException.createUnsupported("a table column of type int2vector or oidvector")
                    .withHint("Cast the value to text.");
        }
        TableDefinition table = RetentionBinder.applyParameters(
                completeDefinition.apply(defineColumns(
                        create.relation(),
                        create.columnNames(),
                        query,
                        plan,
                        DeclaredTypes.createForResult(context, plan))),
                create.relation().parameters());
        Command.ChangeSchema change = createRelation(
                !table.isMaterializedView() ? "CREATE TABLE AS" : "CREATE MATERIALIZED VIEW",
                table,
                create.relation().ifNotExists());
        boolean inserts = create.withData() && !change.changes().isEmpty();
        // A value of a past version may precede the constraints of its domain. Under unchanged constraints, a NULL
        // comes from an outer join.
        boolean hasDomainValues = context.getPastTables().listTables().isEmpty();
        WriteTarget target = new WriteTarget(context, table, null).skipDomainChecks(_ -> hasDomainValues);
        target.setDomainTests((index, value) -> context.getPastTables()
                        .hasNewConstraint(table.columns().get(index).domainId())
                ? Expressions.TRUE
                : new Expression.Not(new Expression.IsNull(context.repeatExpression(value))));
        return new Command.CreateTableAs(
                change,
                inserts
                        ? InsertBinder.createInsert(context, target, List.of(), BoundQuery.of(plan, query.names()))
                        : null);
    }

    Command bindCreateView(SchemaSyntax.CreateView create) {
        context.markAsDefinitionOnly();
        context.getZonedLiterals().startRecording();
        BoundQuery query = QueryBinder.bindQuery(context, create.query(), Scope.EMPTY);
        Plan plan = query.toPlan(context);
        if (!context.getParameters().getResolvedTypes().isEmpty()) {
            throw new WharfException(SqlState.UNDEFINED_PARAMETER, "a view cannot have parameters");
        }
        if (!context.getPastTables().listTables().isEmpty()) {
            throw WharfException.createUnsupported("AS OF in a view");
        }
        List<RelationDefinition> dependencies = relations.getScannedRelations();
        boolean temporary = create.relation().temporary()
                || dependencies.stream().anyMatch(relation -> SystemCatalog.isTemporarySchema(relation.schemaName()));
        TableDefinition shape = defineColumns(
                new SchemaSyntax.NewRelation(create.relation().name(), temporary, false),
                create.columnNames(),
                query,
                plan,
                DeclaredTypes.createForView(context, plan));
        RelationDefinition replaced = create.orReplace()
                ? catalog.findRelation(shape.schemaName(), shape.name()).orElse(null)
                : null;
        ViewDefinition view = new ViewDefinition(
                replaced == null ? shape.id() : replaced.id(),
                shape.schemaName(),
                shape.name(),
                shape.columns(),
                context.getZonedLiterals().finishRecording(create.querySql(), create.queryOffset()),
                relations.getDependencies().listDependencies(),
                replaced == null ? Map.of() : replaced.comments(),
                create.options(),
                null);
        if (replaced == null) {
            return createRelation("CREATE VIEW", view, false);
        }
        checkReplacement(replaced, view);
        return new Command.ChangeSchema("CREATE VIEW", List.of(new SchemaChange.AlterRelation(view)), List.of());
    }

    /** Returns the column types that the query of {@code view} would get today. */
    private List<SqlType> deriveColumnTypes(ViewDefinition view) {
        return DeclaredTypes.createForView(context, relations.expandView(view).toPlan(context))
                .findColumnTypes();
    }

    private void checkReplacement(RelationDefinition replaced, ViewDefinition view) {
        DropBinder.checkKind(replaced, SchemaSyntax.ObjectKind.VIEW);
        if (replaced.isStream()) {
            throw new WharfException(SqlState.WRONG_OBJECT_TYPE, "\"" + replaced.name() + "\" is a stream");
        }
        if (view.columns().size() < replaced.columns().size()) {
            throw new WharfException(SqlState.INVALID_TABLE_DEFINITION, "cannot drop columns from view");
        }
        for (int index = 0; index < replaced.columns().size(); index++) {
            ColumnDefinition before = replaced.columns().get(index);
            ColumnDefinition after = view.columns().get(index);
            if (!before.name().equals(after.name())) {
                throw new WharfException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "cannot change name of view column \"" + before.name() + "\" to \"" + after.name() + "\"");
            } else if (before.domainId() != after.domainId()
                    && relations.expandView((ViewDefinition) replaced).getDomainId(index) != after.domainId()) {
                throw new WharfException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "cannot change data type of view column \"" + before.name() + "\" from or to a domain");
            } else if (after.domainId() == 0
                    && !before.type().equals(after.type())
                    && !deriveColumnTypes((ViewDefinition) replaced).get(index).equals(after.type())) {
                throw new WharfException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "cannot change data type of view column \"" + before.name() + "\" from " + before.type()
                                + " to " + after.type());
            }
        }
        if (DropBinder.addDependentViews(catalog, List.of(replaced)).stream()
                .anyMatch(dependent -> view.dependencyIds().contains(dependent.id()))) {
            throw WharfException.createUnsupported("a view that refers to itself");
        }
    }
}
