package io.wharf.executor.local;

import io.wharf.data.SqlType;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.FixedSession;
import io.wharf.executor.PreparedQuery;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.command.Command;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DatabaseSnapshot;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds generated queries, and renders their results for comparison. */
public final class TestQueries {
    private TestQueries() {}

    public static Plan bindQuery(QueryGenerator.Query query, DatabaseSnapshot snapshot) {
        BindEnvironment environment = new BindEnvironment(
                snapshot.getCatalog(), "wharf", List.of("public"), FixedSession.NEW_YORK.getTimeZone());
        return ((Command.Query) Binder.bindStatement(
                                Parser.parseStatements(query.sql()).getFirst(),
                                environment,
                                Collections.nCopies(query.parameters().size(), SqlType.BIGINT),
                                _ -> {
                                    throw new AssertionError("unexpected AS OF");
                                })
                        .command())
                .plan();
    }

    public static List<String> readRows(PreparedQuery query, ExecutionContext context, boolean ordered) {
        Stream<String> rows = query.execute(context).readAllBatches().stream()
                .flatMap(batch -> IntStream.range(0, batch.rowCount())
                        .mapToObj(index -> batch.getRow(index).toString()));
        return (ordered ? rows : rows.sorted()).toList();
    }
}
