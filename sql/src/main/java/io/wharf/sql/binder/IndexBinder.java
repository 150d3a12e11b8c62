package io.wharf.sql.binder;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.ProjectionDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeKind;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.command.Command;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.parser.ColumnRenaming;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.system.IndexColumns;
import io.wharf.sql.system.ObjectNames;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Binds CREATE, ALTER and DROP INDEX, which change only the definition of the table. */
final class IndexBinder {
    private final BindContext context;
    private final SchemaCatalog catalog;
    private final Map<Long, TableBuilder> buildersByTableId = new LinkedHashMap<>();
    private final List<String> notices = new ArrayList<>();

    IndexBinder(BindContext context) {
        this.context = context;
        this.catalog = context.getEnvironment().catalog();
    }

    /** Adds {@code index} under the name that PostgreSQL gives an unnamed one. */
    static void addUnnamedIndex(SchemaCatalog catalog, TableBuilder builder, IndexDefinition index) {
        TableDefinition table = builder.build();
        List<String> names = new ArrayList<>();
        for (ColumnDefinition column : new IndexColumns(table, index).listColumns()) {
            String name = column.name();
            for (int number = 1; names.contains(name); number++) {
                name = column.name() + number;
            }
            names.add(name);
        }
        builder.addIndex(index.withName(ObjectNames.generateName(
                table.name(),
                String.join("_", names),
                index.kind() == IndexDefinition.Kind.UNIQUE_CONSTRAINT ? "key" : "idx",
                name -> ObjectNames.isUsed(catalog, table, name))));
    }

    Command bindCreate(SchemaSyntax.CreateIndex create) {
        RelationDefinition relation = context.getRelations().resolveRelation(create.tableName());
        DropBinder.checkHasRows(relation);
        TableDefinition table = (TableDefinition) relation;
        IndexDefinition index = defineIndex(table, create);
        if (create.name() == null) {
            addUnnamedIndex(catalog, editTable(table), index);
        } else if (create.ifNotExists() && ObjectNames.isUsed(catalog, table, create.name())) {
            notices.add(CreateBinder.createDuplicateRelationError(create.name()).getMessage() + ", skipping");
        } else {
            editTable(table).addIndex(index.withName(create.name()));
        }
        return createCommand("CREATE INDEX");
    }

    private IndexDefinition defineIndex(TableDefinition table, SchemaSyntax.CreateIndex create) {
        IndexMethods.checkMethod(create.method(), create.unique());
        List<Symbol> symbols = context.createSymbols(table.getColumnTypes());
        ExpressionBinder binder = createExpressionBinder(context, table, Field.referenceSymbols(symbols));
        Function<Symbol, Integer> getColumnId =
                symbol -> table.columns().get(symbols.indexOf(symbol)).id();
        List<Expression> expressions = new ArrayList<>();
        List<IndexDefinition.Key> keys = new ArrayList<>();
        for (SchemaSyntax.IndexKey key : create.keys()) {
            context.getZonedLiterals().startRecording();
            expressions.add(binder.bindTyped(key.value().expression()));
            IndexMethods.checkOperatorClass(
                    key.operatorClass(), create.method(), expressions.getLast().type());
            String sql = getStoredText(table, key.value(), expressions.getLast(), create.unique());
            Integer columnId = expressions.getLast() instanceof Expression.Column column
                    ? getColumnId.apply(column.symbol())
                    : null;
            keys.add(new IndexDefinition.Key(
                    columnId == null ? 0 : columnId,
                    columnId == null ? sql : null,
                    key.operatorClass(),
                    key.descending(),
                    key.nullsFirst()));
        }
        SchemaSyntax.SourceExpression predicate = create.predicate();
        String predicateSql = null;
        if (predicate != null) {
            context.getZonedLiterals().startRecording();
            expressions.add(binder.bindCondition(predicate.expression(), "WHERE"));
            predicateSql = getStoredText(table, predicate, expressions.getLast(), create.unique());
        }
        expressions.forEach(IndexBinder::checkExpression);
        List<Integer> includedIds = create.includedNames().stream()
                .map(name ->
                        new TableBuilder(context, table).getColumn(name.name()).id())
                .toList();
        Stream<Integer> readIds = expressions.stream()
                .flatMap(expression -> Expressions.getReferencedSymbols(expression).stream())
                .map(getColumnId);
        IndexDefinition index = new IndexDefinition(
                "",
                create.method(),
                keys,
                includedIds,
                predicateSql,
                Stream.concat(readIds, includedIds.stream()).distinct().toList(),
                create.unique() ? IndexDefinition.Kind.UNIQUE_INDEX : IndexDefinition.Kind.PLAIN,
                create.nullsNotDistinct(),
                null);
        ZoneId sessionZone = context.getEnvironment().timeZone();
        if (create.unique() && IndexZones.hasOverriddenConstant(expressions, sessionZone)) {
            IndexZones.requirePinned(
                    expressions,
                    BoundIndex.bindIndex(context, table, index, Field.referenceSymbols(symbols)),
                    sessionZone);
        }
        return create.method().equals(ProjectionDefinition.METHOD)
                ? new ProjectionBinder(context, table, index).bindOptions(create.options())
                : index;
    }

    private String getStoredText(
            TableDefinition table, SchemaSyntax.SourceExpression source, Expression expression, boolean isUnique) {
        // Entries are computed in UTC. A query in another zone just does not match a plain index, but a unique one
        // would constrain other rows.
        if (isUnique && context.getZonedLiterals().hasZoneDependentCast()) {
            throw createMutabilityError();
        }
        String sql = ColumnRenaming.removeQualifier(
                context.getZonedLiterals().finishRecording(source.sql(), source.sqlOffset()), table.name());
        return isUnique
                ? IndexZones.pinText(sql, expression, context.getEnvironment().timeZone())
                : sql;
    }

    static ExpressionBinder createExpressionBinder(BindContext context, TableDefinition table, List<Expression> row) {
        return new ExpressionBinder(
                context,
                Scope.EMPTY.createChild(Namespace.of(table.name(), context.createFields(table, row))),
                Clause.of("index expressions"));
    }

    @CanIgnoreReturnValue
    static Expression checkExpression(Expression expression) {
        Checks.rejectSubqueries(expression, "index expression");
        if (!isImmutable(expression)) {
            throw createMutabilityError();
        }
        return expression;
    }

    static boolean isImmutable(Expression expression) {
        return Expressions.getVolatility(expression) == Volatility.IMMUTABLE
                && !Expressions.anyMatch(expression, IndexBinder::isSettingDependentCast);
    }

    private static WharfException createMutabilityError() {
        return new WharfException(
                SqlState.INVALID_OBJECT_DEFINITION, "functions in index expression must be marked IMMUTABLE");
    }

    /** In PostgreSQL, the text of these types depends on {@code DateStyle} or {@code IntervalStyle}, and a timestamptz on the zone. */
    private static boolean isSettingDependentCast(Expression expression) {
        if (!(expression instanceof Expression.Cast cast)) {
            return false;
        }
        List<TypeKind> kinds = List.of(cast.type().kind(), cast.operand().type().kind());
        if (ZonedLiterals.hasTimeZone(cast.type())
                != ZonedLiterals.hasTimeZone(cast.operand().type())) {
            return true;
        }
        return !Collections.disjoint(
                        kinds, List.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.INTERVAL, TypeKind.ARRAY))
                && !Collections.disjoint(kinds, List.of(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.CHAR));
    }

    Command bindRename(SchemaSyntax.RenameIndex rename) {
        findTable(rename.name(), rename.ifExists(), SqlState.UNDEFINED_TABLE)
                .ifPresent(table -> editTable(table).renameIndex(rename.name().getLastPart(), rename.newName()));
        return CommentBinder.keepComments(
                catalog, createCommand("ALTER INDEX"), rename.name().getLastPart(), rename.newName());
    }

    Command bindDrop(SchemaSyntax.DropIndex drop) {
        for (QualifiedName name : drop.names()) {
            findTable(name, drop.ifExists(), SqlState.UNDEFINED_OBJECT)
                    .ifPresent(table -> editTable(table).dropIndex(name.getLastPart()));
        }
        return ForeignKeyChanges.completeChanges(context, createCommand("DROP INDEX"), drop.cascade());
    }

    List<TableDefinition> resolveReindexTargets(Command.Reindex command) {
        QualifiedName name =
                command.nameParts().isEmpty() ? null : new QualifiedName(command.nameParts(), BindContext.NO_OFFSET);
        if (name != null && command.target() == Command.Reindex.Target.INDEX) {
            return findTable(name, false, SqlState.UNDEFINED_TABLE).stream().toList();
        } else if (name != null && command.target() == Command.Reindex.Target.TABLE) {
            RelationDefinition relation = context.getRelations().resolveRelation(name);
            DropBinder.checkHasRows(relation);
            return catalog.findRelation(relation.id()).map(TableDefinition.class::cast).stream()
                    .toList();
        }
        String schemaName = name != null && command.target() == Command.Reindex.Target.SCHEMA ? name.toString() : null;
        if (schemaName != null && !catalog.getSchemaNames().contains(schemaName)) {
            throw new WharfException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + schemaName + "\" does not exist");
        } else if (schemaName == null
                && name != null
                && !name.toString().equals(context.getEnvironment().databaseName())) {
            throw new WharfException(SqlState.FEATURE_NOT_SUPPORTED, "can only reindex the currently open database");
        }
        return catalog.getRelations().stream()
                .filter(relation -> relation instanceof TableDefinition
                        && (schemaName == null || relation.schemaName().equals(schemaName)))
                .map(TableDefinition.class::cast)
                .toList();
    }

    /** Returns the table of the index {@code name}. If there is none, fails with {@code missingState} unless {@code ifExists}. */
    Optional<TableDefinition> findTable(QualifiedName name, boolean ifExists, SqlState missingState) {
        String schemaName = context.getRelations().findSchemaName(name);
        String indexName = name.getLastPart();
        Optional<RelationDefinition> owner = (schemaName == null
                        ? context.getEnvironment().searchPath()
                        : List.of(schemaName))
                .stream()
                        .flatMap(candidate -> ObjectNames.findOwner(catalog, candidate, indexName).stream())
                        .findFirst();
        if (owner.isEmpty()) {
            String message = "index \"" + indexName + "\" does not exist";
            if (!ifExists) {
                throw new WharfException(missingState, message);
            }
            notices.add(message + ", skipping");
        } else if (owner.get().name().equals(indexName)) {
            throw new WharfException(SqlState.WRONG_OBJECT_TYPE, "\"" + indexName + "\" is not an index");
        }
        return owner.map(TableDefinition.class::cast);
    }

    private TableBuilder editTable(TableDefinition table) {
        return buildersByTableId.computeIfAbsent(table.id(), _ -> new TableBuilder(context, table));
    }

    private Command.ChangeSchema createCommand(String commandTag) {
        return new Command.ChangeSchema(
                commandTag,
                buildersByTableId.values().stream()
                        .<SchemaChange>map(builder -> new SchemaChange.AlterRelation(builder.build()))
                        .toList(),
                notices);
    }
}
