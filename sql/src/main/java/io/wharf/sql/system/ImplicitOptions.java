package io.wharf.sql.system;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.wharf.common.WharfException;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.RowPolicy;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.data.ViewStates;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.parser.BodyNames;
import io.wharf.sql.parser.Parser;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the functions and views that need an option in a dump, because PostgreSQL's default differs from their behavior in Wharf. */
final class ImplicitOptions {
    private final SchemaCatalog catalog;
    private final Map<Long, BodyNames> bodyNamesById = new HashMap<>();
    /** What policies and granted views use, also indirectly. */
    private final Set<Long> accessControlIds;
    /** What any stored definition uses, also indirectly. */
    private final Set<Long> referencedIds;

    ImplicitOptions(SchemaCatalog catalog) {
        this.catalog = catalog;
        List<RelationDefinition> relations = ViewStates.listUserRelations(catalog).stream()
                .filter(relation -> !SystemCatalog.isTemporarySchema(relation.schemaName()))
                .toList();
        boolean hasFunctions = relations.stream().anyMatch(FunctionDefinition.class::isInstance);
        List<RelationDefinition> roots = hasFunctions ? relations : List.of();
        this.accessControlIds = findReachableIds(roots.stream()
                .flatMap(relation -> relation instanceof ViewDefinition view && isGranted(view)
                        ? Stream.of(view.id())
                        : catalog.getRowSecurity(relation.id()).policies().stream()
                                .flatMap(ImplicitOptions::streamPolicyIds)));
        this.referencedIds = findReachableIds(roots.stream()
                .flatMap(relation -> relation instanceof FunctionDefinition function && hasOwnSearchPath(function)
                        ? Stream.of(function.id())
                        : ObjectReferences.listIds(relation).stream()));
    }

    /** Returns whether a call of {@code function} may depend on its stored search path. The option keeps PostgreSQL from inlining it. */
    boolean needsSearchPath(FunctionDefinition function) {
        return hasOwnSearchPath(function)
                || accessControlIds.contains(function.id())
                || (referencedIds.contains(function.id())
                        && (getBodyNames(function).mayNameObjects()
                                || streamCalleeIds(function).findAny().isPresent()));
    }

    /** Returns whether {@code view} may hide rows from a role that reads it with its owner's privileges. */
    boolean needsSecurityBarrier(ViewDefinition view) {
        return !view.readsAsInvoker() && isGranted(view) && mayRemoveRows(view);
    }

    private static boolean hasOwnSearchPath(FunctionDefinition function) {
        return function.attributes().contains(FunctionDefinition.Attribute.STANDARD_BODY);
    }

    private boolean isGranted(ViewDefinition view) {
        AccessList list = catalog.getAccessLists().get(new AccessKey.Relation(view.id()));
        return list != null
                && (!list.getColumnGrants().isEmpty()
                        || list.privilegesByGrantee().keySet().stream()
                                .anyMatch(grantee -> !grantee.equals(list.owner())));
    }

    private boolean mayRemoveRows(ViewDefinition view) {
        QuerySyntax query;
        try {
            query = Parser.parseQuery(view.querySql());
        } catch (WharfException _) {
            // An earlier release may have accepted a query that is now invalid.
            return true;
        }
        return !(query.isBare()
                        && query.body() instanceof QuerySyntax.Select select
                        && select.where() == null
                        && select.having() == null
                        && select.distinctOn() == null
                        && select.from().size() <= 1
                        && select.from().stream().allMatch(TableSyntax.NamedTable.class::isInstance))
                || view.dependencyIds().stream()
                        .anyMatch(id -> catalog.findRelation(id).orElse(null) instanceof ViewDefinition source
                                && mayRemoveRows(source));
    }

    private static Stream<Long> streamPolicyIds(RowPolicy policy) {
        return Stream.concat(
                policy.streamTexts().flatMap(ObjectReferences::streamIds),
                policy.listDependencies().stream().map(ViewDefinition.Dependency::relationId));
    }

    private Set<Long> findReachableIds(Stream<Long> rootIds) {
        return Streams.stream(Traverser.<Long>forGraph(this::listUsedIds).breadthFirst(rootIds.toList()))
                .collect(Collectors.toSet());
    }

    /** A read of a table evaluates none of its definitions. */
    private List<Long> listUsedIds(long id) {
        return catalog.findRelation(id).filter(relation -> !(relation instanceof TableDefinition)).stream()
                .flatMap(relation -> Streams.concat(
                        ObjectReferences.listIds(relation).stream(),
                        relation.listSources().stream().map(ViewDefinition.Dependency::relationId),
                        relation instanceof FunctionDefinition function ? streamCalleeIds(function) : Stream.empty()))
                .toList();
    }

    /** Each overload of a name in a string counts, because a call selects it only when it runs. */
    private Stream<Long> streamCalleeIds(FunctionDefinition function) {
        UserObjectNames names = new UserObjectNames(catalog, function.searchPath());
        return function.findFixedNames()
                .map(resolution -> resolution.listIds().stream())
                .orElseGet(() -> getBodyNames(function).calledNames().stream()
                        .flatMap(nameParts -> names.listFunctions(nameParts).stream())
                        .map(FunctionDefinition::id));
    }

    private BodyNames getBodyNames(FunctionDefinition function) {
        return bodyNamesById.computeIfAbsent(function.id(), _ -> {
            try {
                return BodyNames.scanBody(function.bodySql());
            } catch (WharfException _) {
                return new BodyNames(List.of(), true);
            }
        });
    }
}
