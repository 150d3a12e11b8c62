package io.wharf.engine;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** A statement, and its meaning in the model. {@code model} is deterministic, because a serial execution applies it again. */
record ModelStatement(String sql, Function<ModelTransaction, TestSession.Result> model) {
    static ModelStatement createCommand(String sql, String tag, Consumer<ModelTransaction> effect) {
        return new ModelStatement(sql, transaction -> {
            effect.accept(transaction);
            return new TestSession.Result(tag, List.of());
        });
    }

    static ModelStatement createQuery(String sql, Function<ModelTransaction, List<String>> query) {
        return new ModelStatement(sql, query.andThen(rows -> new TestSession.Result("SELECT " + rows.size(), rows)));
    }
}
