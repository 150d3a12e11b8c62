package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeDefinition;
import io.wharf.data.TypeKind;
import io.wharf.sql.ast.ColumnNames;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.ExpressionSyntax.SubqueryKind;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.parser.Collations;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.system.CatalogVectors;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the names and types of the expressions of one clause. */
final class ExpressionBinder {
    private final BindContext context;
    private final Scope scope;
    private final Clause clause;
    private final Coercions coercions;
    private final Comparisons comparisons;

    /** The subqueries that are not repeatable. BETWEEN and row comparisons bind their syntax several times, and must get copies. */
    private final IdentityHashMap<QuerySyntax, List<Expression>> valuesBySubquery;

    ExpressionBinder(BindContext context, Scope scope, Clause clause) {
        this(context, scope, clause, new IdentityHashMap<>(0));
    }

    private ExpressionBinder(
            BindContext context,
            Scope scope,
            Clause clause,
            IdentityHashMap<QuerySyntax, List<Expression>> valuesBySubquery) {
        this.valuesBySubquery = valuesBySubquery;
        this.context = context;
        this.scope = scope;
        this.clause = clause;
        this.coercions = context.getCoercions();
        this.comparisons = new Comparisons(context);
    }

    BindContext getContext() {
        return context;
    }

    @Nullable
    Expression findMergeAction() {
        return scope.withClause(clause).mergeAction();
    }

    Clause getClause() {
        return clause;
    }

    /** Returns the aggregation that receives a call over {@code symbols}, or null if its clause allows none. */
    @Nullable
    Aggregation findAggregation(Set<Symbol> symbols) {
        Scope definingScope =
                (clause.aggregation() == null ? scope : scope.withClause(clause)).findDefiningScope(symbols);
        return definingScope == null ? clause.aggregation() : definingScope.aggregation();
    }

    ExpressionBinder withClause(Clause otherClause) {
        return new ExpressionBinder(context, scope, otherClause, valuesBySubquery);
    }

    /** Returns the bound expression. A quoted literal or a parameter may still have the type UNKNOWN. */
    Expression bind(ExpressionSyntax syntax) {
        context.enterNode();
        try {
            return bindNode(syntax);
        } catch (WharfException error) {
            throw context.locateError(error, syntax.offset());
        } finally {
            context.leaveNode();
        }
    }

    List<Expression> bindAll(List<ExpressionSyntax> syntaxes) {
        List<Expression> expressions = new ArrayList<>(syntaxes.size());
        for (ExpressionSyntax syntax : syntaxes) {
            expressions.add(bind(syntax));
        }
        return expressions;
    }

    Expression bindTyped(ExpressionSyntax syntax) {
        return coercions.resolveUnknown(bind(syntax));
    }

    /** Binds the boolean argument of {@code construct}; TRUE if there is none. */
    Expression bindCondition(@Nullable ExpressionSyntax syntax, String construct) {
        return syntax == null
                ? Expressions.TRUE
                : coercions.coerceOperand(bind(syntax), SqlType.BOOLEAN, construct, syntax.offset());
    }

    /** Binds a value that is stored in {@code column}. */
    Expression bindAssigned(ExpressionSyntax syntax, ColumnDefinition column) {
        Expression constant = coercions.findLiteralValue(syntax, column.type());
        return constant != null ? constant : coercions.coerceToColumn(bind(syntax), column, syntax.offset());
    }

    List<SortExpression> bindSortItems(List<QuerySyntax.SortItem> items) {
        List<SortExpression> keys = new ArrayList<>();
        for (QuerySyntax.SortItem item : items) {
            Expression key = bindTyped(item.expression());
            Comparisons.checkComparable(key.type(), true);
            keys.add(new SortExpression(key, item.descending(), item.nullsFirst()));
        }
        return keys;
    }

    /** Binds a select list or a RETURNING list. */
    List<Field> bindSelectItems(List<QuerySyntax.SelectItem> items) {
        List<Field> fields = new ArrayList<>();
        for (QuerySyntax.SelectItem item : items) {
            if (item.expression() instanceof ExpressionSyntax.Star star) {
                try {
                    context.getRelations().recordStar(star, scope);
                    scope.expandStar(star.qualifier())
                            .forEach(field -> fields.add(new Field(
                                    field.name(), referenceField(field.value(), star.offset()), field.domainId())));
                } catch (WharfException error) {
                    throw context.locateError(error, star.offset());
                }
            } else {
                Expression value = bind(item.expression());
                fields.add(new Field(
                        ColumnNames.deriveName(item, context.getSubqueryNames()),
                        value,
                        context.getDomains().getDomainId(item.expression())));
            }
        }
        return fields;
    }

    WholeRows getWholeRows() {
        return new WholeRows(this, scope);
    }

    Expression referenceField(Expression value, int offset) {
        context.getRelations().getDependencies().recordUse(value);
        return copyField(value, offset);
    }

    /** Like {@link #referenceField}, but a view that is being created does not depend on {@code value}. */
    Expression copyField(Expression value, int offset) {
        context.getColumnUses().recordReference(value);
        context.repeatExpression(value);
        return value instanceof Expression.Column column
                ? context.recordOffset(
                        context.getCollations().recordCopy(new Expression.Column(column.symbol()), column), offset)
                : value;
    }

    private Expression bindNode(ExpressionSyntax syntax) {
        return switch (syntax) {
            case ExpressionSyntax.ParameterReference parameter -> bindParameter(parameter);
            case ExpressionSyntax.IntegerLiteral literal ->
                new Expression.Constant(
                        literal.value() == (int) literal.value() ? SqlType.INTEGER : SqlType.BIGINT, literal.value());
            case ExpressionSyntax.DecimalLiteral literal ->
                new Expression.Constant(Coercions.findLiteralType(literal.value()), literal.value());
            case ExpressionSyntax.BooleanLiteral literal -> literal.value() ? Expressions.TRUE : Expressions.FALSE;
            case ExpressionSyntax.TypeCast cast -> context.recordCastResult(bindCast(cast));
            case ExpressionSyntax.UntypedLiteral literal ->
                context.recordOffset(new Expression.Constant(SqlType.UNKNOWN, literal.value()), literal.offset());
            case ExpressionSyntax.NationalLiteral(String value, int offset) -> {
                ExpressionSyntax untyped = new ExpressionSyntax.UntypedLiteral(value, offset);
                if (!context.recordNationalLiteral()) {
                    yield bind(untyped);
                }
                // Unlike a cast, it kept its trailing spaces in the first release, so stored text must not lose them.
                SqlType type = SqlType.of(TypeKind.CHAR);
                context.getTextForms().recordExplicitCast(untyped, type);
                yield bind(new ExpressionSyntax.TypeCast(untyped, type, offset));
            }
            case ExpressionSyntax.ColumnReference column ->
                referenceField(resolveColumn(column, column.name()), column.offset());
            case ExpressionSyntax.Operator operator -> bindOperator(LegacySpellings.convertOperator(context, operator));
            case ExpressionSyntax.FunctionCall call -> bindCall(call);
            case ExpressionSyntax.Logical logical -> bindLogical(logical);
            case ExpressionSyntax.Negation negation -> {
                Expression operand = bindCondition(negation.operand(), "NOT");
                yield new Expression.Not(
                        negation.isInfix() && negation.operand() instanceof ExpressionSyntax.In
                                ? context.recordLowering(operand, Aggregation.IMPLIED_FORM)
                                : operand);
            }
            case ExpressionSyntax.NullTest test -> bindNullTest(test);
            case ExpressionSyntax.BooleanTest test -> context.recordLowering(bindBooleanTest(test), "boolean test");
            case ExpressionSyntax.In in -> bindIn(in);
            case ExpressionSyntax.Quantified quantified -> bindQuantified(quantified);
            case ExpressionSyntax.Subquery subquery -> bindSubquery(subquery);
            case ExpressionSyntax.SubqueryColumn column -> bindSubqueryColumn(column);
            case ExpressionSyntax.Conditional conditional -> new ConditionalBinder(this).bindCase(conditional);
            case ExpressionSyntax.ArrayLiteral array -> bindArray(array, null);
            case ExpressionSyntax.Collate collate -> bindCollate(collate);
            case ExpressionSyntax.ObjectIdentifierCast cast -> new CatalogCalls(this).bindCast(cast);
            case ExpressionSyntax.FieldSelection selection -> new CatalogCalls(this).bindFieldSelection(selection);
            case ExpressionSyntax.Row _ ->
                throw WharfException.createUnsupported("a composite value outside a comparison");
            case ExpressionSyntax.Star _ ->
                throw WharfException.createUnsupported("a whole-row reference outside a JSON function");
            case ExpressionSyntax.NamedArgument _ ->
                throw WharfException.createUnsupported("a named argument of this function");
            case ExpressionSyntax.Default _ ->
                throw new WharfException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
        };
    }

    private Expression resolveColumn(ExpressionSyntax reference, QualifiedName name) {
        Field field = scope.resolveColumn(name);
        context.recordColumnReference(name, scope);
        context.getRelations()
                .recordQualifier(
                        name.parts().subList(0, name.parts().size() - 1), name.getLastPart(), name.offset(), scope);
        context.getDomains().recordDomain(reference, field.domainId());
        return field.value();
    }

    private Expression bindCall(ExpressionSyntax.FunctionCall call) {
        ExpressionSyntax.FunctionCall converted = LegacySpellings.convertCall(context, call);
        Expression value = new CallBinder(this).bindCall(converted);
        // With an array of fractions, percentile_disc returns an array.
        context.getDomains()
                .recordDomain(
                        call,
                        new UserTypes(context)
                                .findDomain(context.getDomains().getDomainId(converted))
                                .filter(domain -> domain.getValueType().isSameType(value.type()))
                                .map(TypeDefinition::id)
                                .orElse(0L));
        return value;
    }

    private Expression bindParameter(ExpressionSyntax.ParameterReference parameter) {
        // Stored text has no parameters of its own, except that a catalog function's arguments are fields with such
        // names.
        if (context.isInStoredText() || context.isInFunction()) {
            return context.repeatExpression(
                    resolveColumn(parameter, new QualifiedName(List.of("$" + parameter.number()), parameter.offset())));
        }
        Expression value = context.getParameters().referenceParameter(parameter.number());
        return Enums.isEnum(value) ? new Enums(context).convertText(value, value.type()) : value;
    }

    private Expression bindCast(ExpressionSyntax.TypeCast cast) {
        if (cast.type().findScalarName() != null && cast.type().getEnumId() == 0) {
            UserTypes types = new UserTypes(context);
            ColumnDefinition target = types.defineValue("", cast.type());
            context.getDomains().recordDomain(cast, target.domainId());
            if (isDomainParameter(cast.operand(), target)) {
                return types.checkDomain(
                        coercions.coerce(bind(cast.operand()), target.type(), CastContext.ASSIGNMENT), target);
            }
            Expression value = bindCast(new ExpressionSyntax.TypeCast(cast.operand(), target.type(), cast.offset()));
            // As in PostgreSQL, a value that has the domain is not tested again. One of a past version may precede the
            // domain's constraints.
            return context.getDomains().getDomainId(cast.operand()) == target.domainId()
                            && context.getPastTables().listTables().isEmpty()
                    ? value
                    : types.checkDomain(value, target);
        }

        // In the first release, a cast to bpchar dropped trailing spaces by definition. No later definition can show
        // that loss.
        if (!context.isInStoredText()) {
            context.getTextForms().recordExplicitCast(cast.operand(), cast.type());
        }
        SqlType elementType = cast.type().elementType();
        if (cast.operand() instanceof ExpressionSyntax.ArrayLiteral array && elementType != null) {
            return bindArray(array, elementType);
        }
        if (cast.operand() instanceof ExpressionSyntax.UntypedLiteral literal) {
            return coercions.coerce(bind(literal), cast.type(), CastContext.EXPLICIT);
        }
        boolean toText = Comparisons.isDirectlyComparable(cast.type(), SqlType.TEXT);
        Expression operand = bind(cast.operand());
        if (cast.type().equals(operand.type()) && mayHaveInferredModifiers(operand)) {
            // DeclaredTypes reads this cast.
            return new Expression.Cast(cast.type(), operand, CastContext.EXPLICIT);
        }
        CatalogCalls calls = new CatalogCalls(this);
        return coercions.coerce(
                toText
                        ? calls.convertArrayToResult(
                                calls.convertToNames(List.of(operand)).getFirst())
                        : operand,
                CatalogVectors.keepLowerBound(operand.type(), cast.type()),
                CastContext.EXPLICIT);
    }

    /**
     * Returns whether {@code operand} is a parameter that takes the domain of {@code target} as its type, so that a value
     * that is too long is an error. When its statement is bound again, it has the base type.
     */
    private boolean isDomainParameter(ExpressionSyntax operand, ColumnDefinition target) {
        if (!(operand instanceof ExpressionSyntax.ParameterReference)
                || target.domainId() == 0
                || context.isInStoredText()
                || context.isInFunction()
                || (target.type().kind() != TypeKind.VARCHAR && target.type().kind() != TypeKind.CHAR)) {
            return false;
        }
        TypeKind kind = bind(operand).type().kind();
        return kind == TypeKind.UNKNOWN || kind == target.type().kind();
    }

    private boolean mayHaveInferredModifiers(Expression value) {
        return value.type().encodeModifiers() >= 0
                && !(value instanceof Expression.Constant)
                && !(value instanceof Expression.Column column
                        && context.getColumnSymbols().contains(column.symbol()));
    }

    private Expression bindArray(ExpressionSyntax.ArrayLiteral array, @Nullable SqlType declaredType) {
        if (array.elements().isEmpty() && declaredType == null) {
            throw new WharfException(SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array")
                    .withHint("Explicitly cast to the desired type, for example ARRAY[]::integer[].");
        }
        List<Expression> elements = bindAll(array.elements());
        SqlType elementType = declaredType != null ? declaredType : coercions.selectCommonType(elements, "ARRAY");
        return new Expression.ArrayConstructor(
                createArrayType(elementType), coercions.coerceAll(elements, elementType, CastContext.EXPLICIT));
    }

    private static SqlType createArrayType(SqlType elementType) {
        if (elementType.elementType() != null) {
            throw WharfException.createUnsupported("a multidimensional array");
        }
        return SqlType.createArray(elementType);
    }

    private Expression bindCollate(ExpressionSyntax.Collate collate) {
        Expression operand = context.lowerToOperand(bind(collate.operand()), "COLLATE " + collate.collationName());
        Collations.checkCollation(collate.collationName(), operand.type());
        context.getCollations().recordClause(operand, collate.collationName());
        context.getDomains().recordDomain(collate, context.getDomains().getDomainId(collate.operand()));
        return operand;
    }

    private Expression bindLogical(ExpressionSyntax.Logical logical) {
        List<Expression> operands = new ArrayList<>();
        for (ExpressionSyntax operand : logical.operands()) {
            operands.add(bindCondition(operand, logical.conjunction() ? "AND" : "OR"));
        }
        if (!logical.conjunction()) {
            return new Expression.Or(operands);
        }
        Expression conjunction = Expressions.combineConjuncts(operands);
        if (!operands.contains(Expressions.TRUE) || conjunction instanceof Expression.Constant) {
            return conjunction;
        }
        String formName =
                "AND " + operands.stream().map(Expressions.TRUE::equals).toList();
        // Other conjuncts must stay visible to the planning of joins.
        return conjunction instanceof Expression.Column
                ? context.lowerToOperand(conjunction, formName)
                : context.recordLowering(conjunction, formName);
    }

    private Expression bindOperator(ExpressionSyntax.Operator operator) {
        ExpressionSyntax left = operator.left();
        String symbol = operator.symbol();
        if (left == null || !Comparisons.isComparison(symbol)) {
            return new CallBinder(this)
                    .createOperatorCall(
                            symbol,
                            new CatalogCalls(this)
                                    .convertToNames(bindAll(Stream.of(left, operator.right())
                                            .filter(Objects::nonNull)
                                            .toList())));
        }
        if (getWholeRows().isWholeRow(left) || getWholeRows().isWholeRow(operator.right())) {
            return getWholeRows().compareRecords(symbol, left, operator.right());
        }
        List<Expression> leftFields = bindFields(left);
        if (left instanceof ExpressionSyntax.Row
                && operator.right() instanceof ExpressionSyntax.Subquery subquery
                && subquery.kind() == SubqueryKind.SCALAR) {
            return comparisons.compareRows(
                    symbol,
                    leftFields,
                    IntStream.range(0, leftFields.size())
                            .mapToObj(index -> bind(new ExpressionSyntax.SubqueryColumn(
                                    subquery.query(), index, leftFields.size(), subquery.offset())))
                            .toList());
        }
        return comparisons.compareRows(symbol, leftFields, bindFields(operator.right()));
    }

    /** Binds the fields of a row constructor, or a scalar as a single field. */
    private List<Expression> bindFields(ExpressionSyntax syntax) {
        return syntax instanceof ExpressionSyntax.Row ? getWholeRows().bindFields(syntax) : List.of(bind(syntax));
    }

    private Expression bindNullTest(ExpressionSyntax.NullTest test) {
        List<Expression> tests = new ArrayList<>();
        for (Expression field : getWholeRows().bindFields(test.operand())) {
            boolean isUntypedParameter = field instanceof Expression.Parameter && Coercions.isUnknown(field);
            if (isUntypedParameter) {
                context.getParameters().markUsedWithoutType();
            }
            Expression isNull = new Expression.IsNull(isUntypedParameter ? field : coercions.resolveUnknown(field));
            if (test.negated()) {
                isNull = context.recordLowering(isNull, Aggregation.IMPLIED_FORM);
            }
            tests.add(test.negated() ? new Expression.Not(isNull) : isNull);
        }
        return Expressions.combineConjuncts(tests);
    }

    private Expression bindBooleanTest(ExpressionSyntax.BooleanTest test) {
        String construct = (test.negated() ? "IS NOT " : "IS ")
                + Objects.toString(test.value(), "unknown").toUpperCase(Locale.ROOT);
        return new Expression.Comparison(
                test.negated() ? ComparisonOperator.DISTINCT : ComparisonOperator.NOT_DISTINCT,
                bindCondition(test.operand(), construct),
                new Expression.Constant(SqlType.BOOLEAN, test.value()));
    }

    private Expression bindIn(ExpressionSyntax.In in) {
        if (!(in.operand() instanceof ExpressionSyntax.Row)) {
            return comparisons.createInList(bind(in.operand()), bindAll(in.items()), this::readsCurrentLevel);
        }
        return Comparisons.combineAlternatives(in.items().stream()
                .map(item -> comparisons.compareRows("=", bindFields(in.operand()), bindFields(item)))
                .toList());
    }

    @SuppressWarnings("ReferenceEquality") // Two query levels can have equal scopes.
    private boolean readsCurrentLevel(Expression expression) {
        Set<Symbol> symbols = Expressions.getReferencedSymbols(expression);
        return !symbols.isEmpty() && scope.findDefiningScope(symbols) == scope;
    }

    private Expression bindQuantified(ExpressionSyntax.Quantified quantified) {
        String symbol = quantified.symbol();
        if (!Comparisons.isComparison(symbol)) {
            return bindQuantifiedOperator(quantified);
        }
        if (quantified.right() instanceof ExpressionSyntax.Subquery subquery
                && subquery.kind() == SubqueryKind.SCALAR) {
            return comparisons.compareWithQuery(
                    symbol,
                    quantified.all(),
                    bindFields(quantified.left()),
                    QueryBinder.bindQuery(context, subquery.query(), scope.withClause(clause)));
        }
        return comparisons.compareWithArray(
                symbol, quantified.all(), bind(quantified.left()), bind(quantified.right()));
    }

    /** Binds, for example, {@code a LIKE ANY (patterns)} as {@code TRUE = ANY (SELECT a LIKE p FROM unnest(patterns) p)}. */
    private Expression bindQuantifiedOperator(ExpressionSyntax.Quantified quantified) {
        CallBinder calls = new CallBinder(this);
        Expression left = coercions.resolveUnknown(bind(quantified.left()));
        if (quantified.right() instanceof ExpressionSyntax.ArrayLiteral array
                && !array.elements().isEmpty()) {
            List<Expression> elements = bindAll(array.elements());
            return ConditionalBinder.evaluateOnce(left, value -> {
                List<Expression> terms = elements.stream()
                        .map(element -> coercions.coerce(
                                calls.createOperatorCall(
                                        quantified.symbol(), List.of(context.repeatExpression(value), element)),
                                SqlType.BOOLEAN,
                                CastContext.IMPLICIT))
                        .toList();
                return quantified.all() ? Expressions.combineConjuncts(terms) : Comparisons.combineAlternatives(terms);
            });
        }
        if (quantified.right() instanceof ExpressionSyntax.Subquery subquery
                && subquery.kind() == SubqueryKind.SCALAR) {
            return testEachRow(quantified, left, bindSingleColumnQuery(subquery));
        }
        Expression bound = bind(quantified.right());
        Expression array = Coercions.isUnknown(bound)
                ? coercions.coerce(bound, SqlType.createArray(SqlType.TEXT), CastContext.IMPLICIT)
                : bound;
        Expression test = testEachRow(
                quantified, left, SetReturningCalls.createTableFunction(context, "unnest", List.of(array), false));
        return new Expression.Case(
                SqlType.BOOLEAN,
                List.of(new Expression.When(
                        new Expression.IsNull(context.repeatExpression(array)), Coercions.createNull(SqlType.BOOLEAN))),
                test);
    }

    private Expression testEachRow(ExpressionSyntax.Quantified quantified, Expression left, Plan rows) {
        Expression test = new CallBinder(this)
                .createOperatorCall(
                        quantified.symbol(),
                        List.of(left, new Expression.Column(rows.outputs().getFirst())));
        return comparisons.compareWithQuery(
                "=", quantified.all(), List.of(Expressions.TRUE), new BoundQuery(rows, List.of("test"), List.of(test)));
    }

    private Expression bindSubquery(ExpressionSyntax.Subquery subquery) {
        List<Expression> earlier = valuesBySubquery.get(subquery.query());
        if (earlier != null) {
            return context.repeatExpression(earlier.getFirst());
        }
        Expression value = internSubquery(() -> createSubquery(subquery));
        if (!Determinism.isRepeatable(value)) {
            valuesBySubquery.put(subquery.query(), List.of(value));
        }
        return value;
    }

    /** Binds an expression that may have subqueries. Where it may be a key, equivalent ones of this query level are equal. */
    Expression internSubquery(Supplier<Expression> bindValue) {
        boolean mayBeKey = clause.aggregation() != null
                || Set.of("GROUP BY", Aggregation.ARGUMENT_CLAUSE).contains(clause.name());
        return mayBeKey ? context.getRepeatedSubqueries().internSubquery(scope, bindValue) : bindValue.get();
    }

    private Expression createSubquery(ExpressionSyntax.Subquery subquery) {
        if (subquery.kind() == SubqueryKind.EXISTS) {
            return new Expression.Exists(QueryBinder.bindQuery(context, subquery.query(), scope.withClause(clause))
                    .toPlan(context));
        }
        Plan query = bindSingleColumnQuery(subquery);
        SqlType type = query.outputs().getFirst().type();
        return subquery.kind() == SubqueryKind.ARRAY
                ? new Expression.ArraySubquery(createArrayType(type), query)
                : new Expression.ScalarSubquery(type, query);
    }

    private Plan bindSingleColumnQuery(ExpressionSyntax.Subquery subquery) {
        QuerySyntax syntax = subquery.query();
        BoundQuery bound = QueryBinder.bindQuery(context, syntax, scope.withClause(clause));
        Plan query = bound.toPlan(context);
        if (query.outputs().size() != 1) {
            throw new WharfException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
        }
        context.getSubqueryNames().put(syntax, bound.names().getFirst());
        context.getDomains().recordDomain(subquery, subquery.kind() == SubqueryKind.SCALAR ? bound.getDomainId(0) : 0);
        return query;
    }

    private Expression bindSubqueryColumn(ExpressionSyntax.SubqueryColumn column) {
        List<Expression> columns = valuesBySubquery.get(column.query());
        if (columns == null) {
            BoundQuery query = QueryBinder.bindQuery(context, column.query(), scope.withClause(clause));
            if (query.outputs().size() != column.columnCount()) {
                throw new WharfException(SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
            }
            context.getDomains().recordRowQuery(column.query(), query);
            if (!RowSubqueries.mayMixRows(query)) {
                return RowSubqueries.createSubquery(
                        context,
                        query.input(),
                        coercions.resolveUnknown(query.outputs().get(column.columnIndex())));
            }
            columns = RowSubqueries.splitColumns(context, query);
            valuesBySubquery.put(column.query(), columns);
        }
        return context.repeatExpression(columns.get(column.columnIndex()));
    }
}
