package io.wharf.sql.ast;

import io.wharf.sql.plan.WindowCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A window definition, which may extend the named window {@code baseName}. {@code OVER w} is not parenthesized. */
public record WindowSyntax(
        @Nullable String baseName,
        boolean parenthesized,
        List<ExpressionSyntax> partitionBy,
        List<QuerySyntax.SortItem> orderBy,
        @Nullable Frame frame,
        int offset) {
    public record Bound(WindowCall.BoundKind kind, @Nullable ExpressionSyntax distance) {}

    public record Frame(WindowCall.FrameUnit unit, Bound start, Bound end, WindowCall.Exclusion exclusion) {}
}
