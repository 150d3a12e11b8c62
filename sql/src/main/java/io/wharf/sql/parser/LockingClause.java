package io.wharf.sql.parser;

import io.wharf.common.WharfException;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.StatementSyntax;
import io.wharf.sql.ast.TableSyntax;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** FOR UPDATE after {@code query}. Without {@code tableNames}, it applies to all items of the FROM clause. */
record LockingClause(QuerySyntax query, List<String> tableNames) {
    /** Parses an optional locking clause. Returns the names after its OF, or null if it is absent or FOR READ ONLY. */
    static @Nullable List<String> parseTableNames(TokenStream tokens) {
        if (tokens.accept("for", "read", "only") || !tokens.accept("for")) {
            return null;
        }
        tokens.rejectFeature("FOR SHARE or FOR KEY SHARE", "share", "key");
        tokens.accept("no", "key");
        tokens.expect("update");
        List<String> tableNames = tokens.accept("of") ? tokens.parseList(tokens::parseName) : List.of();
        tokens.rejectFeature("SKIP LOCKED or NOWAIT", "skip", "nowait");
        tokens.rejectFeature("a second locking clause", "for");
        return tableNames;
    }

    /** Throws 0A000 unless the clause ends {@code statement}. */
    StatementSyntax applyTo(StatementSyntax statement) {
        if (!query.equals(statement)) {
            throw createNestingError();
        }
        if (!(query.body() instanceof QuerySyntax.Select select) || select.distinctOn() != null) {
            throw WharfException.createUnsupported("FOR UPDATE with DISTINCT, VALUES or a set operation");
        }
        List<TableSyntax.NamedTable> tables =
                select.from().stream().flatMap(this::listLockedTables).toList();
        if (tables.size() < Set.copyOf(tableNames).size()) {
            throw WharfException.createUnsupported("FOR UPDATE OF anything but a table of the FROM clause");
        }
        return new StatementSyntax.LockingQuery(query, tables);
    }

    static WharfException createNestingError() {
        return WharfException.createUnsupported("FOR UPDATE in a subquery or inside another statement");
    }

    private Stream<TableSyntax.NamedTable> listLockedTables(TableSyntax item) {
        return switch (item) {
            case TableSyntax.JoinedTable join ->
                Stream.of(join.left(), join.right()).flatMap(this::listLockedTables);
            case TableSyntax.NamedTable table
            when !isCommonTable(table.name()) ->
                Stream.of(table).filter(_ -> tableNames.isEmpty() || tableNames.contains(table.getVisibleName()));
            default -> {
                if (tableNames.isEmpty()
                        && (item instanceof TableSyntax.DerivedTable
                                || item instanceof TableSyntax.AliasedJoin
                                || item instanceof TableSyntax.SampledTable
                                || item instanceof TableSyntax.PastTable
                                || item instanceof TableSyntax.ChangedTable)) {
                    throw WharfException.createUnsupported(
                                    "FOR UPDATE of a subquery, an aliased join, a sample or a past version")
                            .withHint("Name the tables with FOR UPDATE OF.");
                }
                yield Stream.empty();
            }
        };
    }

    private boolean isCommonTable(QualifiedName name) {
        return name.getQualifier() == null
                && query.with() != null
                && query.with().queries().stream()
                        .anyMatch(table -> table.name().name().equals(name.getLastPart()));
    }
}
