package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.data.ForeignKey;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Parses REFERENCES clauses and their attributes. */
record ForeignKeyParser(TokenStream tokens) {
    /** NOT VALID is allowed only in a table constraint. */
    SchemaSyntax.ForeignKeyElement parseReferences(
            @Nullable String name, List<Identifier> columnNames, boolean allowsNotValid) {
        tokens.expect("references");
        QualifiedName parentName = tokens.parseQualifiedName();
        List<Identifier> parentColumnNames = tokens.parseOptionalColumnNames();
        boolean matchesFull = !tokens.accept("match", "simple") && tokens.accept("match", "full");
        tokens.rejectFeature("MATCH PARTIAL", "match");
        ForeignKey.Action onUpdate = parseUpdateAction();
        ForeignKey.Action onDelete = tokens.accept("on", "delete") ? parseAction() : ForeignKey.Action.NO_ACTION;
        List<Identifier> resetColumnNames =
                onDelete == ForeignKey.Action.SET_NULL || onDelete == ForeignKey.Action.SET_DEFAULT
                        ? tokens.parseOptionalColumnNames()
                        : List.of();
        return new SchemaSyntax.ForeignKeyElement(
                name,
                columnNames,
                parentName,
                parentColumnNames,
                matchesFull,
                onDelete,
                onUpdate == ForeignKey.Action.NO_ACTION ? parseUpdateAction() : onUpdate,
                resetColumnNames,
                parseAttributes(allowsNotValid));
    }

    private ForeignKey.Action parseUpdateAction() {
        ForeignKey.Action action = tokens.accept("on", "update") ? parseAction() : ForeignKey.Action.NO_ACTION;
        tokens.rejectFeature("a column list in ON UPDATE", "(");
        return action;
    }

    private ForeignKey.Action parseAction() {
        for (ForeignKey.Action action : ForeignKey.Action.values()) {
            if (tokens.accept(action.getSql().toLowerCase(Locale.ROOT).split(" ", -1))) {
                return action;
            }
        }
        throw tokens.createSyntaxError();
    }

    SchemaSyntax.ConstraintAttributes parseAttributes(boolean allowsNotValid) {
        NavigableSet<ForeignKey.Deferral> deferrals = new TreeSet<>();
        NavigableSet<ForeignKey.State> states = new TreeSet<>();
        boolean isImmediate = false;
        while (true) {
            if (tokens.accept("deferrable")) {
                deferrals.add(ForeignKey.Deferral.INITIALLY_IMMEDIATE);
            } else if (tokens.accept("not", "deferrable")) {
                deferrals.add(ForeignKey.Deferral.NOT_DEFERRABLE);
            } else if (tokens.accept("initially", "deferred")) {
                deferrals.add(ForeignKey.Deferral.INITIALLY_DEFERRED);
            } else if (tokens.accept("initially", "immediate")) {
                isImmediate = true;
            } else if (tokens.accept("enforced")) {
                states.add(ForeignKey.State.VALID);
            } else if (tokens.accept("not", "enforced")) {
                states.add(ForeignKey.State.NOT_ENFORCED);
            } else if (allowsNotValid && tokens.accept("not", "valid")) {
                states.add(ForeignKey.State.NOT_VALID);
            } else {
                break;
            }
        }
        if ((deferrals.size() > 1 && deferrals.contains(ForeignKey.Deferral.NOT_DEFERRABLE))
                || (isImmediate && deferrals.contains(ForeignKey.Deferral.INITIALLY_DEFERRED))
                || states.containsAll(List.of(ForeignKey.State.VALID, ForeignKey.State.NOT_ENFORCED))) {
            throw tokens.createError(SqlState.SYNTAX_ERROR, "conflicting constraint properties", tokens.getOffset());
        }
        return new SchemaSyntax.ConstraintAttributes(
                isImmediate && deferrals.isEmpty() ? ForeignKey.Deferral.NOT_DEFERRABLE : deferrals.pollLast(),
                states.pollLast());
    }
}
