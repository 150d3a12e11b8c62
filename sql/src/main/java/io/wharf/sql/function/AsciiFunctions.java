package io.wharf.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.plan.Expression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** The variants of text functions for the collations "C" and "POSIX", in which only ASCII characters are letters. */
public final class AsciiFunctions {
    static final String PREFIX = "wharf_ascii_";

    private static final Map<String, String> VARIANT_NAMES =
            Map.of("lower", "lower", "upper", "upper", "initcap", "initcap", "~~*", "ilike", "!~~*", "not_ilike");
    private static final Pattern WORD = Pattern.compile("[a-z0-9]+");
    private static final Set<String> REGEX_NAMES = Set.of("~", "~*", "!~", "!~*", "substring");

    /** Finds a character class, a word boundary or the embedded option i. */
    private static final Pattern COLLATION_DEPENDENT_SYNTAX =
            Pattern.compile("\\[:(?!x?digit)|\\\\[wWsSmMyY]|\\(\\?[a-z]*i");

    private AsciiFunctions() {}

    static void defineAll(Registry registry) {
        registry.define(PREFIX + "lower(text) -> text").withJava(call -> Ascii.toLowerCase(call.getText(0)));
        registry.define(PREFIX + "upper(text) -> text").withJava(call -> Ascii.toUpperCase(call.getText(0)));
        registry.define(PREFIX + "initcap(text) -> text")
                .withJava(call -> WORD.matcher(Ascii.toLowerCase(call.getText(0)))
                        .replaceAll(word -> Ascii.toUpperCase(word.group().charAt(0))
                                + word.group().substring(1)));
        registry.define(PREFIX + "pattern(text, text, text) -> text")
                .withJava(call -> checkPattern(call.getText(0), call.getText(1), call.getText(2)));
    }

    private static String checkPattern(String text, String pattern, String flags) {
        if (!CharMatcher.ascii().matchesAllOf(text + pattern)
                && (flags.contains("i")
                        || COLLATION_DEPENDENT_SYNTAX.matcher(pattern).find())) {
            throw WharfException.createUnsupported(
                            "a regular expression with character classes or case folding on non-ASCII text in collation \"C\"")
                    .withHint("Add COLLATE \"default\" to the text, or list the characters in brackets.");
        }
        return pattern;
    }

    public static boolean dependsOnCollation(String functionName) {
        return VARIANT_NAMES.containsKey(functionName) || isRegexFunction(functionName);
    }

    private static boolean isRegexFunction(String name) {
        return REGEX_NAMES.contains(name) || name.startsWith("regexp_");
    }

    /** Returns the variant of {@code function}, or else {@code function}. */
    public static ScalarFunction selectVariant(ScalarFunction function) {
        String name = VARIANT_NAMES.get(function.name());
        return name == null ? function : FunctionCatalog.resolveScalar(PREFIX + name, function.argumentTypes());
    }

    /** Returns {@code arguments}, in which a regular expression fails with 0A000 if its match could depend on the collation. */
    public static List<Expression> guardPattern(String functionName, List<Expression> arguments) {
        if (!isRegexFunction(functionName)
                || arguments.size() < 2
                || arguments.get(1).type().kind() != TypeKind.TEXT) {
            return arguments;
        }
        boolean hasFlags = functionName.startsWith("regexp_")
                && arguments.size() > (functionName.equals("regexp_replace") ? 3 : 2)
                && arguments.getLast().type().kind() == TypeKind.TEXT;
        boolean ignoresCase = functionName.endsWith("*");
        if (!hasFlags
                && !ignoresCase
                && arguments.get(1) instanceof Expression.Constant(var _, String pattern)
                && !COLLATION_DEPENDENT_SYNTAX.matcher(pattern).find()) {
            return arguments;
        }
        List<Expression> guarded = new ArrayList<>(arguments);
        guarded.set(
                1,
                new Expression.Call(
                        FunctionCatalog.resolveScalar(PREFIX + "pattern", Collections.nCopies(3, SqlType.TEXT)),
                        List.of(
                                new Expression.Cast(SqlType.TEXT, arguments.getFirst(), CastContext.IMPLICIT),
                                arguments.get(1),
                                hasFlags
                                        ? arguments.getLast()
                                        : new Expression.Constant(SqlType.TEXT, ignoresCase ? "i" : ""))));
        return guarded;
    }
}
