package io.wharf.sql.binder;

import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.parser.SourcePositions;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.sql.system.UserObjectNames;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The mutable state of binding one statement. */
final class BindContext {
    static final int NO_OFFSET = -1;
    private static final int MAX_DEPTH = 500;
    private static final int BASE_NODE_LIMIT = 1_000_000;
    private static final int NODE_LIMIT_PER_CHARACTER = 4;

    private BindEnvironment environment;
    private final ParameterTypes parameters;
    private RelationResolver relations;
    private final OtherDatabases otherDatabases;
    private final PastTables pastTables;
    private final TableChanges changes;
    private final Coercions coercions = new Coercions(this);
    private final ColumnUses columnUses = new ColumnUses();
    private final Set<Integer> unreadTargetOffsets = new HashSet<>(0);
    private boolean isDefinitionOnly;
    private final TextForms textForms = new TextForms();
    private final TrailingSpaces trailingSpaces = new TrailingSpaces();
    private final DerivedCollations collations = new DerivedCollations();
    private final DerivedDomains domains = new DerivedDomains();
    private final IdentityHashMap<Expression, Integer> sourceOffsets = new IdentityHashMap<>();
    private final IdentityHashMap<Expression, String> loweredForms = new IdentityHashMap<>();
    private final IdentityHashMap<Expression, List<Expression>> inlinedArguments = new IdentityHashMap<>(0);
    private SchemaCatalog objectCatalog;
    private final List<List<String>> labelResults = new ArrayList<>(0);
    private int groupingSetDepth;
    private boolean trustsDeclaredVolatility;
    private boolean omitsDomainChecks;
    private @Nullable Map<Integer, String> qualifiedParameters;
    private final IdentityHashMap<Expression, SqlType> constantTypes = new IdentityHashMap<>();
    private final Set<Symbol> columnSymbols = new HashSet<>();
    private final Set<Long> cascadedRelationIds = new HashSet<>();
    private final Set<Symbol> keyDependentSymbols = new HashSet<>();
    private final List<Plan.TableScan> scans = new ArrayList<>();
    private final List<Plan> definitionPlans = new ArrayList<>(0);
    private final SchemaHistory history;
    private final List<Long> scannedTableIds = new ArrayList<>();
    private final List<ColumnDefinition> listedColumns = new ArrayList<>();
    private boolean isSourceTemplate;
    private final Set<String> inputRelationNames = new LinkedHashSet<>();
    private final Set<String> roleNames = new LinkedHashSet<>();
    private final IdentityHashMap<QuerySyntax, String> subqueryNames = new IdentityHashMap<>();
    private final IdentityHashMap<TableSyntax, Plan.TableScan> lockedScans = new IdentityHashMap<>(0);
    private final RepeatedSubqueries repeatedSubqueries = new RepeatedSubqueries();
    private final ZonedLiterals zonedLiterals;
    private @Nullable ZonedLiterals bodyLiterals;
    private @Nullable ZonedLiterals bodyNames;
    private @Nullable String source;
    private @Nullable Map<Integer, SqlType> literalTypes;
    private long remainingNodeCount;
    private int depth;
    private final List<FunctionDefinition> expandedFunctions = new ArrayList<>(0);
    private @Nullable List<String> bodySearchPath;
    private final List<Long> volatileReadTableIds = new ArrayList<>(0);
    private final List<Long> writtenTableIds = new ArrayList<>(0);
    private boolean mayLackRows;
    private int nationalLiteralCount;
    private boolean areNationalLiteralsTyped = true;
    private final SymbolAllocator symbols = new SymbolAllocator();
    private int nextCommonTableId;

    BindContext(BindEnvironment environment, String source, List<SqlType> parameterTypes, SchemaHistory history) {
        this.environment = environment;
        this.objectCatalog = environment.catalog();
        this.zonedLiterals = new ZonedLiterals(environment.literalTimeZone());
        this.pastTables = new PastTables(this, history);
        this.changes = new TableChanges(this, environment, history);
        this.otherDatabases = new OtherDatabases(this, environment, history);
        this.history = history;
        this.source = source;
        this.parameters = new ParameterTypes(parameterTypes);
        this.relations = new RelationResolver(this, environment);
        this.remainingNodeCount = BASE_NODE_LIMIT + (long) NODE_LIMIT_PER_CHARACTER * source.length();
    }

    BindEnvironment getEnvironment() {
        return environment;
    }

    ParameterTypes getParameters() {
        return parameters;
    }

    RelationResolver getRelations() {
        return relations;
    }

    OtherDatabases getOtherDatabases() {
        return otherDatabases;
    }

    /** Runs {@code binder} with the catalog and the resolver of another database in place of the current ones. */
    <T extends @Nullable Object> T bindInEnvironment(
            BindEnvironment otherEnvironment, RelationResolver otherRelations, Supplier<T> binder) {
        BindEnvironment ownEnvironment = environment;
        RelationResolver ownRelations = relations;
        SchemaCatalog ownObjectCatalog = objectCatalog;
        environment = otherEnvironment;
        relations = otherRelations;
        objectCatalog = otherEnvironment.catalog();
        try {
            return binder.get();
        } finally {
            environment = ownEnvironment;
            relations = ownRelations;
            objectCatalog = ownObjectCatalog;
        }
    }

    /** Returns the database of the current text's relations, or null in a stored text, which may know it by an earlier name. */
    @Nullable
    String findDatabaseName() {
        return isInStoredText() || isInFunction() ? null : environment.databaseName();
    }

    /** Records that the statement stores its queries without running them. */
    void markAsDefinitionOnly() {
        isDefinitionOnly = true;
    }

    boolean isDefinitionOnly() {
        return isDefinitionOnly;
    }

    ColumnUses getColumnUses() {
        return columnUses;
    }

    /** Returns the mutable set of the source offsets of the write targets that have row security, and of which no column is read. Their policies for SELECT do not apply. */
    Set<Integer> getUnreadTargetOffsets() {
        return unreadTargetOffsets;
    }

    PastTables getPastTables() {
        return pastTables;
    }

    TableChanges getChanges() {
        return changes;
    }

    Coercions getCoercions() {
        return coercions;
    }

    RepeatedSubqueries getRepeatedSubqueries() {
        return repeatedSubqueries;
    }

    ZonedLiterals getZonedLiterals() {
        return zonedLiterals;
    }

    /** Returns the mutable map from each bound subquery to the name of its first column. */
    IdentityHashMap<QuerySyntax, String> getSubqueryNames() {
        return subqueryNames;
    }

    /** Returns the mutable map from each FROM item that FOR UPDATE locks to its scan. */
    IdentityHashMap<TableSyntax, Plan.TableScan> getLockedScans() {
        return lockedScans;
    }

    TrailingSpaces getTrailingSpaces() {
        return trailingSpaces;
    }

    TextForms getTextForms() {
        return textForms;
    }

    /** Records a construct that represents an absent row by NULLs: an outer join, or the old and new rows of a write. */
    void recordAbsentRows() {
        mayLackRows = true;
    }

    boolean mayLackRows() {
        return mayLackRows;
    }

    /** Returns the mutable set of the symbols that stand for table columns, and so have declared types. */
    Set<Symbol> getColumnSymbols() {
        return columnSymbols;
    }

    /** Remembers that this instance of {@code expression} is the result of an explicit cast, if that was evaluated. */
    Expression recordCastResult(Expression expression) {
        if (expression instanceof Expression.Constant) {
            constantTypes.put(expression, expression.type());
        }
        return expression;
    }

    /** Returns the mutable map from each constant that stems from an explicit cast to the type of that cast. */
    IdentityHashMap<Expression, SqlType> getConstantTypes() {
        return constantTypes;
    }

    /** Runs {@code binder}, and puts the inferred type of each quoted literal into {@code typesByOffset}. */
    void collectLiteralTypes(Map<Integer, SqlType> typesByOffset, Runnable binder) {
        int initialDepth = depth;
        literalTypes = typesByOffset;
        try {
            binder.run();
        } finally {
            literalTypes = null;
            depth = initialDepth;
        }
    }

    void recordLiteralType(Expression literal, SqlType type) {
        if (literalTypes != null && !isInFunction()) {
            literalTypes.put(findOffset(literal), type);
        }
    }

    /** Returns the mutable set of the relations that the statement drops only because they depend on its target. */
    Set<Long> getCascadedRelationIds() {
        return cascadedRelationIds;
    }

    DerivedDomains getDomains() {
        return domains;
    }

    DerivedCollations getCollations() {
        return collations;
    }

    /** Returns a symbol with the collation of {@code sources}, from which its values are computed. */
    Symbol createDerivedSymbol(SqlType type, List<Expression> sources) {
        Symbol symbol = createSymbol(type);
        collations.recordSymbol(symbol, sources);
        return symbol;
    }

    /** Returns symbols with the collations of the columns of {@code rows}. */
    List<Symbol> createDerivedSymbols(List<SqlType> types, List<List<Expression>> rows) {
        List<Symbol> symbols = createSymbols(types);
        rows.forEach(row -> collations.recordRow(symbols, row));
        return symbols;
    }

    /** Gives the values of {@code row} the names and collations of the columns of {@code table}. */
    List<Field> createFields(TableDefinition table, List<Expression> row) {
        collations.recordColumns(table.columns(), row);
        return Field.createAll(Field.getColumnNames(table), row, Field.getDomainIds(table.columns()));
    }

    Symbol createSymbol(SqlType type) {
        return symbols.createSymbol(type);
    }

    List<Symbol> createSymbols(List<SqlType> types) {
        return types.stream().map(this::createSymbol).toList();
    }

    int createCommonTableId() {
        return nextCommonTableId++;
    }

    Plan.TableScan createScan(TableDefinition table, boolean withRowAddress) {
        if (table.isPartition()) {
            throw WharfException.createUnsupported("this use of a partition").withHint("Name its partitioned table.");
        }
        chargeNodes(table.columns().size());
        TableDefinition scanned = otherDatabases.recordScan(table);
        scannedTableIds.add(scanned.id());
        scans.add(new Plan.TableScan(
                scanned, createSymbols(table.getColumnTypes()), withRowAddress ? createSymbol(SqlType.BIGINT) : null));
        columnSymbols.addAll(scans.getLast().columns());
        return scans.getLast();
    }

    /** Records that a query reads the ungrouped column {@code symbol} because it groups by the table's primary key. */
    void recordKeyDependency(Symbol symbol) {
        keyDependentSymbols.add(symbol);
    }

    /** Returns the views and functions that are valid only while the table {@code tableId} has its primary key. */
    List<RelationDefinition> listViewsUsingPrimaryKey(long tableId) {
        return environment.catalog().getRelations().stream()
                .filter(relation -> relation instanceof FunctionDefinition function
                        ? function.readsRelation(tableId)
                                && ViewTexts.listGroupedTables(function, environment.catalog()).stream()
                                        .anyMatch(table -> table.id() == tableId)
                        : relation.describeAsView() instanceof ViewDefinition view
                                && view.dependencyIds().contains(tableId)
                                && dependsOnPrimaryKey(view, tableId))
                .toList();
    }

    boolean dependsOnPrimaryKey(ViewDefinition view, long tableId) {
        BindContext viewContext = new BindContext(environment, "", List.of(), history);
        try {
            viewContext.relations.expandView(view);
        } catch (WharfException error) {
            // An earlier version may have dropped a key that the view needs, or accepted a query that is now invalid.
            requireDefinitionError(error);
        }
        return viewContext.scans.stream()
                .anyMatch(scan -> scan.table().id() == tableId
                        && scan.columns().stream().anyMatch(viewContext.keyDependentSymbols::contains));
    }

    /** Throws {@code error} if it concerns the statement, and not the stored text that was being bound. */
    static void requireDefinitionError(WharfException error) {
        if (error.getSqlState().getCode().startsWith("5")) {
            throw error;
        }
    }

    List<Plan.TableScan> getScans() {
        return scans;
    }

    /** Returns the table id of each scan so far, with repeats. */
    List<Long> getScannedTableIds() {
        return scannedTableIds;
    }

    Plan createSystemScan(TableDefinition table) {
        String name = table.schemaName() + "." + table.name();
        otherDatabases.checkSystemScan(name);
        inputRelationNames.add(name);
        List<Symbol> columns = createSymbols(table.getColumnTypes());
        columnSymbols.addAll(columns);
        return new Plan.InputRelation(name, columns);
    }

    /** Makes the listed rows of a subquery stand for the relation of listed rows, whose types are those of their parameters. */
    void markAsSourceTemplate() {
        isSourceTemplate = true;
    }

    boolean isSourceTemplate() {
        return isSourceTemplate;
    }

    /** See {@link BoundStatement#listedColumns}. */
    List<ColumnDefinition> getListedColumns() {
        return listedColumns;
    }

    Set<String> getInputRelationNames() {
        return inputRelationNames;
    }

    /** Returns the mutable set of the roles that {@code regrole} literals name. */
    Set<String> getRoleNames() {
        return roleNames;
    }

    /** Remembers where this instance of {@code expression} was written, for errors that are found later. */
    Expression recordOffset(Expression expression, int offset) {
        if (((source != null || literalTypes != null) && !isInFunction()) || findBodyLiterals() != null) {
            sourceOffsets.put(expression, offset);
        }
        return expression;
    }

    /** Remembers that this instance of {@code expression} was written as the construct {@code formName}. */
    Expression recordLowering(Expression expression, String formName) {
        loweredForms.put(expression, formName);
        return expression;
    }

    /** Runs {@code binder} on a SELECT with several grouping sets. */
    <T> T bindWithGroupingSets(Supplier<T> binder) {
        groupingSetDepth++;
        try {
            return binder.get();
        } finally {
            groupingSetDepth--;
        }
    }

    /** Lowers the construct {@code formName}, whose value is {@code operand}. In grouping sets, the two remain different keys. */
    Expression lowerToOperand(Expression operand, String formName) {
        return groupingSetDepth == 0 || operand.type().equals(SqlType.UNKNOWN)
                ? operand
                : recordLowering(new Expression.Coalesce(operand.type(), List.of(operand)), formName);
    }

    boolean isWrittenAs(Expression expression, String formName) {
        return formName.equals(loweredForms.get(expression));
    }

    /** Returns, for each node of {@code expression}, the name from {@link #recordLowering} or the empty string. */
    List<String> listWrittenForms(Expression expression) {
        List<String> formNames = new ArrayList<>();
        Expressions.forEachNode(expression, node -> formNames.add(loweredForms.getOrDefault(node, "")));
        return formNames;
    }

    int findOffset(Expression expression) {
        return sourceOffsets.getOrDefault(expression, NO_OFFSET);
    }

    /**
     * Runs {@code binder} on syntax that is not part of the statement's text, so that errors have no position. An earlier
     * version read {@code N'1'} as an untyped literal, so stored text that is valid only in that way keeps that meaning.
     */
    <T> T bindStoredText(Supplier<T> binder) {
        String statementSource = source;
        int initialDepth = depth;
        int initialLiteralCount = nationalLiteralCount;
        boolean wereTyped = areNationalLiteralsTyped;
        source = null;
        try {
            return columnUses.bindSeparateText(binder);
        } catch (WharfException error) {
            if (!wereTyped || nationalLiteralCount == initialLiteralCount) {
                throw error;
            }
            depth = initialDepth;
            areNationalLiteralsTyped = false;
            return columnUses.bindSeparateText(binder);
        } finally {
            source = statementSource;
            areNationalLiteralsTyped = wereTyped;
        }
    }

    /** Runs {@code binder} on the body of {@code function}, with the creator's search path unless the statement's own text calls a body in a string. So a session cannot change what a policy or view means. */
    <T> T bindFunctionBody(FunctionDefinition function, Supplier<T> binder) {
        if (expandedFunctions.contains(function)) {
            throw WharfException.createUnsupported("the recursive function " + function.functionName());
        }
        String statementSource = source;
        boolean wasRecording = zonedLiterals.isRecording();
        int scanCount = scannedTableIds.size();
        List<String> callerSearchPath = bodySearchPath;
        if (callerSearchPath != null
                || isInStoredText()
                || environment.searchPath().isEmpty()
                || function.attributes().contains(FunctionDefinition.Attribute.STANDARD_BODY)) {
            bodySearchPath = function.searchPath();
        }
        source = function.bodySql();
        zonedLiterals.setRecording(false);
        expandedFunctions.add(function);
        try {
            return relations.bindAsInvoker(() -> columnUses.bindSeparateText(binder));
        } finally {
            expandedFunctions.removeLast();
            bodySearchPath = callerSearchPath;
            zonedLiterals.setRecording(wasRecording);
            source = statementSource;
            if (Collections.disjoint(
                    function.attributes(),
                    Set.of(FunctionDefinition.Attribute.IMMUTABLE, FunctionDefinition.Attribute.STABLE))) {
                volatileReadTableIds.addAll(scannedTableIds.subList(scanCount, scannedTableIds.size()));
            }
        }
    }

    /** Remembers that this instance of {@code value} replaces the call of a function with {@code arguments}. */
    void recordInlinedCall(Expression value, List<Expression> arguments) {
        if (!arguments.contains(value) && Expressions.anyMatch(value, node -> Expressions.getSubquery(node) != null)) {
            inlinedArguments.put(value, arguments);
        }
    }

    /** Returns the arguments of {@link #recordInlinedCall}, if {@code value} has a subquery. */
    List<Expression> getInlinedArguments(Expression value) {
        return inlinedArguments.getOrDefault(value, List.of());
    }

    /** Makes later expressions use the functions and enum labels of {@code catalog}, instead of those of the environment. */
    void setObjectCatalog(SchemaCatalog catalog) {
        objectCatalog = catalog;
    }

    /** Makes later expressions omit the CHECK constraints of domains. Such an expression serves only for comparison, and must not run. */
    void omitDomainChecks() {
        omitsDomainChecks = true;
    }

    boolean omitsDomainChecks() {
        return omitsDomainChecks;
    }

    SchemaCatalog getObjectCatalog() {
        return objectCatalog;
    }

    /** Returns the mutable list of the results of {@code enum_range}, {@code enum_first} and {@code enum_last}, which are bound as constants. */
    List<List<String>> getLabelResults() {
        return labelResults;
    }

    /** Returns the overloads of {@code name} in the current text. */
    List<FunctionDefinition> listFunctions(QualifiedName name) {
        relations.checkObjectName(name);
        return getObjectNames().listFunctions(name.parts());
    }

    /** Runs {@code binder} without expanding the functions that are declared IMMUTABLE. Its result serves only to test the volatility. */
    Expression bindWithDeclaredVolatility(Supplier<Expression> binder) {
        trustsDeclaredVolatility = true;
        try {
            return binder.get();
        } finally {
            trustsDeclaredVolatility = false;
        }
    }

    boolean trustsDeclaredVolatility() {
        return trustsDeclaredVolatility;
    }

    /** Returns the map that will have, by offset, the name of each parameter that the body of the outermost function qualifies. */
    Map<Integer, String> recordQualifiedParameters() {
        qualifiedParameters = new HashMap<>();
        return qualifiedParameters;
    }

    void recordColumnReference(QualifiedName name, Scope scope) {
        if (qualifiedParameters != null
                && expandedFunctions.size() == 1
                && !isInStoredText()
                && scope.namesArgument(name)) {
            qualifiedParameters.put(name.offset(), name.getLastPart());
        }
    }

    boolean isInFunction() {
        return !expandedFunctions.isEmpty();
    }

    void recordWrittenTable(TableDefinition target) {
        writtenTableIds.add(target.id());
        rejectVolatileReads();
    }

    /** In PostgreSQL, such a function sees the earlier rows of the calling statement. Either it or the write may be bound first. */
    void rejectVolatileReads() {
        if (!Collections.disjoint(volatileReadTableIds, writtenTableIds)) {
            throw WharfException.createUnsupported("a VOLATILE function that reads the table that its caller writes")
                    .withHint("Declare it STABLE.");
        }
    }

    /** Stored text names types and functions only by their ids. */
    UserObjectNames getObjectNames() {
        return new UserObjectNames(
                objectCatalog, isInStoredText() || findFixedNames().isPresent() ? List.of() : getSearchPath());
    }

    /** Returns what the names of the current text mean, if that is a resolved body. */
    Optional<FunctionDefinition.Resolution> findFixedNames() {
        return isInFunction() && !isInStoredText() ? expandedFunctions.getLast().findFixedNames() : Optional.empty();
    }

    /** Returns whether the current text is a body whose names should have been resolved when it was stored. */
    boolean isInUnresolvedBody() {
        return isInFunction()
                && !isInStoredText()
                && FunctionBodies.lacksResolution(expandedFunctions.getLast())
                && environment
                        .catalog()
                        .findRelation(expandedFunctions.getLast().id())
                        .equals(Optional.of(expandedFunctions.getLast()));
    }

    /** As {@link #isInUnresolvedBody}, for a body of the owner of {@code callee}. */
    boolean isInUnresolvedBodyOfOwner(FunctionDefinition callee) {
        return isInUnresolvedBody()
                && PastReferences.findOwner(environment.catalog(), callee)
                        .equals(PastReferences.findOwner(environment.catalog(), expandedFunctions.getLast()));
    }

    /** Returns whether the current text is a body with a search path of its own. */
    boolean hasBodySearchPath() {
        return bodySearchPath != null && !isInStoredText();
    }

    List<String> getSearchPath() {
        return bodySearchPath == null ? environment.searchPath() : bodySearchPath;
    }

    /** Returns the mutable list for {@link BoundStatement#definitionPlans}. */
    List<Plan> getDefinitionPlans() {
        return definitionPlans;
    }

    /** Adds {@code expression}, a bound default or check, to {@link #getDefinitionPlans}. */
    Expression recordDefinition(Expression expression) {
        definitionPlans.add(new Plan.Values(List.of(), List.of(List.of(expression))));
        return expression;
    }

    /** Counts a literal with the prefix N, and returns whether it has the type bpchar. */
    boolean recordNationalLiteral() {
        nationalLiteralCount++;
        return areNationalLiteralsTyped;
    }

    /** Returns the zone of a timestamptz literal without an offset. Stored text means the same in every session. */
    ZoneId getLiteralTimeZone() {
        return isInStoredText()
                        || (isInFunction()
                                && findBodyLiterals() == null
                                && FunctionBodies.mayLackOffsets(expandedFunctions.getLast()))
                ? ZoneOffset.UTC
                : environment.literalTimeZone();
    }

    boolean isInStoredText() {
        return source == null;
    }

    /** Bounds the depth of the bound tree, which every later stage walks recursively. */
    void enterNode() {
        CancellationPoints.reportStep();
        chargeNodes(1);
        if (++depth > MAX_DEPTH) {
            throw new WharfException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "statement has a chain of more than " + MAX_DEPTH + " operators, joins or subqueries");
        }
    }

    void leaveNode() {
        depth--;
    }

    /** Bounds the size of the bound tree, which nested views or BETWEENs can make exponential in the text's. */
    void chargeNodes(long nodeCount) {
        remainingNodeCount -= nodeCount;
        if (remainingNodeCount < 0) {
            throw new WharfException(SqlState.STATEMENT_TOO_COMPLEX, "statement expands to too many expression nodes");
        }
    }

    /** Returns {@code expression} for one more use in the same tree, and charges for its size. */
    Expression repeatExpression(Expression expression) {
        Expressions.rewrite(expression, node -> {
            chargeNodes(1);
            return node;
        });
        return expression;
    }

    WharfException createError(SqlState sqlState, String message, int offset) {
        return locateError(new WharfException(sqlState, message), offset);
    }

    /** Gives {@code error} the position of {@code offset}, unless it has a position. */
    WharfException locateError(WharfException error, int offset) {
        return source == null || isInFunction() || offset == NO_OFFSET || error.getPosition() != 0
                ? error
                : error.withPosition(SourcePositions.toPosition(source, offset));
    }

    /** Starts a recording of the literals in the body of the outermost function. */
    ZonedLiterals recordBodyLiterals() {
        bodyLiterals = new ZonedLiterals(environment.literalTimeZone());
        bodyLiterals.startRecording();
        return bodyLiterals;
    }

    void recordLiteral(int offset, Object value, SqlType type) {
        Objects.requireNonNullElse(findBodyLiterals(), zonedLiterals).recordLiteral(offset, value, type);
    }

    private @Nullable ZonedLiterals findBodyLiterals() {
        return expandedFunctions.size() == 1 && !isInStoredText() ? bodyLiterals : null;
    }

    /** Starts a recording of the functions and types that the body of the outermost function names. */
    ZonedLiterals recordBodyNames() {
        bodyNames = new ZonedLiterals(environment.literalTimeZone());
        return bodyNames;
    }

    /** Returns the recording of {@link #recordBodyNames}, if the current text is that body. */
    @Nullable
    ZonedLiterals findBodyNames() {
        return expandedFunctions.size() == 1 && !isInStoredText() ? bodyNames : null;
    }
}
