package io.wharf.sql.function;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed SQL/JSON path. */
record JsonPath(boolean strict, Node root) {
    sealed interface Node {}

    /** A node whose value is true, false or unknown. */
    sealed interface Condition extends Node {}

    record Literal(JsonNode value) implements Node {}

    enum Reference implements Node {
        DOCUMENT,
        CURRENT_ITEM,
        LAST_INDEX
    }

    record Variable(String name) implements Node {}

    /** A null {@code key} selects all members. */
    record Member(Node input, @Nullable String key) implements Node {}

    record Descendants(Node input) implements Node {}

    record IndexRange(Node first, Node last) {}

    /** Without {@code ranges}, it selects all elements. */
    record Elements(Node input, List<IndexRange> ranges) implements Node {}

    record Filter(Node input, Condition condition) implements Node {}

    record ItemMethod(Node input, String name) implements Node {}

    record Sign(boolean negative, Node operand) implements Node {}

    record Arithmetic(String operator, Node left, Node right) implements Node {}

    /** {@code operator} may be {@code starts with}. */
    record Comparison(String operator, Node left, Node right) implements Condition {}

    record Match(Node operand, RegularExpressions.Compiled pattern) implements Condition {}

    record Logical(boolean conjunction, Condition left, Condition right) implements Condition {}

    record Negation(Condition operand) implements Condition {}

    record IsUnknown(Condition operand) implements Condition {}

    record Exists(Node operand) implements Condition {}
}
