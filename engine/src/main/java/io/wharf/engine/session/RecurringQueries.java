package io.wharf.engine.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.data.SqlType;
import io.wharf.data.format.TextFormat;
import io.wharf.engine.settings.SettingValues;
import io.wharf.engine.statement.CommandQueries;
import io.wharf.engine.statement.StatementHandle;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.command.Command;
import io.wharf.sql.plan.Plans;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps one sample of each frequent query without side effects, which a starting node replays. Thread-safe. */
public final class RecurringQueries {
    private static final int RUNS_PER_SAMPLE = 16;
    private static final int MAX_QUERY_COUNT = 256;

    /** The limit of a query's text and parameters together, in characters. */
    private static final int MAX_TEXT_LENGTH = 8192;

    private static final List<String> SETTING_NAMES = List.of("search_path", "timezone", "role");

    /** One execution. {@code parameters} are in the text format. */
    public record Sample(
            String databaseName,
            String userName,
            Map<String, String> settings,
            String sql,
            List<Integer> parameterOids,
            List<@Nullable String> parameters) {}

    private record Entry(Optional<Sample> sample, long sampledRunCount) {}

    private final Cache<CommandQueries, Entry> entries = Caffeine.newBuilder()
            .weakKeys()
            .maximumSize(MAX_QUERY_COUNT)
            .expireAfterWrite(Duration.ofMinutes(5))
            .executor(Runnable::run)
            .build();

    /** Returns the samples, the most frequent query first. */
    public List<Sample> listSamples() {
        return entries.asMap().values().stream()
                .sorted(Comparator.comparingLong(Entry::sampledRunCount).reversed())
                .flatMap(entry -> entry.sample().stream())
                .toList();
    }

    /** Samples a successful {@code run}. Every replayed run is kept, since the node may soon be replaced itself. */
    void recordRun(SessionState session, StatementRun run) {
        if (run.getStatement().isQuery()
                && (session.isReplay() || ThreadLocalRandom.current().nextInt(RUNS_PER_SAMPLE) == 0)) {
            entries.asMap()
                    .compute(
                            run.getStatement().getLastPlan().getQueries(),
                            (_, entry) -> entry == null
                                    ? new Entry(createSample(session, run), 1)
                                    : new Entry(entry.sample(), entry.sampledRunCount() + 1));
        }
    }

    static boolean isReplayable(StatementHandle statement) {
        BoundStatement bound = statement.getLastPlan().getBoundStatement();
        return bound.command() instanceof Command.Query query
                && bound.cacheable()
                && !bound.readTableIds().isEmpty()
                && !Plans.isVolatile(query.plan());
    }

    private static Optional<Sample> createSample(SessionState session, StatementRun run) {
        StatementHandle statement = run.getStatement();
        if (!isReplayable(statement)) {
            return Optional.empty();
        }
        SettingValues settings = run.getSettingValues();
        List<@Nullable String> parameters = new ArrayList<>();
        long textLength = statement.getText().length();
        for (SqlType type : statement.getParameterTypes()) {
            Object value = run.getParameters().get(parameters.size());
            String text = value == null ? null : TextFormat.formatValue(value, type, settings.getTimeZone());
            textLength += text == null ? 0 : text.length();
            parameters.add(text);
        }
        return textLength > MAX_TEXT_LENGTH
                ? Optional.empty()
                : Optional.of(new Sample(
                        session.getDatabaseName(),
                        session.userName,
                        SETTING_NAMES.stream().collect(Collectors.toMap(name -> name, settings::getValue)),
                        statement.getText(),
                        statement.getParameterTypes().stream()
                                .map(SqlType::getClientOid)
                                .toList(),
                        parameters));
    }
}
