package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.data.RowPolicy;
import io.wharf.data.RowSecurity;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.command.AccessEdit;
import io.wharf.sql.command.Command;
import io.wharf.sql.parser.Keywords;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.system.SystemCatalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;

/** Binds CREATE, ALTER and DROP POLICY, and the stored conditions of policies. */
final class PolicyBinder {
    private final BindContext context;
    private final SchemaCatalog catalog;

    PolicyBinder(BindContext context) {
        this.context = context;
        this.catalog = context.getEnvironment().catalog();
    }

    Command bindCreate(SchemaSyntax.CreatePolicy create) {
        TableDefinition table = resolveTable(create.tableName());
        requireUnusedName(table, create.name());
        RowPolicy policy = new RowPolicy(
                create.name(), create.permissive(), create.command(), Set.of(AccessList.PUBLIC), null, null);
        return replacePolicy("CREATE POLICY", table, policy, create.name(), create.clauses());
    }

    Command bindAlter(SchemaSyntax.AlterPolicy alter) {
        TableDefinition table = resolveTable(alter.tableName());
        if (alter.newName() != null) {
            requireUnusedName(table, alter.newName());
        }
        return replacePolicy(
                "ALTER POLICY",
                table,
                getPolicy(table, alter.name()),
                Objects.requireNonNullElse(alter.newName(), alter.name()),
                alter.clauses());
    }

    Command bindDrop(SchemaSyntax.DropPolicy drop) {
        if (drop.ifExists()
                && context.getRelations()
                        .findRelation(drop.tableName())
                        .flatMap(table -> catalog.getRowSecurity(table.id()).findPolicy(drop.name()))
                        .isEmpty()) {
            return new Command.ChangeSchema(
                    "DROP POLICY",
                    List.of(),
                    List.of("policy \"%s\" for relation \"%s\" does not exist, skipping"
                            .formatted(drop.name(), drop.tableName())));
        }
        TableDefinition table = resolveTable(drop.tableName());
        return new AccessEdit.ReplacePolicy(
                "DROP POLICY", table, getPolicy(table, drop.name()).name(), null, List.of());
    }

    /** Returns {@code ddl}, a statement with CASCADE, preceded by the removal of the policies that depend on what it drops. */
    Command.ChangeSchema dropDependentPolicies(Command.ChangeSchema ddl) {
        Map<Long, Optional<RelationDefinition>> changedRelations = new HashMap<>();
        for (SchemaChange change : ddl.changes()) {
            if (change instanceof SchemaChange.DropRelation(long id)) {
                changedRelations.put(id, Optional.empty());
            } else if (change instanceof SchemaChange.AlterRelation(RelationDefinition relation)) {
                changedRelations.put(relation.id(), Optional.of(relation));
            }
        }
        LongFunction<Optional<RelationDefinition>> newRelations =
                id -> changedRelations.getOrDefault(id, catalog.findRelation(id));
        List<SchemaChange> changes = new ArrayList<>();
        List<String> notices = new ArrayList<>(ddl.notices());
        catalog.getAccessLists().forEach((key, list) -> {
            if (key instanceof AccessKey.Relation(long tableId)
                    && newRelations.apply(tableId).isPresent()) {
                RowSecurity security = list.getRowSecurity();
                for (RowPolicy policy : security.policies()) {
                    if (policy.losesDependency(catalog, newRelations)) {
                        security = security.replacePolicy(policy.name(), null);
                        notices.add("drop cascades to policy " + Keywords.quoteIdentifier(policy.name()));
                    }
                }
                if (!security.equals(list.getRowSecurity())) {
                    changes.add(new SchemaChange.ReplaceAccessList(key, list, list.withRowSecurity(security)));
                }
            }
        });
        changes.addAll(ddl.changes());
        return new Command.ChangeSchema(ddl.commandTag(), changes, notices);
    }

    /** Returns {@code condition} as an expression over {@code row}, which has the columns of {@code table}. */
    static Expression bindStoredCondition(
            BindContext context, TableDefinition table, RowPolicy.Condition condition, List<Expression> row) {
        context.getCollations().recordColumns(table.columns(), row);
        Namespace.Relation relation = new Namespace.Relation(
                condition.table().writtenName(),
                Namespace.UNKNOWN_SCHEMA,
                ViewDependencies.restoreFields(
                        condition.table(),
                        table,
                        Field.createAll(Field.getColumnNames(table), row, Field.getDomainIds(table.columns()))),
                List.of());
        return context.getRelations()
                .expandCondition(
                        condition, () -> bindExpression(context, relation, Parser.parseExpression(condition.sql())));
    }

    private static Expression bindExpression(BindContext context, Namespace.Relation table, ExpressionSyntax syntax) {
        return new ExpressionBinder(
                        context, Scope.EMPTY.createChild(Namespace.of(table)), Clause.of("policy expressions"))
                .bindCondition(syntax, "POLICY");
    }

    private Command replacePolicy(
            String commandTag,
            TableDefinition table,
            RowPolicy policy,
            String newName,
            SchemaSyntax.PolicyClauses clauses) {
        if (clauses.check() != null && (policy.command() == Privilege.SELECT || policy.command() == Privilege.DELETE)) {
            throw new WharfException(SqlState.SYNTAX_ERROR, "WITH CHECK cannot be applied to SELECT or DELETE");
        } else if (clauses.using() != null && policy.command() == Privilege.INSERT) {
            throw new WharfException(SqlState.SYNTAX_ERROR, "only WITH CHECK expression allowed for INSERT");
        }
        RowPolicy replacement = new RowPolicy(
                newName,
                policy.permissive(),
                policy.command(),
                policy.roleIds(),
                clauses.using() == null ? policy.using() : defineCondition(table, clauses.using()),
                clauses.check() == null ? policy.check() : defineCondition(table, clauses.check()));
        return new AccessEdit.ReplacePolicy(commandTag, table, policy.name(), replacement, clauses.roleNames());
    }

    private RowPolicy.Condition defineCondition(TableDefinition table, SchemaSyntax.SourceExpression source) {
        List<Expression> row = Field.referenceSymbols(context.createSymbols(table.getColumnTypes()));
        ViewDependencies dependencies = context.getRelations().getDependencies();
        dependencies.clearScans();
        context.markAsDefinitionOnly();
        context.getZonedLiterals().startRecording();
        bindExpression(
                context,
                new Namespace.Relation(table.name(), table.schemaName(), context.createFields(table, row), List.of()),
                source.expression());
        if (!context.getParameters().getResolvedTypes().isEmpty()) {
            throw new WharfException(SqlState.UNDEFINED_PARAMETER, "a policy cannot have parameters");
        } else if (!context.getPastTables().listTables().isEmpty()) {
            throw WharfException.createUnsupported("AS OF in a policy");
        } else if (context.getRelations().getScannedRelations().stream()
                .anyMatch(relation -> SystemCatalog.isTemporarySchema(relation.schemaName()))) {
            throw WharfException.createUnsupported("a temporary relation in a policy");
        }
        return new RowPolicy.Condition(
                context.getZonedLiterals().finishRecording(source.sql(), source.sqlOffset()),
                dependencies.describeRow(table, row),
                dependencies.listDependencies());
    }

    private TableDefinition resolveTable(QualifiedName name) {
        RelationDefinition relation = context.getRelations().resolveRelation(name);
        DropBinder.checkKind(relation, SchemaSyntax.ObjectKind.TABLE);
        return (TableDefinition) relation;
    }

    private RowPolicy getPolicy(TableDefinition table, String name) {
        return catalog.getRowSecurity(table.id())
                .findPolicy(name)
                .orElseThrow(() -> new WharfException(
                        SqlState.UNDEFINED_OBJECT,
                        "policy \"%s\" for table \"%s\" does not exist".formatted(name, table.name())));
    }

    private void requireUnusedName(TableDefinition table, String name) {
        if (catalog.getRowSecurity(table.id()).findPolicy(name).isPresent()) {
            throw new WharfException(
                    SqlState.DUPLICATE_OBJECT,
                    "policy \"%s\" for table \"%s\" already exists".formatted(name, table.name()));
        }
    }
}
