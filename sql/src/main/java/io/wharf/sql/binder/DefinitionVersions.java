package io.wharf.sql.binder;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.NetworkFormat;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.function.JsonPathTokens;
import io.wharf.sql.plan.ConstantChecker;
import io.wharf.sql.plan.Expression;
import java.time.ZoneOffset;
import java.util.List;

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
        HOST_BESIDE_CIDR(6, "a comparison of a cidr with an untyped host address"),
        GROUPED_FUNCTION_CALL(6, "a grouped call of a function that has a subquery or FROM"),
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
            context.getEnvironment().formatCheck().accept("storing " + construct.description, construct.formatVersion);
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

    /** {@code text} is a valid input of {@code type}. */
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
