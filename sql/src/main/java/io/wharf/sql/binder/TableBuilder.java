package io.wharf.sql.binder;

import com.google.common.collect.Streams;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ForeignKey;
import io.wharf.data.Identity;
import io.wharf.data.IndexDefinition;
import io.wharf.data.RowRetention;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeKind;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.parser.ColumnRenaming;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.parser.SequenceReferences;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.system.ObjectNames;
import io.wharf.sql.system.RelationIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table definition that CREATE TABLE or ALTER TABLE is editing. */
final class TableBuilder {
    private static final int MAX_COLUMN_COUNT = 1600;

    private final BindContext context;
    private final TableDefinition original;
    private final List<ColumnDefinition> columns;
    private final List<CheckConstraint> checks;
    private final List<Identity> identities;
    private final List<IndexDefinition> indexes;
    private final List<ForeignKey> foreignKeys;
    private final Map<Integer, String> comments;
    private List<Integer> keyColumnIds;
    private @Nullable String keyName;
    private int nextColumnId;
    private @Nullable RowRetention retention;

    TableBuilder(BindContext context, TableDefinition original) {
        this.context = context;
        this.original = original;
        this.columns = new ArrayList<>(original.columns());
        this.checks = new ArrayList<>(original.checks());
        this.identities = new ArrayList<>(original.identities());
        this.keyColumnIds = original.primaryKey().stream()
                .map(index -> original.columns().get(index).id())
                .toList();
        this.indexes = new ArrayList<>(original.indexes());
        this.foreignKeys = new ArrayList<>(original.foreignKeys());
        this.comments = new HashMap<>(original.comments());
        this.keyName = original.primaryKey().isEmpty() ? null : original.getPrimaryKeyName();
        this.nextColumnId = original.nextColumnId();
        this.retention = original.retention();
    }

    TableDefinition build() {
        if (columns.isEmpty()) {
            throw WharfException.createUnsupported("a table without columns");
        }
        List<Integer> columnIds = columns.stream().map(ColumnDefinition::id).toList();
        TableDefinition table = new TableDefinition(
                original.id(),
                original.schemaName(),
                original.name(),
                List.copyOf(columns),
                keyColumnIds.stream().map(columnIds::indexOf).toList(),
                nextColumnId,
                List.copyOf(checks),
                List.copyOf(identities),
                keyName,
                List.copyOf(indexes),
                Map.copyOf(comments),
                List.copyOf(foreignKeys),
                original.variant(),
                retention);
        RetentionBinder.checkColumn(table);
        new GeneratedColumns(context, table).checkKeys();
        return table;
    }

    /** Returns the mutable list of the foreign keys. */
    List<ForeignKey> getForeignKeys() {
        return foreignKeys;
    }

    void applyParameters(SchemaSyntax.StorageParameters parameters) {
        retention = RetentionBinder.applyParameters(build(), parameters).retention();
    }

    String getSchemaName() {
        return original.schemaName();
    }

    Optional<ColumnDefinition> findColumn(String name) {
        return columns.stream().filter(column -> column.name().equals(name)).findFirst();
    }

    ColumnDefinition getColumn(String name) {
        return findColumn(name)
                .orElseThrow(
                        () -> new WharfException(SqlState.UNDEFINED_COLUMN, describeColumn(name) + " does not exist"));
    }

    String describeColumn(String name) {
        return "column \"" + name + "\" of relation \"" + original.name() + "\"";
    }

    private void checkNameIsFree(String name) {
        if (findColumn(name).isPresent()) {
            throw new WharfException(
                    SqlState.DUPLICATE_COLUMN,
                    original.columns().isEmpty()
                            ? "column \"" + name + "\" specified more than once"
                            : describeColumn(name) + " already exists");
        }
    }

    void addColumn(String name, SqlType type, boolean notNull, @Nullable String defaultSql, boolean hasAsciiCollation) {
        checkNameIsFree(name);
        if (columns.size() == MAX_COLUMN_COUNT) {
            throw new WharfException(
                    SqlState.TOO_MANY_COLUMNS, "tables can have at most " + MAX_COLUMN_COUNT + " columns");
        }
        columns.add(
                new ColumnDefinition(nextColumnId++, name, type, notNull, defaultSql, null, hasAsciiCollation, null));
    }

    private static void checkColumnType(SqlType type) {
        if (TextForms.isUnboundedChar(type)) {
            throw WharfException.createUnsupported("a column of type bpchar without a length")
                    .withHint("Use text or char(n).");
        }
    }

    private static void checkKeyType(SqlType type) {
        if (Set.of(TypeKind.JSON, TypeKind.JSONB, TypeKind.ARRAY, TypeKind.INTERVAL)
                .contains(type.kind())) {
            throw WharfException.createUnsupported("a primary key column of type " + type);
        }
    }

    /** Replaces the column that has the name of {@code column}. Its key, generator and CHECK constraints must accept the new type. */
    void changeType(ColumnDefinition column) {
        checkColumnType(column.type());
        if (keyColumnIds.contains(column.id())) {
            checkKeyType(column.type());
        }
        TableDefinition previous = build();
        replaceColumn(column.name(), _ -> column);
        TableDefinition altered = build();
        altered.findIdentity(column).ifPresent(identity -> Identities.checkRange(column, identity.restart()));
        checks.replaceAll(check -> Checks.keepLiteralTypes(context, previous, check, altered));
    }

    void addColumn(SchemaSyntax.ColumnElement element) {
        checkColumnType(element.type());

        addColumn(element.name().name(), element.type(), element.notNull(), null, element.hasAsciiCollation());
        replaceColumn(
                element.name().name(),
                column -> new UserTypes(context)
                        .resolveType(column, element.type())
                        .withNotNullName(element.notNullName())
                        .withGeneration(element.generation()));
        // The caller sets a generation expression, which may name later columns.
        if (element.generation() == null) {
            setDefault(element.name().name(), element.defaultClause());
        }
        if (element.identity() != null) {
            addIdentity(element.name().name(), element.identity());
        }
        if (element.primaryKey() != null) {
            setPrimaryKey(element.primaryKey());
        }
    }

    void addIdentity(String columnName, SchemaSyntax.IdentityClause clause) {
        Identity identity = Identities.createIdentity(getColumn(columnName), clause);
        QualifiedName name = clause.sequenceName();
        if (name != null) {
            if (name.getQualifier() != null && !getSchemaName().equals(name.getQualifier())) {
                throw WharfException.createUnsupported("an identity sequence in another schema than its table");
            } else if (RelationIndex.of(context.getEnvironment().catalog())
                    .findByName(List.of(getSchemaName()), name.getLastPart())
                    .isPresent()) {
                throw CreateBinder.createDuplicateRelationError(name.getLastPart());
            }
            identity = identity.withSequenceName(checkIndexName(name.getLastPart()));
        }
        identities.add(identity);
    }

    void convertToIdentity(String columnName, SchemaSyntax.IdentityClause clause) {
        ColumnDefinition column = getColumn(columnName);
        if (!column.notNull()
                || column.defaultSql() != null
                || build().findIdentity(column).isPresent()) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    describeColumn(columnName)
                            + " must be NOT NULL, without a default or an identity, before identity can be added");
        }
        addIdentity(columnName, clause);
    }

    /** Returns the column's identity, unless it is that of a serial type. */
    Optional<Identity> findDeclaredIdentity(String columnName) {
        int columnId = getColumn(columnName).id();
        return identities.stream()
                .filter(identity -> identity.columnId() == columnId && identity.kind() != Identity.Kind.SERIAL)
                .findFirst();
    }

    /** Drops the identity if {@code kind} is null. */
    void changeIdentity(String columnName, Identity.@Nullable Kind kind) {
        Identity identity = findDeclaredIdentity(columnName).orElseThrow(() -> createNoIdentityError(columnName));
        if (kind == null) {
            identities.remove(identity);
        } else {
            identities.set(identities.indexOf(identity), identity.withKind(kind));
        }
    }

    private WharfException createNoIdentityError(String columnName) {
        return new WharfException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, describeColumn(columnName) + " is not an identity column");
    }

    /** Makes a column take its values from the counter of {@code source}, a column of another table. */
    void shareIdentity(String columnName, Identity source) {
        identities.add(new Identity(
                getColumn(columnName).id(),
                source.kind(),
                source.counterId(),
                source.start(),
                source.restart(),
                source.increment(),
                source.sourceTableId(),
                source.trusted(),
                null));
    }

    /** Restarts at {@code value}, or at the start value if it is null. */
    void restartIdentity(String columnName, @Nullable Long value) {
        ColumnDefinition column = getColumn(columnName);
        Identity identity = build().findIdentity(column).orElseThrow(() -> createNoIdentityError(columnName));
        identities.set(
                identities.indexOf(identity),
                Identities.restartIdentity(column, identity, value == null ? identity.start() : value));
    }

    void addCheck(SchemaSyntax.CheckElement element) {
        checks.add(Checks.createConstraint(context, build(), element));
    }

    /** Adds the constraint {@code check} of another table. */
    void copyCheck(CheckConstraint check) {
        checks.add(Checks.copyConstraint(context, build(), check));
    }

    /** Returns false if there is no CHECK constraint {@code name}. */
    boolean dropCheck(String name) {
        return checks.removeIf(check -> check.name().equals(name));
    }

    private void rejectIdentity(String columnName) {
        if (findDeclaredIdentity(columnName).isPresent()) {
            throw new WharfException(SqlState.SYNTAX_ERROR, describeColumn(columnName) + " is an identity column");
        }
    }

    void dropColumn(String name) {
        ColumnDefinition column = getColumn(name);
        columns.remove(column);
        comments.remove(column.id());
        retention = retention != null && retention.columnId() == column.id() ? null : retention;
        foreignKeys.removeIf(key -> key.columnIds().contains(column.id()));
        indexes.removeIf(index -> index.columnIds().contains(column.id()));
        checks.removeIf(check -> check.columnIds().contains(column.id()));
        identities.removeIf(identity -> identity.columnId() == column.id());
        if (keyColumnIds.contains(column.id())) {
            dropPrimaryKey();
        }
    }

    void replaceColumn(String name, UnaryOperator<ColumnDefinition> change) {
        ColumnDefinition column = getColumn(name);
        columns.set(columns.indexOf(column), change.apply(column));
    }

    void renameColumn(String name, String newName) {
        TableDefinition previous = build();
        replaceColumn(name, column -> {
            checkNameIsFree(newName);
            return column.withName(newName);
        });
        UnaryOperator<String> rename = sql -> ColumnRenaming.renameColumn(sql, name, newName);
        indexes.replaceAll(index -> index.mapColumns(UnaryOperator.identity(), rename));
        columns.replaceAll(column -> column.generation() == null
                ? column
                : column.withDefaultSql(rename.apply(Objects.requireNonNull(column.defaultSql()))));
        TableDefinition renamed = build();
        checks.replaceAll(check -> Checks.replaceText(context, previous, check, renamed, rename.apply(check.sql())));
    }

    /** Returns the column whose NOT NULL constraint is named {@code constraintName}. */
    Optional<ColumnDefinition> findNotNullColumn(String constraintName) {
        return columns.stream()
                .filter(column -> column.notNull()
                        && column.getNotNullName(original.name()).equals(constraintName))
                .findFirst();
    }

    void setNotNull(String name, boolean notNull) {
        if (!notNull) {
            rejectIdentity(name);
        }
        if (!notNull && keyColumnIds.contains(getColumn(name).id())) {
            throw new WharfException(SqlState.INVALID_TABLE_DEFINITION, "column \"" + name + "\" is in a primary key");
        }
        replaceColumn(name, column -> column.withNotNull(notNull));
    }

    /** Makes the generated column {@code name} an ordinary one if {@code clause} is null. */
    void setExpression(String name, SchemaSyntax.@Nullable SourceExpression clause) {
        if (getColumn(name).generation() == null) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, describeColumn(name) + " is not a generated column");
        }
        replaceColumn(
                name,
                column -> clause == null
                        ? column.withGeneration(null).withDefaultSql(null)
                        : column.withDefaultSql(new GeneratedColumns(context, build()).resolveSql(column, clause)));
    }

    void setDefault(String name, SchemaSyntax.@Nullable SourceExpression clause) {
        if (getColumn(name).generation() != null) {
            throw new WharfException(SqlState.SYNTAX_ERROR, describeColumn(name) + " is a generated column");
        }
        rejectIdentity(name);
        int columnId = getColumn(name).id();
        identities.removeIf(identity -> identity.columnId() == columnId);
        String defaultSql = clause == null ? null : resolveDefaultSql(clause, getColumn(name));
        replaceColumn(name, column -> column.withDefaultSql(defaultSql));
    }

    /** Validates {@code clause}, and returns the text to store. */
    private String resolveDefaultSql(SchemaSyntax.SourceExpression clause, ColumnDefinition column) {
        context.getZonedLiterals().startRecording();
        Expression value;
        try {
            value = WriteTarget.bindDefault(context, clause.expression(), column);
        } catch (WharfException error) {
            throw error.getSqlState() == SqlState.UNDEFINED_COLUMN
                    ? new WharfException(
                            SqlState.FEATURE_NOT_SUPPORTED, "cannot use column reference in DEFAULT expression", error)
                    : error;
        }
        Checks.rejectSubqueries(value, "DEFAULT expression");
        return SequenceReferences.replaceArguments(
                context.getZonedLiterals().finishRecording(clause.sql(), clause.sqlOffset()),
                name -> SequenceReferences.formatReference(resolveSequenceId(name)));
    }

    /** Also finds the sequence of a column that this statement adds. */
    private long resolveSequenceId(String reference) {
        try {
            return SequenceBinder.resolveReference(reference, context.getEnvironment())
                    .id();
        } catch (WharfException error) {
            if (!reference.contains("_seq")) {
                throw error;
            }
            QualifiedName name = Parser.parseName(reference);
            TableDefinition table = build();
            return identities.stream()
                    .filter(identity ->
                            getSchemaName().equals(Objects.requireNonNullElse(name.getQualifier(), getSchemaName()))
                                    && name.getLastPart()
                                            .equals(ObjectNames.generateName(
                                                    table.name(),
                                                    table.getColumnById(identity.columnId())
                                                            .name(),
                                                    "seq",
                                                    _ -> false)))
                    .map(identity -> SequenceDefinition.describeIdentity(table, identity, "")
                            .id())
                    .findFirst()
                    .orElseThrow(() -> error);
        }
    }

    void setMissingValue(String name, @Nullable String valueText) {
        replaceColumn(name, column -> column.withMissingValueText(valueText));
    }

    boolean hasPrimaryKey() {
        return !keyColumnIds.isEmpty();
    }

    void dropPrimaryKey() {
        keyColumnIds = List.of();
        keyName = null;
    }

    void setPrimaryKey(SchemaSyntax.PrimaryKeyElement key) {
        int offset = key.offset();
        if (hasPrimaryKey()) {
            throw context.createError(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "multiple primary keys for table \"" + original.name() + "\" are not allowed",
                    offset);
        }
        List<Integer> columnIds = resolveKeyColumns(key.columnNames(), "primary key", offset);
        for (Identifier name : key.columnNames()) {
            checkKeyType(getColumn(name.name()).type());
            setNotNull(name.name(), true);
        }
        keyName = key.name() == null
                ? ObjectNames.generateName(original.name(), "", "pkey", this::isIndexNameUsed)
                : checkIndexName(key.name());
        keyColumnIds = columnIds;
    }

    private List<Integer> resolveKeyColumns(List<Identifier> names, String constraintKind, int offset) {
        List<Integer> columnIds = new ArrayList<>();
        for (Identifier name : names) {
            ColumnDefinition column = findColumn(name.name())
                    .orElseThrow(() -> context.createError(
                            SqlState.UNDEFINED_COLUMN,
                            "column \"" + name.name() + "\" named in key does not exist",
                            offset));
            if (columnIds.contains(column.id())) {
                throw context.createError(
                        SqlState.DUPLICATE_COLUMN,
                        "column \"" + name.name() + "\" appears twice in " + constraintKind + " constraint",
                        offset);
            }
            columnIds.add(column.id());
        }
        return columnIds;
    }

    /** Adds the constraints of one statement. As in PostgreSQL, an unnamed one is omitted if it repeats an earlier one, or the key of a new table. */
    void addUniqueConstraints(List<SchemaSyntax.UniqueElement> constraints) {
        Set<IndexDefinition> added = new HashSet<>();
        if (original.columns().isEmpty()) {
            added.add(IndexDefinition.createForColumns(
                    "", IndexDefinition.Kind.UNIQUE_CONSTRAINT, keyColumnIds, List.of(), false));
        }
        for (SchemaSyntax.UniqueElement constraint : constraints) {
            IndexDefinition index = IndexDefinition.createForColumns(
                    "",
                    IndexDefinition.Kind.UNIQUE_CONSTRAINT,
                    resolveKeyColumns(constraint.columnNames(), "unique", constraint.offset()),
                    resolveKeyColumns(constraint.includedNames(), "unique", constraint.offset()),
                    constraint.nullsNotDistinct());
            boolean isNew = added.add(index);
            if (constraint.name() != null) {
                checkNotCheckName(constraint.name());
                addIndex(index.withName(constraint.name()));
            } else if (isNew) {
                IndexBinder.addUnnamedIndex(context.getEnvironment().catalog(), this, index);
            }
        }
    }

    /** Makes a unique index that of a constraint. */
    void adoptIndex(SchemaSyntax.UniqueUsingIndex constraint) {
        String indexName = constraint.indexName();
        IndexDefinition index = indexes.stream()
                .filter(candidate -> candidate.name().equals(indexName))
                .findFirst()
                .orElseThrow(() ->
                        new WharfException(SqlState.UNDEFINED_OBJECT, "index \"" + indexName + "\" does not exist"));
        IndexDefinition adopted = IndexDefinition.createForColumns(
                Objects.requireNonNullElse(constraint.name(), indexName),
                IndexDefinition.Kind.UNIQUE_CONSTRAINT,
                index.keys().stream().map(IndexDefinition.Key::columnId).toList(),
                index.includedColumnIds(),
                index.nullsNotDistinct());
        if (index.kind() != IndexDefinition.Kind.UNIQUE_INDEX
                || index.hasExpressions()
                || !adopted.keys().equals(index.keys())) {
            throw new WharfException(
                            SqlState.WRONG_OBJECT_TYPE,
                            "cannot create a unique constraint using index \"" + indexName + "\"")
                    .withDetail(
                            "The index must be unique, have only columns in the default order and no predicate, and belong to no constraint.");
        }
        checkNotCheckName(adopted.name());
        indexes.remove(index);
        addIndex(adopted);
    }

    private void checkNotCheckName(String name) {
        if (checks.stream().anyMatch(check -> check.name().equals(name))
                || foreignKeys.stream().anyMatch(key -> key.name().equals(name))) {
            throw new WharfException(
                    SqlState.DUPLICATE_OBJECT,
                    "constraint \"" + name + "\" for relation \"" + original.name() + "\" already exists");
        }
    }

    private List<String> listUniqueConstraintNames() {
        return indexes.stream()
                .filter(index -> index.kind() == IndexDefinition.Kind.UNIQUE_CONSTRAINT)
                .map(IndexDefinition::name)
                .toList();
    }

    /** Returns false if there is no UNIQUE constraint {@code name}. */
    boolean dropUniqueConstraint(String name) {
        return listUniqueConstraintNames().contains(name)
                && indexes.removeIf(index -> index.name().equals(name));
    }

    private boolean isIndexNameUsed(String name) {
        return ObjectNames.isUsed(context.getEnvironment().catalog(), build(), name);
    }

    private String checkIndexName(String name) {
        if (isIndexNameUsed(name)) {
            throw CreateBinder.createDuplicateRelationError(name);
        }
        return name;
    }

    void addIndex(IndexDefinition index) {
        if (index.isUnique()
                && index.hasExpressions()
                && BoundIndex.tryBindIndex(build(), index, context.createSymbols(build().getColumnTypes()))
                        .isEmpty()) {
            throw WharfException.createUnsupported(
                    "a SQL function, a cast to a user-defined type or the order of an enum in a unique index");
        }
        indexes.add(index.withName(checkIndexName(index.name())));
    }

    void renameIndex(String name, String newName) {
        String checkedName = checkIndexName(newName);
        keyName = name.equals(keyName) ? checkedName : keyName;
        indexes.replaceAll(index -> index.name().equals(name) ? index.withName(checkedName) : index);
    }

    void dropIndex(String name) {
        if (name.equals(keyName) || listUniqueConstraintNames().contains(name)) {
            throw new WharfException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop index " + name + " because constraint " + name + " on table " + original.name()
                            + " requires it");
        }
        indexes.removeIf(index -> index.name().equals(name));
    }

    /** Returns the names of the constraints other than NOT NULL. */
    List<String> listConstraintNames() {
        return Streams.concat(
                        Stream.ofNullable(keyName),
                        listUniqueConstraintNames().stream(),
                        checks.stream().map(CheckConstraint::name),
                        foreignKeys.stream().map(ForeignKey::name))
                .toList();
    }

    void renameConstraint(String name, String newName) {
        List<String> names = listConstraintNames();
        if (!names.contains(name) && findNotNullColumn(name).isEmpty()) {
            throw new WharfException(
                    SqlState.UNDEFINED_OBJECT,
                    "constraint \"" + name + "\" for table \"" + original.name() + "\" does not exist");
        } else if (names.contains(newName) || findNotNullColumn(newName).isPresent()) {
            throw new WharfException(
                    SqlState.DUPLICATE_OBJECT,
                    "constraint \"" + newName + "\" for relation \"" + original.name() + "\" already exists");
        } else if (name.equals(keyName) || listUniqueConstraintNames().contains(name)) {
            renameIndex(name, newName);
        } else if (!names.contains(name)) {
            replaceColumn(findNotNullColumn(name).orElseThrow().name(), column -> column.withNotNullName(newName));
        }
        foreignKeys.replaceAll(key -> key.name().equals(name) ? key.withName(newName) : key);
        checks.replaceAll(check ->
                check.name().equals(name) ? new CheckConstraint(newName, check.sql(), check.columnIds()) : check);
    }

    void setComment(int columnId, String text) {
        comments.put(columnId, text);
    }
}
