package io.wharf.sql.parser;

import io.wharf.data.SqlType;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.WriteSyntax;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A statement whose client has interpolated its values, in the form that it has with bound parameters. Only a literal that a
 * condition or an assignment applies directly to a column is extracted, since others can decide a type or a plan.
 *
 * @param types the type of each literal, which is UNKNOWN for a string
 * @param texts the value of each literal in the text format
 */
public record ExtractedLiterals(String sql, List<SqlType> types, List<String> texts) {
    private static final int MAX_TEXT_LENGTH = 8192;
    private static final int MAX_LITERAL_COUNT = 200;
    private static final Set<String> STARTING_WORDS = Set.of("where", "on", "set");
    private static final Set<String> ENDING_WORDS =
            Keywords.splitWords("select from join group having window order limit offset fetch for returning values");
    /** In a grouping set, an expression is NULL only if it equals a key, and two copies of a literal would become different parameters. */
    private static final Set<String> GROUPING_WORDS = Set.of("rollup", "cube", "grouping");

    private static final Set<String> OPERATORS = Set.of("=", "<>", "<", "<=", ">", ">=", "+", "-", "between");
    private static final Pattern LARGE_NUMBER = Pattern.compile("\\s*[-+]?([\\d_]{19}.*|[\\d_.]+[eE]\\+?\\d+)\\s*");

    /** Returns null if {@code statement} has parameters or no such literal, or is neither a query nor an UPDATE or DELETE. */
    public static @Nullable ExtractedLiterals tryExtract(ParsedStatement statement) {
        boolean isEligible = statement.syntax() instanceof QuerySyntax
                || (statement.syntax() instanceof WriteSyntax write
                        && (write.operation() instanceof WriteSyntax.Update
                                || write.operation() instanceof WriteSyntax.Delete));
        if (!isEligible || statement.endOffset() - statement.startOffset() > MAX_TEXT_LENGTH) {
            return null;
        }
        List<Token> tokens = new Lexer(statement.source(), statement.startOffset()).tokenize(statement.endOffset());
        List<Token> literals = findLiterals(tokens);
        if (literals.isEmpty()
                || literals.size() > MAX_LITERAL_COUNT
                || literals.stream().anyMatch(ExtractedLiterals::isLargeNumeric)) {
            return null;
        }
        StringBuilder sql = new StringBuilder();
        List<SqlType> types = new ArrayList<>();
        List<String> texts = new ArrayList<>();
        int copiedOffset = statement.startOffset();
        for (Token literal : literals) {
            types.add(
                    switch (literal.kind()) {
                        case INTEGER -> literal.number() <= Integer.MAX_VALUE ? SqlType.INTEGER : SqlType.BIGINT;
                        case DECIMAL -> SqlType.NUMERIC;
                        default -> SqlType.UNKNOWN;
                    });
            texts.add(literal.kind() == TokenKind.INTEGER ? Long.toString(literal.number()) : literal.text());
            sql.append(statement.source(), copiedOffset, literal.offset())
                    .append(" $")
                    .append(types.size())
                    .append(' ');
            copiedOffset = literal.endOffset();
        }
        return new ExtractedLiterals(
                sql.append(statement.source(), copiedOffset, statement.endOffset())
                        .toString(),
                types,
                texts);
    }

    /** A numeric parameter holds 18 digits before the point, whereas a constant has the precision that it needs. */
    private static boolean isLargeNumeric(Token literal) {
        return literal.kind() != TokenKind.INTEGER
                && LARGE_NUMBER.matcher(literal.text()).matches();
    }

    private static List<Token> findLiterals(List<Token> tokens) {
        List<Token> literals = new ArrayList<>();
        BitSet activeDepths = new BitSet();
        int depth = 0;
        for (int index = 0; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            if (token.kind() == TokenKind.PARAMETER
                    || token.kind() == TokenKind.LISTED_ROWS
                    || token.matchesAny(GROUPING_WORDS)) {
                return List.of();
            } else if (token.matches("(")) {
                activeDepths.set(depth + 1, activeDepths.get(depth));
                depth++;
            } else if (token.matches(")")) {
                depth--;
            } else if (token.matchesAny(STARTING_WORDS) || token.matchesAny(ENDING_WORDS)) {
                activeDepths.set(
                        depth,
                        token.matchesAny(STARTING_WORDS)
                                && !tokens.get(index - 1).matches("distinct"));
            } else if (activeDepths.get(depth) && endsColumnValue(tokens, index - 1)) {
                addOperands(tokens, index, literals);
            }
        }
        return literals;
    }

    private static boolean endsColumnValue(List<Token> tokens, int index) {
        Token token = tokens.get(index);
        return token.kind() == TokenKind.STRING ? tokens.get(index - 1).matches("->>") : token.isIdentifier();
    }

    /** Adds the literals that follow the operator at {@code index}. */
    private static void addOperands(List<Token> tokens, int index, List<Token> literals) {
        Token operator = tokens.get(index);
        if (operator.matchesAny(OPERATORS)) {
            int endIndex = addLiteral(tokens, index + 1, literals);
            if (endIndex > 0
                    && operator.matches("between")
                    && tokens.get(endIndex).matches("and")) {
                var _ = addLiteral(tokens, endIndex + 1, literals);
            }
        } else if (operator.matches("in") && tokens.get(index + 1).matches("(")) {
            int endIndex = index + 1;
            do {
                endIndex = addLiteral(tokens, endIndex + 1, literals);
            } while (endIndex > 0 && tokens.get(endIndex).matches(","));
        }
    }

    /** Returns the index after the literal at {@code index} and its cast, or -1 unless they are a whole operand. */
    private static int addLiteral(List<Token> tokens, int index, List<Token> literals) {
        Token literal = tokens.get(index);
        if (literal.kind() != TokenKind.STRING
                && literal.kind() != TokenKind.INTEGER
                && literal.kind() != TokenKind.DECIMAL) {
            return -1;
        }
        // The binder resolves the literal of a regclass or another alias of oid.
        boolean hasCast = literal.kind() == TokenKind.STRING
                && tokens.get(index + 1).matches("::")
                && !tokens.get(index + 2).text().startsWith("reg");
        int endIndex = index + (hasCast ? 3 : 1);
        Token next = tokens.get(endIndex);
        boolean endsOperand = next.kind() == TokenKind.END
                || next.matches(")")
                || next.matches(",")
                || (next.kind() == TokenKind.WORD && !next.matches("at") && !next.matches("collate"));
        return endsOperand && literals.add(literal) ? endIndex : -1;
    }
}
