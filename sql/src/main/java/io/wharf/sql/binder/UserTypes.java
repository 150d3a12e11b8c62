package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeDefinition;
import io.wharf.data.TypeName;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Resolves the names of enums and domains, and tests values against them. In an expression, a domain is its base type. */
record UserTypes(BindContext context) {
    /** Returns {@code column} with the type that a statement has written as {@code parsedType}. */
    ColumnDefinition resolveType(ColumnDefinition column, SqlType parsedType) {
        TypeName name = parsedType.findScalarName();
        if (name == null || name.id() != 0) {
            return column.withType(parsedType, 0);
        }
        TypeDefinition type = resolveName(new QualifiedName(name.parts(), name.offset()));
        if (parsedType.elementType() == null) {
            return column.withType(type.getValueType(), type.base() == null ? 0 : type.id());
        } else if (type.base() != null) {
            throw WharfException.createUnsupported("an array of a domain");
        }
        return column.withType(SqlType.createArray(type.getValueType()), 0);
    }

    ColumnDefinition defineValue(String name, SqlType parsedType) {
        return resolveType(new ColumnDefinition(1, name, parsedType, false), parsedType);
    }

    private TypeDefinition resolveName(QualifiedName name) {
        context.getRelations().checkObjectName(name);
        Optional<TypeDefinition> type = context.getObjectNames().findType(name.parts());
        Long id = ObjectReferences.findId(name.parts());
        if (type.isPresent()) {
            context.getRelations().recordObject(name, type.get());
            return type.get();
        } else if (id != null && context.isInStoredText()) {
            // An index is bound without a catalog. Its only user-defined types are those of enum literals.
            return new TypeDefinition(id, "", name.getLastPart(), List.of(), null, List.of(), Map.of());
        }
        throw context.createError(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist", name.offset());
    }

    /** The result is empty for 0, and for a domain of a past table that has been dropped since. */
    Optional<TypeDefinition> findDomain(long domainId) {
        return domainId == 0
                ? Optional.empty()
                : context.getEnvironment().catalog().findRelation(domainId).map(TypeDefinition.class::cast);
    }

    static boolean hasUserType(ColumnDefinition column) {
        return column.domainId() != 0 || column.type().getEnumId() != 0;
    }

    /** Returns {@code value}, which is an error unless it satisfies the domain of {@code column}. */
    Expression checkDomain(Expression value, ColumnDefinition column) {
        return column.domainId() == 0
                ? value
                : ConditionalBinder.evaluateOnce(
                        value,
                        checked -> new Expression.Case(
                                column.type(),
                                List.of(new Expression.When(
                                        WriteTarget.selectValue(
                                                listViolationBranches(checked, column), Expressions.TRUE),
                                        checked)),
                                Coercions.createNull(column.type())));
    }

    /** Returns the branches of a CASE that raise an error if {@code value} is invalid for the enum or domain of {@code column}. */
    List<Expression.When> listViolationBranches(Expression value, ColumnDefinition column) {
        return listViolationBranches(value, column, null);
    }

    /** As in PostgreSQL, an error names {@code outermostDomain}, even if the constraint is that of its base. */
    private List<Expression.When> listViolationBranches(
            Expression value, ColumnDefinition column, @Nullable TypeDefinition outermostDomain) {
        TypeDefinition domain = findDomain(column.domainId()).orElse(null);
        if (domain == null) {
            return column.type().getEnumId() == 0
                    ? List.of()
                    : List.of(new Enums(context).createViolationBranch(context.repeatExpression(value), column.type()));
        }
        ColumnDefinition base = Objects.requireNonNull(domain.base());
        TypeDefinition named = Objects.requireNonNullElse(outermostDomain, domain);
        List<Expression.When> branches = new ArrayList<>(listViolationBranches(value, base, named));
        if (base.notNull()) {
            branches.add(createBranch(
                    new Expression.IsNull(context.repeatExpression(value)),
                    FunctionCatalog.NULL_VIOLATION,
                    "domain %s does not allow null values".formatted(named.name()),
                    named,
                    null));
        }
        if (context.omitsDomainChecks()) {
            return branches;
        }
        for (CheckConstraint check : domain.checks()) {
            branches.add(createBranch(
                    new Expression.Not(context.recordDefinition(
                            Checks.bindText(context, describeAsTable(domain), check.sql(), List.of(value)))),
                    FunctionCatalog.CHECK_VIOLATION,
                    "value for domain %s violates check constraint \"%s\"".formatted(named.name(), check.name()),
                    named,
                    check.name()));
        }
        return branches;
    }

    private static Expression.When createBranch(
            Expression condition,
            ScalarFunction violation,
            String message,
            TypeDefinition domain,
            @Nullable String constraintName) {
        return new Expression.When(
                condition,
                FunctionCatalog.createViolation(
                        violation,
                        message,
                        new WharfException.Subject(domain.schemaName(), "", null, constraintName, domain.name())));
    }

    /** Returns a table without constraints whose only column is the value of {@code domain}. */
    static TableDefinition describeAsTable(TypeDefinition domain) {
        return new TableDefinition(
                domain.id(),
                domain.schemaName(),
                domain.name(),
                domain.columns(),
                List.of(),
                domain.columns().size() + 1);
    }
}
