package io.wharf.sql.binder;

import com.google.common.collect.ImmutableSetMultimap;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.RowPolicy;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.UserObject;
import io.wharf.data.ViewDefinition;
import io.wharf.data.ViewStates;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.system.RelationIndex;
import io.wharf.sql.system.SystemCatalog;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Resolves the names of tables and views along the search path, and expands views. */
final class RelationResolver {
    private final BindContext context;
    private final BindEnvironment environment;
    private final Set<RelationDefinition> scannedRelations = new LinkedHashSet<>();
    private final Set<String> literalSchemaNames = new LinkedHashSet<>();
    private final ViewDependencies dependencies = new ViewDependencies();
    private final ImmutableSetMultimap.Builder<Long, Long> viewSourceIds = ImmutableSetMultimap.builder();
    private @Nullable ViewDefinition expandedView;

    /** The materialized view of a refresh, whose owner takes the place of the statement's user. */
    private @Nullable ViewDefinition refreshedView;

    private final Set<RelationUses.PolicySelection> policySelections = new HashSet<>();
    private final Set<Long> accessedTableIds = new HashSet<>();
    private final Set<Long> functionIds = new HashSet<>();
    private final Set<Long> namedTypeIds = new HashSet<>(0);
    private final Set<Long> policyFunctionIds = new HashSet<>();
    private final Set<RelationDefinition> policyRelations = new HashSet<>(0);
    private final Set<RowPolicy.Condition> expandedConditions = new HashSet<>();
    private int scanCount;
    private boolean hasFalliblePolicy;
    private Consumer<TableSyntax.NamedTable> referenceListener = _ -> {};
    private Consumer<String> wholeRowListener = _ -> {};
    private BiConsumer<ExpressionSyntax.Star, Scope> starListener = (_, _) -> {};
    private @Nullable RelationReferences relationReferences;
    private @Nullable TableDefinition createdTable;

    RelationResolver(BindContext context, BindEnvironment environment) {
        this.context = context;
        this.environment = environment;
    }

    /** Returns the tables and views whose values the statement's own text reads. */
    List<RelationDefinition> getScannedRelations() {
        return List.copyOf(scannedRelations);
    }

    ImmutableSetMultimap<Long, Long> getViewSourceIds() {
        return viewSourceIds.build();
    }

    RelationUses listUses() {
        return new RelationUses(
                context.getColumnUses().listColumnIds(environment.databaseName()),
                Set.copyOf(policySelections),
                Set.copyOf(accessedTableIds),
                Set.copyOf(functionIds),
                Set.copyOf(policyFunctionIds),
                Set.copyOf(policyRelations),
                hasFalliblePolicy);
    }

    /** Returns the policies for the reader of the current text, or nothing if row security does not apply. */
    Optional<List<RowPolicy>> selectPolicies(long tableId) {
        accessedTableIds.add(tableId);
        Map<AccessKey, AccessList> lists = environment.catalog().getAccessLists();
        AccessList table = lists.get(new AccessKey.Relation(tableId));

        if (table == null || !table.getRowSecurity().enabled() || context.isDefinitionOnly()) {
            return Optional.empty();
        }
        // A view without a stored owner, such as a temporary one, reads as the user.
        String viewOwnerId = Optional.ofNullable(expandedView)
                .filter(view -> !view.readsAsInvoker())
                .map(view -> lists.get(new AccessKey.Relation(view.id())))
                .or(() -> Optional.ofNullable(refreshedView).map(view -> lists.get(new AccessKey.Relation(view.id()))))
                .map(AccessList::owner)
                .orElse(null);
        Optional<List<RowPolicy>> policies = environment.roles().selectPolicies(table, viewOwnerId);
        policySelections.add(new RelationUses.PolicySelection(table, viewOwnerId, policies));
        return policies;
    }

    /** Runs {@code binder} on the text of {@code condition}, which reads its relations as a part of the enclosing view, if there is one. */
    Expression expandCondition(RowPolicy.Condition condition, Supplier<Expression> binder) {
        if (!expandedConditions.add(condition)) {
            throw new WharfException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "infinite recursion detected in policy for relation \"%s\""
                            .formatted(condition.table().writtenName()));
        }
        ViewDefinition enclosingView = expandedView;
        expandedView = new ViewDefinition(
                        getExpandedViewId(), "", "", List.of(), condition.sql(), condition.dependencies())
                .withOptions(enclosingView == null ? Set.of() : enclosingView.options());
        try {
            Expression bound = context.bindStoredText(binder);
            hasFalliblePolicy |= !Fallibility.isLeakproofGivenConstants(bound, new HashSet<>());
            return bound;
        } finally {
            expandedView = enclosingView;
            expandedConditions.remove(condition);
        }
    }

    /** Records that the current text can refer to the {@code columns} of {@code relation}. */
    void recordColumns(RelationDefinition relation, List<Expression> columns) {
        context.getColumnUses().recordRow(environment.databaseName(), getExpandedViewId(), relation, columns);
    }

    private long getExpandedViewId() {
        return expandedView == null ? RelationUses.STATEMENT_ID : expandedView.id();
    }

    /** Runs {@code binder} outside any enclosing view. */
    <T> T bindAsInvoker(Supplier<T> binder) {
        ViewDefinition enclosingView = expandedView;
        expandedView = null;
        try {
            return binder.get();
        } finally {
            expandedView = enclosingView;
        }
    }

    /** Records that the current text names {@code object}. */
    void recordObject(QualifiedName name, UserObject object) {
        if (object instanceof FunctionDefinition) {
            functionIds.add(object.id());
            if (!expandedConditions.isEmpty()) {
                policyFunctionIds.add(object.id());
            }
        } else {
            namedTypeIds.add(object.id());
        }
        if (!context.isInStoredText()) {
            literalSchemaNames.add(object.schemaName());
            if (context.getZonedLiterals().isRecording()) {
                context.getZonedLiterals().recordName(name, object);
            }
            Optional.ofNullable(context.findBodyNames()).ifPresent(names -> names.recordName(name, object));
        }
    }

    /** Returns the ids of the enums and domains that the bound texts name. */
    Set<Long> getNamedTypeIds() {
        return Set.copyOf(namedTypeIds);
    }

    /** Records that the statement needs USAGE on the schema of {@code relation}. */
    void recordSchemaUsage(RelationDefinition relation) {
        literalSchemaNames.add(relation.schemaName());
    }

    Set<String> getLiteralSchemaNames() {
        return Set.copyOf(literalSchemaNames);
    }

    void recordScan(RelationDefinition relation) {
        if (expandedView == null && !SystemCatalog.isSystemSchema(relation.schemaName())) {
            scannedRelations.add(relation);
            scanCount++;
        }
    }

    void recordScanInOtherDatabase() {
        scanCount++;
    }

    /** Returns the result of {@code binder}. Throws 0A000 with {@code featureName} if it reads a user's table or view. */
    <T> T bindWithoutScans(String featureName, Supplier<T> binder) {
        int initialScanCount = scanCount;
        T result = binder.get();
        if (scanCount > initialScanCount) {
            throw WharfException.createUnsupported(featureName);
        }
        return result;
    }

    /** Records that a {@code regclass} literal has the value {@code name}. */
    void recordLiteral(QualifiedName name) {
        RelationDefinition relation = findRelation(name).orElse(null);
        if (!context.isInStoredText() && (relation == null || !SystemCatalog.isSystemSchema(relation.schemaName()))) {
            if (!context.isInFunction()) {
                dependencies.recordLiteral(name, relation);
            } else if (relation != null && context.findBodyNames() != null) {
                dependencies.recordScan(name, relation, List.of());
            }
            String schemaName = findSchemaName(name);
            if (schemaName != null && !SystemCatalog.isSystemSchema(schemaName)) {
                literalSchemaNames.add(schemaName);
            }
        }
    }

    /** Lets the {@code regclass} literals of CREATE TABLE name its own {@code table}, as those of a dump do. */
    void setCreatedTable(TableDefinition table) {
        createdTable = table;
    }

    /** Returns the table of {@link #setCreatedTable} if it is permanent, and {@code name} stands for it. */
    Optional<RelationDefinition> findCreatedTable(QualifiedName name) {
        String schemaName = findSchemaName(name);
        return Optional.<RelationDefinition>ofNullable(createdTable)
                .filter(table -> table.name().equals(name.getLastPart())
                        && !SystemCatalog.isTemporarySchema(table.schemaName())
                        && (schemaName == null ? context.getSearchPath() : List.of(schemaName))
                                .contains(table.schemaName()));
    }

    RelationDefinition resolveScanned(QualifiedName name) {
        RelationDefinition relation = resolveRelation(name);
        recordScan(relation);
        return relation;
    }

    RelationDefinition resolveRelation(QualifiedName name) {
        return findRelation(name)
                .orElseThrow(() -> context.createError(
                        SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist", name.offset()));
    }

    /** Resolves a relation that a statement changes. */
    TableDefinition resolveWrittenTable(QualifiedName name) {
        RelationDefinition relation = resolveRelation(name);
        checkUserSchema(relation.schemaName());
        Partitions.rejectOnly(name, relation);
        if (relation instanceof TableDefinition table && !table.isMaterializedView()) {
            return table;
        } else if (!(relation instanceof ViewDefinition)) {
            DropBinder.checkKind(relation, SchemaSyntax.ObjectKind.TABLE);
        }
        throw context.createError(
                SqlState.FEATURE_NOT_SUPPORTED,
                "writing to view \"" + relation.name() + "\" is not supported",
                name.offset());
    }

    static void checkUserSchema(String schemaName) {
        if (SystemCatalog.isSystemSchema(schemaName)) {
            throw new WharfException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: \"" + schemaName + "\" is a system schema");
        }
    }

    Optional<RelationDefinition> findRelation(QualifiedName name) {
        return findRelation(environment.catalog(), name)
                .filter(relation -> context.isInStoredText() || !SystemCatalog.isInternal(relation));
    }

    Optional<RelationDefinition> findRelation(SchemaCatalog catalog, QualifiedName name) {
        Optional<ViewDefinition.Dependency> dependency = findDependency(name);
        if (dependency.isPresent()) {
            return catalog.getRelations().stream()
                    .filter(relation -> relation.id() == dependency.get().relationId())
                    .findFirst();
        }
        String schemaName = findSchemaName(name);
        // Any other name in a view or a catalog function is that of a system relation.
        return schemaName != null
                ? SystemCatalog.findRelation(catalog, schemaName, name.getLastPart())
                : SystemCatalog.searchRelation(
                        catalog,
                        context.isInStoredText()
                                ? List.of(SystemCatalog.CATALOG_SCHEMA, SystemCatalog.INFORMATION_SCHEMA)
                                : context.getSearchPath(),
                        name.getLastPart());
    }

    /** Like {@link #findRelation(QualifiedName)}, but it also finds the implicit sequences of serial and identity columns. */
    Optional<RelationDefinition> findRelationOrSequence(QualifiedName name) {
        String schemaName = findSchemaName(name);
        return RelationIndex.of(environment.catalog())
                .findByName(schemaName == null ? context.getSearchPath() : List.of(schemaName), name.getLastPart());
    }

    /** Finds the target of a statement on a relation of {@code kind}. A table or view takes precedence over an implicit sequence. */
    Optional<RelationDefinition> findTarget(QualifiedName name, SchemaSyntax.ObjectKind kind) {
        return findRelation(name)
                .filter(relation ->
                        kind != SchemaSyntax.ObjectKind.SEQUENCE && !(relation instanceof SequenceDefinition))
                .or(() -> context.isInStoredText() ? Optional.empty() : findRelationOrSequence(name));
    }

    RelationDefinition resolveTarget(QualifiedName name, SchemaSyntax.ObjectKind kind) {
        return findTarget(name, kind).orElseGet(() -> resolveRelation(name));
    }

    /** Expands {@code view}, and passes to {@code listener} each FROM item of its own text that names a relation, to {@code starConsumer} each star, and to {@code wholeRowConsumer} each whole-row reference. */
    BoundQuery inspectView(
            ViewDefinition view,
            Scope outer,
            Consumer<TableSyntax.NamedTable> listener,
            BiConsumer<ExpressionSyntax.Star, Scope> starConsumer,
            Consumer<String> wholeRowConsumer) {
        wholeRowListener = itemName -> {
            if (view.equals(expandedView)) {
                wholeRowConsumer.accept(itemName);
            }
        };
        starListener = (star, scope) -> {
            if (view.equals(expandedView)) {
                starConsumer.accept(star, scope);
            }
        };
        referenceListener = table -> {
            if (view.equals(expandedView)) {
                listener.accept(table);
            }
        };
        return expandView(view, outer);
    }

    /** Returns the collection that will have the references of the view or policy condition with the text {@code sql}. */
    RelationReferences collectReferences(String sql) {
        relationReferences = new RelationReferences(sql);
        return relationReferences;
    }

    /** Records the {@code qualifier}, if any, of the column {@code columnName} at {@code offset}, or of a star if that is null. */
    void recordQualifier(List<String> qualifier, @Nullable String columnName, int offset, Scope scope) {
        if (relationReferences != null
                && expandedView != null
                && !qualifier.isEmpty()
                && relationReferences.sql().equals(expandedView.querySql())) {
            relationReferences
                    .references()
                    .add(new RelationReferences.Reference(offset, scope.resolveRelation(qualifier), columnName));
        }
    }

    /** Records a whole-row reference to the FROM item {@code itemName}. */
    void recordWholeRow(String itemName) {
        wholeRowListener.accept(itemName);
    }

    void recordStar(ExpressionSyntax.Star star, Scope scope) {
        starListener.accept(star, scope);
        recordQualifier(star.qualifier(), null, star.offset(), scope);
    }

    void recordReference(TableSyntax.NamedTable table, RelationDefinition relation) {
        referenceListener.accept(table);
        if (!expandedConditions.isEmpty()) {
            policyRelations.add(relation);
        }
        // The function that reads a sequence checks its privileges.
        if (!(relation instanceof SequenceDefinition)) {
            recordScan(relation);
        }
    }

    private Optional<ViewDefinition.Dependency> findDependency(QualifiedName name) {
        return findStoredDependencies().flatMap(candidates -> ViewDependencies.findDependency(candidates, name));
    }

    /** Returns the dependencies of the current text, if that is a view, a policy condition or a resolved body. */
    private Optional<List<ViewDefinition.Dependency>> findStoredDependencies() {
        return context.findFixedNames()
                .map(FunctionDefinition.Resolution::dependencies)
                .or(() -> Optional.ofNullable(expandedView).map(ViewDefinition::dependencies));
    }

    /** Returns the schema that {@code name} specifies, or null if it is unqualified. */
    @Nullable
    String findSchemaName(QualifiedName name) {
        if (name.parts().size() > 3) {
            throw context.createError(
                    SqlState.SYNTAX_ERROR, "improper qualified name (too many dotted names): " + name, name.offset());
        }
        rejectOtherDatabase(name);
        String schemaName = name.getQualifier();
        if (ViewStates.SCHEMA_NAME.equals(schemaName)) {
            throw context.createError(
                    SqlState.INVALID_SCHEMA_NAME, "schema \"" + schemaName + "\" does not exist", name.offset());
        }
        if (schemaName == null || !SystemCatalog.isTemporarySchema(schemaName)) {
            return schemaName;
        }
        if (!schemaName.equals(SystemCatalog.TEMPORARY_SCHEMA_ALIAS)
                && !environment.searchPath().contains(schemaName)) {
            throw context.createError(
                    SqlState.FEATURE_NOT_SUPPORTED, "cannot access temporary tables of other sessions", name.offset());
        }
        return getTemporarySchemaName();
    }

    boolean namesOtherDatabase(QualifiedName name) {
        return name.parts().size() == 3 && !name.parts().getFirst().equals(environment.databaseName());
    }

    /** Throws 0A000 if the statement's own text names a function or type of another database. */
    void checkObjectName(QualifiedName name) {
        if (context.findDatabaseName() != null) {
            rejectOtherDatabase(name);
        }
    }

    private void rejectOtherDatabase(QualifiedName name) {
        if (namesOtherDatabase(name)) {
            throw context.createError(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "the cross-database reference \"" + name + "\" is not supported here",
                            name.offset())
                    .withHint(
                            "A statement can read the current rows of another database's tables and views. It cannot change or lock them, or store their names in a view, function or policy.");
        }
    }

    String getTemporarySchemaName() {
        return environment.searchPath().stream()
                .filter(SystemCatalog::isTemporarySchema)
                .findFirst()
                .orElse(SystemCatalog.TEMPORARY_SCHEMA_ALIAS);
    }

    /** Returns the schema name by which a query qualifies the columns of {@code relation}, written as {@code name}. */
    String getColumnQualifier(QualifiedName name, RelationDefinition relation) {
        return findStoredDependencies()
                .map(candidates -> ViewDependencies.getColumnQualifier(candidates, name, relation.id()))
                .orElse(Objects.requireNonNullElse(name.getQualifier(), relation.schemaName()));
    }

    /** Returns the fields under which the {@code columns} of {@code relation}, written as {@code name}, are visible. */
    List<Field> nameColumns(QualifiedName name, RelationDefinition relation, BoundQuery columns) {
        context.getCollations().recordColumns(relation.columns(), columns.outputs());
        if (!SystemCatalog.isSystemSchema(relation.schemaName())) {
            recordColumns(relation, columns.outputs());
            if (expandedView != null) {
                viewSourceIds.put(expandedView.id(), relation.id());
            } else if (!context.isInFunction() || context.findBodyNames() != null) {
                dependencies.recordScan(name, relation, columns.outputs());
            }
        } else if (expandedView != null) {
            List<Field> fields = listCurrentFields(relation, columns);
            return fields.subList(
                    0, AddedSystemColumns.countVisibleColumns(relation.name(), fields.size(), expandedView.querySql()));
        } else if (context.getZonedLiterals().isRecording()) {
            AddedSystemColumns.formatComment(relation).ifPresent(context.getZonedLiterals()::recordComment);
        }
        return findDependency(name)
                .map(dependency ->
                        ViewDependencies.restoreFields(dependency, relation, listCurrentFields(relation, columns)))
                .orElseGet(() -> listCurrentFields(relation, columns));
    }

    static List<Field> listCurrentFields(RelationDefinition relation, BoundQuery columns) {
        return Field.createAll(
                relation.columns().isEmpty() ? columns.names() : Field.getColumnNames(relation),
                columns.outputs(),
                // The stored columns of a view of an earlier release have no domains.
                relation instanceof ViewDefinition ? columns.domainIds() : Field.getDomainIds(relation.columns()));
    }

    ViewDependencies getDependencies() {
        return dependencies;
    }

    /** Expands the query of a materialized view, in which nothing may be read with the privileges of the statement's user. */
    BoundQuery expandAsOwner(ViewDefinition view) {
        recordScan(view);
        refreshedView = view;
        return expandView(view);
    }

    BoundQuery expandView(ViewDefinition view) {
        return expandView(view, Scope.EMPTY);
    }

    BoundQuery expandView(ViewDefinition view, Scope outer) {
        if (refreshedView != null && view.readsAsInvoker()) {
            throw WharfException.createUnsupported("refreshing from a view with security_invoker");
        }
        ViewDefinition enclosingView = expandedView;
        BoundQuery query = context.bindStoredText(() -> {
            expandedView = view;
            return QueryBinder.bindQuery(context, Parser.parseQuery(view.querySql()), outer);
        });
        expandedView = enclosingView;
        Plan plan = LegacySpellings.convertOutputs(context, view, query).toPlan(context);
        if (enclosingView == null) {
            context.getDefinitionPlans().add(plan);
        }
        return BoundQuery.of(addSecurityBarrier(plan), query.names()).withDomains(query.domainIds());
    }

    /** The barrier is below the select list of {@code view}, which removes no row. */
    private static Plan addSecurityBarrier(Plan view) {
        if (view instanceof Plan.Project) {
            return Plans.mapInputs(view, RelationResolver::addSecurityBarrier);
        }
        return view instanceof Plan.SecurityBarrier || Plans.getInputs(view).isEmpty()
                ? view
                : new Plan.SecurityBarrier(view);
    }
}
