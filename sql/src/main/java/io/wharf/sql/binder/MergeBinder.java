package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Privilege;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.WriteSyntax;
import io.wharf.sql.ast.WriteSyntax.MatchKind;
import io.wharf.sql.ast.WriteSyntax.MergeClause;
import io.wharf.sql.command.Write;
import io.wharf.sql.command.WriteKeys;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Binds MERGE as a join of the source to the target, over which CASE expressions pick each row's action. */
final class MergeBinder {
    /** One WHEN clause other than DO NOTHING. {@code condition} holds for exactly the rows that it handles. */
    private record Action(Expression condition, String name, List<Expression> row, DomainTests domainTests) {}

    private final BindContext context;
    private final WriteTarget target;
    private final TableDefinition table;
    private final Scope outer;
    private final WriteSyntax.Merge merge;
    private final FromBinder.Source source;
    private final Plan.TableScan scan;
    private final List<Expression> oldRow;

    MergeBinder(BindContext context, WriteTarget target, Scope outer, WriteSyntax.Merge merge) {
        this.context = context;
        this.target = target;
        this.table = target.getTable();
        this.outer = outer;
        this.merge = merge;
        this.source = new FromBinder(context, outer).bindTables(List.of(merge.source()));
        this.scan = context.createScan(table, true);
        this.oldRow = Field.referenceSymbols(scan.columns());
    }

    WriteBinder.Operation bindMerge(List<QuerySyntax.SelectItem> returning) {
        context.getRelations().recordScan(table);
        Expression condition =
                createBinder(MatchKind.MATCHED, "JOIN conditions").bindCondition(merge.condition(), "JOIN/ON");
        Map<MatchKind, Expression> matchTests = new HashMap<>();
        Plan rows = joinSourceToTarget(condition, matchTests);
        List<Expression> conditions = bindClauseConditions(matchTests);
        boolean everyRowActs = matchTests.keySet().stream().allMatch(this::hasClause)
                && merge.clauses().stream().allMatch(clause -> clause.condition() == null && clause.action() != null);
        if (!everyRowActs) {
            rows = selectActingRows(rows, conditions);
        }
        List<Action> actions = IntStream.range(0, conditions.size())
                .filter(index -> merge.clauses().get(index).action() != null)
                .mapToObj(index -> bindAction(merge.clauses().get(index), conditions.get(index)))
                .toList();
        rows = applyPolicies(rows, actions, !returning.isEmpty());
        target.setDomainTests((index, value) -> selectByAction(
                actions, action -> action.domainTests().createCondition(index, value), Expressions.FALSE));
        List<List<Expression>> insertedRows = listRows(actions, "INSERT");
        WriteKeys keys = KeyAnalysis.findMergeKeys(source.plan(), scan, condition, insertedRows, everyRowActs);
        boolean joinsOnKey =
                keys.keptByInserts() && keys.targetKeys().equals(KeyAnalysis.selectPrimaryKey(table, oldRow));
        // In another join, one source row may insert the primary key of a row that another one deletes.
        boolean keepsKey = !target.getPolicies().isRestricted()
                && listRows(actions, "UPDATE").stream()
                        .allMatch(row -> KeyAnalysis.keepsPrimaryKey(table, oldRow, row, keys))
                && ((joinsOnKey && !mayDeleteInsertedKey(condition, keys))
                        || listRows(actions, "DELETE").isEmpty()
                        || insertedRows.stream().allMatch(this::hasGeneratedKey));
        // The row of a DELETE is needed only by RETURNING. An INSERT comes first, as in the plan of an upsert.
        List<Action> rowActions = actions.stream()
                .filter(action -> !returning.isEmpty() || !action.name().equals("DELETE"))
                .sorted(Comparator.comparing(action -> !action.name().equals("INSERT")))
                .toList();
        List<Expression> newRow = IntStream.range(0, oldRow.size())
                .mapToObj(index -> selectNewValue(
                        rowActions,
                        rowActions.size() < actions.size(),
                        index,
                        action -> action.row().get(index)))
                .toList();
        List<List<Expression>> updatedRows = listRows(actions, "UPDATE");
        if (listRows(actions, "DELETE").isEmpty()) {
            target.recordUpdates(oldRow, updatedRows);
        }
        if (!updatedRows.isEmpty()
                && updatedRows.stream().allMatch(row -> KeyAnalysis.keepsPrimaryKey(table, oldRow, row, keys))) {
            target.inheritColumns(index -> selectStoredValue(rowActions, rowActions.size() < actions.size(), index));
        }
        Expression insertsRow = selectByAction(
                actions,
                action -> action.name().equals("DELETE") ? Expressions.FALSE : Expressions.TRUE,
                Expressions.FALSE);
        Expression actionName = selectByAction(
                actions,
                action -> new Expression.Constant(SqlType.TEXT, action.name()),
                Coercions.createNull(SqlType.TEXT));
        BoundQuery query = target.projectChange(
                new WriteTarget.RowChange(rows, WriteTarget.getAddress(scan), insertsRow, oldRow, newRow),
                returning,
                outer,
                source.namespace()::concatenate,
                actionName);
        return new WriteBinder.Operation(
                Write.Kind.MERGE,
                Write.RepeatPolicy.FAIL,
                query,
                keepsKey ? keys : null,
                keepsKey
                        && joinsOnKey
                        && Expressions.splitConjuncts(condition).size()
                                == keys.sourceKeys().size());
    }

    /** Tests the old and the new row of each action against the policies of its command. */
    private Plan applyPolicies(Plan rows, List<Action> actions, boolean returnsRows) {
        TablePolicies policies = target.getPolicies();
        target.setNewRowTest(row -> selectByAction(
                actions,
                action -> policies.testNewRow(
                        switch (action.name()) {
                            case "DELETE" -> List.of();
                            case "UPDATE" -> List.of(Privilege.UPDATE, Privilege.SELECT);
                            default ->
                                returnsRows ? List.of(Privilege.INSERT, Privilege.SELECT) : List.of(Privilege.INSERT);
                        },
                        row),
                Expressions.TRUE));
        return TablePolicies.addTest(
                rows,
                selectByAction(
                        actions,
                        action -> action.name().equals("INSERT")
                                ? Expressions.TRUE
                                : policies.testExistingRow(List.of(Privilege.valueOf(action.name())), oldRow),
                        Expressions.TRUE));
    }

    /** With further conditions than the key's equalities, a source row can be unmatched although the target has its key. */
    private boolean mayDeleteInsertedKey(Expression condition, WriteKeys keys) {
        List<Expression> conjuncts = Expressions.splitConjuncts(condition);
        boolean deletesUnmatchedRows = merge.clauses().stream()
                .anyMatch(clause -> clause.matchKind() == MatchKind.NOT_MATCHED_BY_SOURCE
                        && clause.action() != null
                        && !(clause.action() instanceof WriteSyntax.Update));
        // A condition on the target alone has one value for all source rows with the key.
        return conjuncts.stream()
                        .filter(conjunct -> deletesUnmatchedRows
                                || !scan.columns().containsAll(Expressions.getReferencedSymbols(conjunct)))
                        .count()
                > keys.sourceKeys().stream()
                        .filter(key -> deletesUnmatchedRows
                                || !Expressions.getReferencedSymbols(key).isEmpty())
                        .count();
    }

    private static List<List<Expression>> listRows(List<Action> actions, String actionName) {
        return actions.stream()
                .filter(action -> action.name().equals(actionName))
                .map(Action::row)
                .toList();
    }

    private boolean hasGeneratedKey(List<Expression> row) {
        return KeyAnalysis.selectPrimaryKey(table, row).stream()
                .anyMatch(value -> Expressions.getVolatility(value) == Volatility.VOLATILE);
    }

    private boolean hasClause(MatchKind matchKind) {
        return merge.clauses().stream().anyMatch(clause -> clause.matchKind() == matchKind);
    }

    private ExpressionBinder createBinder(MatchKind matchKind, String clauseName) {
        Namespace namespace = switch (matchKind) {
            case MATCHED -> source.namespace().concatenate(target.nameRow(oldRow));
            case NOT_MATCHED_BY_TARGET -> source.namespace();
            case NOT_MATCHED_BY_SOURCE -> target.nameRow(oldRow);
        };
        return new ExpressionBinder(context, outer.createChild(namespace), Clause.of(clauseName));
    }

    /** Builds the join, and puts into {@code matchTests} the test for each kind of row that it yields. */
    private Plan joinSourceToTarget(Expression condition, Map<MatchKind, Expression> matchTests) {
        Plan left = source.plan();
        boolean keepsSourceRows = hasClause(MatchKind.NOT_MATCHED_BY_TARGET);
        boolean keepsTargetRows = hasClause(MatchKind.NOT_MATCHED_BY_SOURCE);
        if (keepsSourceRows) {
            matchTests.put(MatchKind.NOT_MATCHED_BY_TARGET, new Expression.IsNull(WriteTarget.getAddress(scan)));
        }
        if (keepsTargetRows) {
            Projection marked = Projection.extendInput(context, left);
            matchTests.put(
                    MatchKind.NOT_MATCHED_BY_SOURCE,
                    new Expression.IsNull(new Expression.Column(marked.add(Expressions.TRUE))));
            left = marked.build();
        }
        matchTests.put(
                MatchKind.MATCHED,
                Expressions.combineConjuncts(Arrays.stream(MatchKind.values())
                        .filter(matchTests::containsKey)
                        .map(matchTests::get)
                        .<Expression>map(Expression.Not::new)
                        .toList()));
        Plan.JoinKind kind = keepsSourceRows
                ? (keepsTargetRows ? Plan.JoinKind.FULL : Plan.JoinKind.LEFT)
                : (keepsTargetRows ? Plan.JoinKind.RIGHT : Plan.JoinKind.INNER);
        return new Plan.Join(
                kind, left, target.getPolicies().filterScan(scan, List.of(Privilege.SELECT)), condition, false);
    }

    private List<Expression> bindClauseConditions(Map<MatchKind, Expression> matchTests) {
        Set<MatchKind> exhaustedKinds = new HashSet<>();
        List<Expression> conditions = new ArrayList<>();
        for (MergeClause clause : merge.clauses()) {
            if (exhaustedKinds.contains(clause.matchKind())) {
                throw new WharfException(
                        SqlState.SYNTAX_ERROR, "unreachable WHEN clause specified after unconditional WHEN clause");
            }
            Expression matchTest = Objects.requireNonNull(matchTests.get(clause.matchKind()));
            if (clause.condition() == null) {
                exhaustedKinds.add(clause.matchKind());
                conditions.add(matchTest);
            } else {
                // CASE, unlike AND, keeps the condition from raising an error on rows of another kind.
                Expression condition = createBinder(clause.matchKind(), "MERGE WHEN conditions")
                        .bindCondition(clause.condition(), "WHEN");
                conditions.add(
                        WriteTarget.selectValue(List.of(new Expression.When(matchTest, condition)), Expressions.FALSE));
            }
        }
        return conditions;
    }

    /** Computes each row's first applicable clause, drops the rows with no action, and makes {@code conditions} exclusive. */
    private Plan selectActingRows(Plan rows, List<Expression> conditions) {
        List<Expression.When> whens = new ArrayList<>();
        for (int index = 0; index < conditions.size(); index++) {
            whens.add(new Expression.When(
                    conditions.get(index),
                    new Expression.Constant(
                            SqlType.INTEGER,
                            merge.clauses().get(index).action() == null ? null : (Object) (long) index)));
        }
        Projection projection = Projection.extendInput(context, rows);
        Expression clauseIndex = new Expression.Column(
                projection.add(new Expression.Case(SqlType.INTEGER, whens, Coercions.createNull(SqlType.INTEGER))));
        for (int index = 0; index < conditions.size(); index++) {
            conditions.set(
                    index,
                    new Expression.Comparison(
                            ComparisonOperator.EQUAL,
                            clauseIndex,
                            whens.get(index).result()));
        }
        return new Plan.Filter(projection.build(), new Expression.Not(new Expression.IsNull(clauseIndex)));
    }

    private Action bindAction(MergeClause clause, Expression condition) {
        if (clause.action() instanceof WriteSyntax.Update update) {
            return new Action(
                    condition,
                    "UPDATE",
                    target.bindUpdatedRow(update.assignments(), oldRow, createBinder(clause.matchKind(), "UPDATE")),
                    target.selectUpdateTests(update.assignments()));
        }
        if (clause.action() instanceof WriteSyntax.Insert insert) {
            List<ExpressionSyntax> values =
                    insert.source() != null && insert.source().body() instanceof QuerySyntax.ValuesList list
                            ? list.rows().getFirst()
                            : List.of();
            List<Integer> indexes = target.resolveInsertColumns(insert.columnNames(), values.size());
            return new Action(
                    condition,
                    "INSERT",
                    target.bindRow(
                            indexes, values, insert.overridesIdentity(), createBinder(clause.matchKind(), "VALUES")),
                    target.selectInsertTests(
                            indexes,
                            values.stream()
                                    .map(context.getDomains()::getDomainId)
                                    .toList()));
        }
        return new Action(condition, "DELETE", oldRow, DomainTests.NONE);
    }

    /** If {@code hasOtherRows}, some rows belong to none of {@code actions}, and must not evaluate a value that can fail. */
    private Expression selectNewValue(
            List<Action> actions, boolean hasOtherRows, int columnIndex, Function<Action, Expression> value) {
        Expression nullValue = Coercions.createNull(oldRow.get(columnIndex).type());
        boolean needsGuard =
                hasOtherRows && !actions.isEmpty() && !(value.apply(actions.getLast()) instanceof Expression.Column);
        return needsGuard
                ? WriteTarget.selectValue(createWhens(actions, value), nullValue)
                : selectByAction(actions, value, nullValue);
    }

    /** Like {@link #selectNewValue}, with NULL for the old value. Returns empty if an action may assign NULL. */
    private Optional<Expression> selectStoredValue(List<Action> actions, boolean hasOtherRows, int columnIndex) {
        Function<Action, Optional<Expression>> value = action -> action.name().equals("INSERT")
                ? Optional.of(action.row().get(columnIndex))
                : InheritedValues.removeOldValue(action.row().get(columnIndex), oldRow.get(columnIndex));
        return actions.stream().map(value).allMatch(Optional::isPresent)
                ? Optional.of(selectNewValue(actions, hasOtherRows, columnIndex, value.andThen(Optional::orElseThrow)))
                : Optional.empty();
    }

    private static List<Expression.When> createWhens(List<Action> actions, Function<Action, Expression> value) {
        return actions.stream()
                .map(action -> new Expression.When(action.condition(), value.apply(action)))
                .toList();
    }

    private static Expression selectByAction(
            List<Action> actions, Function<Action, Expression> value, Expression valueWithoutActions) {
        return actions.isEmpty()
                ? valueWithoutActions
                : WriteTarget.selectValue(
                        createWhens(actions.subList(0, actions.size() - 1), value), value.apply(actions.getLast()));
    }
}
