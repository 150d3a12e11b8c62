package io.wharf.sql.binder;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeKind;
import io.wharf.data.format.NetworkFormat;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.function.JsonPathTokens;
import io.wharf.sql.plan.ConstantChecker;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Refuses, with 55000, a new definition that a release of the cluster's format version cannot bind, since that release would fail
 * each statement that uses it. Add the signatures, literals and constructs of each new release. The engine checks new function names.
 */
final class DefinitionVersions {
    enum Construct {
        NUMERIC_GCD(5, "gcd or lcm of numerics"),
        REGEX_POSITION_ARGUMENTS(5, "these arguments of regexp_instr or regexp_substr"),
        JAVASCRIPT_PATH_SYNTAX(5, "a JSON path with a comment, or with a number, name or escape that JSON lacks"),
        ABBREVIATED_CIDR(5, "a cidr with omitted octets"),
        WHOLE_ROW_BESIDE_NULL(5, "a comparison of a whole row with NULL"),
        NULL_IN_DOMAIN(6, "a column of a NOT NULL domain from a query with an outer join"),
        HOST_BESIDE_CIDR(6, "a comparison of a cidr with an untyped host address"),
        GROUPED_FUNCTION_CALL(6, "a grouped call of a function that has a subquery or FROM"),
        DISTINCT_FUNCTION_CALL(6, "DISTINCT with a repeated call of a function that has a subquery or FROM"),
        PARAMETER_AGGREGATE(6, "a call that passes a column to a function that aggregates only its parameters"),
        DOMAIN_OVERLOAD(6, "a function body that chooses among overloads with a domain");

        private final int formatVersion;
        private final String description;

        Construct(int formatVersion, String description) {
            this.formatVersion = formatVersion;
            this.description = description;
        }
    }

    private DefinitionVersions() {}

    static void checkConstruct(BindContext context, Construct construct) {
        if (context.isInNewDefinition()) {
            requireVersion(context, construct);
        }
    }

    static void requireVersion(BindContext context, Construct construct) {
        context.getEnvironment().formatCheck().accept("storing " + construct.description, construct.formatVersion);
    }

    /** {@code table} gets the rows of {@code query}, which {@code context} has bound. Earlier releases check each domain at each write of a row. */
    static void checkQueryColumns(BindContext context, TableDefinition table, Plan query) {
        if (!context.mayLackRows()) {
            return;
        }
        Set<Symbol> extendedSymbols = NullExtendedSymbols.collectSymbols(query);
        List<Symbol> outputs = query.outputs();
        if (IntStream.range(0, outputs.size())
                .filter(index -> extendedSymbols.contains(outputs.get(index)))
                .mapToObj(table.columns()::get)
                .flatMap(column -> new UserTypes(context).findDomain(column.domainId()).stream())
                .flatMap(domain -> Stream.ofNullable(domain.base()))
                .anyMatch(ColumnDefinition::notNull)) {
            requireVersion(context, Construct.NULL_IN_DOMAIN);
        }
    }

    /** {@code arguments} have the parameter types of the built-in function or operator {@code name}. */
    static void checkCall(BindContext context, String name, List<Expression> arguments) {
        if (!context.isInNewDefinition()) {
            return;
        }
        if ((name.equals("gcd") || name.equals("lcm"))
                && arguments.getFirst().type().kind() == TypeKind.NUMERIC) {
            checkConstruct(context, Construct.NUMERIC_GCD);
        } else if ((name.equals("regexp_instr") && arguments.size() > 2)
                || (name.equals("regexp_substr") && arguments.size() > 5)) {
            checkConstruct(context, Construct.REGEX_POSITION_ARGUMENTS);
        } else if ((name.equals("@?") || name.equals("@@") || name.startsWith("jsonb_path_"))
                && hasJavascriptSyntax(arguments.get(1))) {
            checkConstruct(context, Construct.JAVASCRIPT_PATH_SYNTAX);
        }
    }

    private static boolean hasJavascriptSyntax(Expression path) {
        Expression.Constant constant = ConstantChecker.findConstant(path);
        return constant != null && constant.value() instanceof String text && !JsonPathTokens.hasOnlyJsonTokens(text);
    }

    /** If {@code type} is an array, {@code text} must be a valid input of it. */
    static void checkLiteral(BindContext context, String text, SqlType type) {
        SqlType elementType = type.elementType();
        if (type.kind() == TypeKind.CIDR && context.isInNewDefinition() && NetworkFormat.omitsNetworkOctets(text)) {
            checkConstruct(context, Construct.ABBREVIATED_CIDR);
        } else if (elementType != null && elementType.kind() == TypeKind.CIDR && context.isInNewDefinition()) {
            for (Object element :
                    (List<?>) TextFormat.parseValue(text, SqlType.createArray(SqlType.TEXT), ZoneOffset.UTC)) {
                if (element instanceof String elementText) {
                    checkLiteral(context, elementText, elementType);
                }
            }
        }
    }
}
