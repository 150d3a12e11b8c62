package io.wharf.sql.ast;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.CommentKey;
import io.wharf.data.ForeignKey;
import io.wharf.data.Identity;
import io.wharf.data.Privilege;
import io.wharf.data.SqlType;
import io.wharf.data.StreamOptions;
import io.wharf.data.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A statement that changes schemas, tables or views. */
public sealed interface SchemaSyntax extends StatementSyntax {
    enum ObjectKind {
        SCHEMA,
        TABLE,
        VIEW,
        SEQUENCE,
        TYPE,
        DOMAIN,
        FUNCTION,
        MATERIALIZED_VIEW,
        STREAM;

        @Override
        public String toString() {
            return name().replace('_', ' ');
        }
    }

    record CreateMaterializedView(CreateTableAs table, String querySql, int queryOffset) implements SchemaSyntax {}

    /** Where a new stream begins. */
    enum StreamStart {
        SNAPSHOT,
        INITIAL_ROWS,
        /** A dump has no position. */
        UNKNOWN
    }

    /** {@code point} replaces the snapshot as its start. */
    record CreateStream(
            NewRelation relation,
            boolean orReplace,
            QualifiedName tableName,
            StreamOptions options,
            StreamStart start,
            TableSyntax.@Nullable PastTable point)
            implements SchemaSyntax {}

    record AdvanceStream(QualifiedName name) implements SchemaSyntax {}

    record CreatePartitionedTable(CreateTable table, String columnName, boolean isRange) implements SchemaSyntax {}

    /** CREATE TABLE ... PARTITION OF, or else ATTACH PARTITION. The default partition has no {@code values}. */
    record AddPartition(
            NewRelation partition,
            boolean isNew,
            QualifiedName parentName,
            boolean isRange,
            List<ExpressionSyntax> values)
            implements SchemaSyntax {}

    record AttachIndex(QualifiedName parentName) implements SchemaSyntax {}

    record Refresh(QualifiedName name, boolean withData) implements SchemaSyntax {}

    /** An expression with its source text. */
    record SourceExpression(ExpressionSyntax expression, String sql, int sqlOffset) {}

    sealed interface TableElement {}

    record ColumnElement(
            Identifier name,
            SqlType type,
            boolean hasAsciiCollation,
            boolean notNull,
            @Nullable String notNullName,
            @Nullable PrimaryKeyElement primaryKey,
            List<UniqueElement> uniqueConstraints,
            @Nullable SourceExpression defaultClause,
            @Nullable IdentityClause identity,
            List<CheckElement> checks,
            List<ForeignKeyElement> foreignKeys,
            ColumnDefinition.@Nullable Generation generation)
            implements TableElement {}

    record IdentityClause(
            Identity.Kind kind,
            long start,
            long increment,
            @Nullable QualifiedName sequenceName) {
        public IdentityClause(Identity.Kind kind, long start, long increment) {
            this(kind, start, increment, null);
        }
    }

    enum SequenceParameter {
        START,
        RESTART,
        INCREMENT,
        MINVALUE,
        MAXVALUE,
        CACHE
    }

    /**
     * The options that a statement gives for a sequence.
     *
     * @param parameters an empty value stands for the default, as in NO MAXVALUE or a plain RESTART
     * @param ownedBy a column, or the name {@code none}
     */
    record SequenceOptions(
            @Nullable SqlType type,
            Map<SequenceParameter, OptionalLong> parameters,
            @Nullable QualifiedName ownedBy,
            @Nullable QualifiedName sequenceName) {
        public long getValue(SequenceParameter parameter, long valueIfAbsent, long defaultValue) {
            return parameters
                    .getOrDefault(parameter, OptionalLong.of(valueIfAbsent))
                    .orElse(defaultValue);
        }
    }

    record ObjectStatement(ObjectSyntax statement) implements SchemaSyntax {}

    record CreateSequence(NewRelation relation, SequenceOptions options) implements SchemaSyntax {}

    record SetSequenceOptions(SequenceOptions options) implements Alteration {}

    record AddIdentity(String columnName, IdentityClause clause) implements Alteration {}

    /** DROP EXPRESSION if {@code clause} is null. */
    record SetExpression(String columnName, @Nullable SourceExpression clause) implements Alteration {}

    record DropIdentity(String columnName, boolean ifExists) implements Alteration {}

    record SetIdentityKind(String columnName, Identity.Kind kind) implements Alteration {}

    /** A CHECK constraint with the source text of its condition. */
    record CheckElement(@Nullable String name, ExpressionSyntax condition, String sql, int sqlOffset)
            implements TableElement, Alteration {}

    record PrimaryKeyElement(@Nullable String name, List<Identifier> columnNames, int offset)
            implements TableElement, Alteration {}

    record UniqueElement(
            @Nullable String name,
            List<Identifier> columnNames,
            List<Identifier> includedNames,
            boolean nullsNotDistinct,
            int offset)
            implements TableElement, Alteration {}

    /** {@code parentColumnNames} is empty for the parent's primary key. See {@link ForeignKey}. */
    record ForeignKeyElement(
            @Nullable String name,
            List<Identifier> columnNames,
            QualifiedName parentName,
            List<Identifier> parentColumnNames,
            boolean matchesFull,
            ForeignKey.Action onDelete,
            ForeignKey.Action onUpdate,
            List<Identifier> resetColumnNames,
            ConstraintAttributes attributes)
            implements TableElement, Alteration {}

    /** A null field is an attribute that the text omits. */
    record ConstraintAttributes(ForeignKey.@Nullable Deferral deferral, ForeignKey.@Nullable State state) {}

    record AlterConstraint(String constraintName, ConstraintAttributes attributes) implements Alteration {}

    record ValidateConstraint(String constraintName) implements Alteration {}

    record UniqueUsingIndex(@Nullable String name, String indexName) implements TableElement, Alteration {}

    record LikeElement(
            QualifiedName source,
            boolean withDefaults,
            boolean withIndexes,
            boolean withChecks,
            boolean withIdentities,
            boolean withComments,
            boolean withGenerated)
            implements TableElement {}

    /** The storage parameters of WITH, SET or RESET that have an effect. */
    record StorageParameters(Map<String, String> values, Set<String> resetNames) implements Alteration {
        public static final StorageParameters NONE = new StorageParameters(Map.of(), Set.of());
    }

    record NewRelation(
            QualifiedName name,
            boolean temporary,
            boolean ifNotExists,
            boolean dropOnCommit,
            StorageParameters parameters) {
        public NewRelation(QualifiedName name, boolean temporary, boolean ifNotExists) {
            this(name, temporary, ifNotExists, false, StorageParameters.NONE);
        }

        public boolean isInTemporarySchema() {
            return temporary || "pg_temp".equals(name.getQualifier());
        }
    }

    record CreateSchema(String name, boolean ifNotExists) implements SchemaSyntax {}

    record CreateTable(NewRelation relation, List<TableElement> elements) implements SchemaSyntax {}

    record CreateTableAs(NewRelation relation, List<Identifier> columnNames, QuerySyntax query, boolean withData)
            implements SchemaSyntax {}

    /** {@code source} is a named or a past table. */
    record CloneTable(NewRelation relation, TableSyntax source) implements SchemaSyntax {}

    record RestoreTable(TableSyntax.PastTable source) implements SchemaSyntax {}

    record CreateView(
            NewRelation relation,
            boolean orReplace,
            List<Identifier> columnNames,
            QuerySyntax query,
            String querySql,
            int queryOffset,
            Set<ViewDefinition.Option> options)
            implements SchemaSyntax {}

    /** SET or RESET of a view's options. Those that {@code values} omits stay as they are. */
    record SetViewOptions(Map<ViewDefinition.Option, Boolean> values) implements Alteration {}

    /** The clauses that CREATE POLICY and ALTER POLICY share. Each may be absent. */
    record PolicyClauses(
            List<String> roleNames,
            @Nullable SourceExpression using,
            @Nullable SourceExpression check) {}

    /** A null {@code command} stands for ALL. */
    record CreatePolicy(
            String name,
            QualifiedName tableName,
            boolean permissive,
            @Nullable Privilege command,
            PolicyClauses clauses)
            implements SchemaSyntax {}

    record AlterPolicy(
            String name, QualifiedName tableName, @Nullable String newName, PolicyClauses clauses)
            implements SchemaSyntax {}

    record DropPolicy(String name, QualifiedName tableName, boolean ifExists) implements SchemaSyntax {}

    record IndexKey(SourceExpression value, String operatorClass, boolean descending, boolean nullsFirst) {}

    record CreateIndex(
            @Nullable String name,
            boolean ifNotExists,
            QualifiedName tableName,
            String method,
            List<IndexKey> keys,
            List<Identifier> includedNames,
            @Nullable SourceExpression predicate,
            boolean unique,
            boolean nullsNotDistinct,
            ProjectionOptions options)
            implements SchemaSyntax {}

    /** An option that the statement omits is null. The offsets of the expressions refer to the text of their option. */
    record ProjectionOptions(
            @Nullable List<List<SourceExpression>> groupings,
            @Nullable List<ProjectionMeasure> measures) {}

    /** {@code argument} is null for {@code count(*)}. */
    record ProjectionMeasure(
            String function,
            @Nullable SourceExpression argument,
            @Nullable SourceExpression filter) {}

    record RenameIndex(QualifiedName name, boolean ifExists, String newName) implements SchemaSyntax {}

    record DropIndex(List<QualifiedName> names, boolean ifExists, boolean cascade) implements SchemaSyntax {}

    /** COMMENT ON a relation of {@code kind}, or else on its column {@code columnName}. An empty text removes the comment. */
    record Comment(
            @Nullable ObjectKind kind,
            QualifiedName relationName,
            @Nullable String columnName,
            String text) implements SchemaSyntax {}

    record Drop(ObjectKind kind, List<QualifiedName> names, boolean ifExists, boolean cascade)
            implements SchemaSyntax {}

    /** COMMENT ON a schema, an index or a constraint. {@code relationName} is that of the index, or of the constraint's table. */
    record ObjectComment(CommentKey.Kind kind, String name, QualifiedName relationName, String text)
            implements SchemaSyntax {}

    record Truncate(List<QualifiedName> names, boolean restartsIdentities, boolean cascade) implements SchemaSyntax {}

    record Alter(ObjectKind kind, QualifiedName name, boolean ifExists, List<Alteration> alterations)
            implements SchemaSyntax {}

    sealed interface Alteration {}

    record AddColumn(ColumnElement column, boolean ifNotExists) implements Alteration {}

    record DropColumn(String columnName, boolean ifExists, boolean cascade) implements Alteration {}

    record RenameColumn(String columnName, String newName) implements Alteration {}

    record RenameRelation(String newName) implements Alteration {}

    record SetSchema(String schemaName) implements Alteration {}

    /** DROP DEFAULT if {@code defaultClause} is null. */
    record SetDefault(String columnName, @Nullable SourceExpression defaultClause) implements Alteration {}

    record SetType(
            String columnName,
            SqlType type,
            boolean hasAsciiCollation,
            @Nullable ExpressionSyntax using) implements Alteration {}

    record SetNotNull(String columnName, boolean notNull) implements Alteration {}

    /** RESTART of an identity column, at its start value if {@code value} is null. */
    record RestartIdentity(String columnName, @Nullable Long value) implements Alteration {}

    record DropConstraint(String constraintName, boolean ifExists, boolean cascade) implements Alteration {}

    record RenameConstraint(String constraintName, String newName) implements Alteration {}
}
