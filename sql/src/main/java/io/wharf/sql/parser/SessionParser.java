package io.wharf.sql.parser;

import io.wharf.data.LockMode;
import io.wharf.sql.command.AccessCommand;
import io.wharf.sql.command.Command;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parses the statements that control transactions, settings, prepared statements and cursors. */
final class SessionParser {
    private final TokenStream tokens;

    SessionParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    /** Returns the command, or null without consuming a token if the next statement is of another kind. */
    Command.@Nullable Utility parseUtility() {
        int startIndex = tokens.getIndex();
        String keyword = tokens.next().text();
        return switch (keyword) {
            case "begin" -> {
                tokens.acceptAny("work", "transaction");
                yield new Command.Begin("BEGIN", parseTransactionMode());
            }
            case "start" -> {
                tokens.expect("transaction");
                yield new Command.Begin("START TRANSACTION", parseTransactionMode());
            }
            case "commit", "end" -> {
                parseTransactionEnd();
                yield new Command.Commit();
            }
            case "rollback", "abort" -> {
                parseTransactionEnd();
                yield tokens.accept("to")
                        ? new Command.RollbackToSavepoint(parseSavepointName())
                        : new Command.Rollback();
            }
            case "savepoint" -> new Command.Savepoint(tokens.parseName());
            case "release" -> new Command.ReleaseSavepoint(parseSavepointName());
            case "set" -> parseSet();
            case "reset" -> new Command.ResetSetting(tokens.accept("all") ? null : parseSettingName());
            case "show" -> new Command.ShowSetting(tokens.accept("all") ? null : parseSettingName());
            case "discard" -> {
                tokens.rejectFeature("DISCARD, other than DISCARD ALL,", "plans", "sequences", "temp", "temporary");
                tokens.expect("all");
                yield new Command.DiscardAll();
            }
            case "deallocate" -> {
                tokens.accept("prepare");
                yield new Command.Deallocate(parseNameOrAll());
            }
            case "close" -> new Command.CloseCursor(parseNameOrAll());
            case "fetch", "move" -> parseFetch(keyword.equals("move"));
            case "checkpoint" -> new Command.Housekeeping("CHECKPOINT", false, List.of());
            case "lock" -> parseLock();
            case "unlisten" -> {
                if (!tokens.accept("*")) {
                    tokens.parseName();
                }
                yield new Command.NoOperation("UNLISTEN");
            }
            case "reindex" -> parseReindex();
            case "vacuum" -> parseHousekeeping("VACUUM");
            case "analyze", "analyse" -> parseHousekeeping("ANALYZE");
            default -> {
                tokens.rewindTo(startIndex);
                yield null;
            }
        };
    }

    private Command.LockTables parseLock() {
        tokens.accept("table");
        List<List<String>> names = tokens.parseList(() -> {
            tokens.accept("only");
            List<String> name = tokens.parseQualifiedName().parts();
            tokens.accept("*");
            return name;
        });
        LockMode mode = tokens.accept("in") ? parseLockMode() : LockMode.ACCESS_EXCLUSIVE;
        return new Command.LockTables(names, mode, !tokens.accept("nowait"));
    }

    private LockMode parseLockMode() {
        for (LockMode mode : LockMode.values()) {
            if (tokens.accept((mode.name().toLowerCase(Locale.ROOT) + "_mode").split("_", -1))) {
                return mode;
            }
        }
        throw tokens.createSyntaxError();
    }

    /** No form of REINDEX blocks a read or a write, so CONCURRENTLY changes nothing. */
    private Command.Reindex parseReindex() {
        if (tokens.accept("(")) {
            do {
                tokens.rejectFeature("a tablespace", "tablespace");
                if (!tokens.acceptAny("verbose", "concurrently")) {
                    throw tokens.createSyntaxError();
                }
                tokens.acceptAny("true", "false", "on", "off");
            } while (tokens.accept(","));
            tokens.expect(")");
        }
        tokens.rejectFeature("REINDEX SYSTEM", "system");
        for (Command.Reindex.Target target : Command.Reindex.Target.values()) {
            if (tokens.accept(target.name().toLowerCase(Locale.ROOT))) {
                tokens.accept("concurrently");
                boolean omitsName = target == Command.Reindex.Target.DATABASE && tokens.isAtStatementEnd();
                return new Command.Reindex(
                        target,
                        omitsName ? List.of() : tokens.parseQualifiedName().parts());
            }
        }
        throw tokens.createSyntaxError();
    }

    /** Each table of the result has a query that binds only if it and its columns exist. */
    private Command.Housekeeping parseHousekeeping(String commandName) {
        boolean full = tokens.isAt("(")
                ? IgnoredOptions.parseHousekeepingOptions(tokens, commandName)
                : commandName.equals("VACUUM") && tokens.accept("full");
        for (String option : List.of("freeze", "verbose", "analyze", "analyse")) {
            tokens.accept(option);
        }
        return new Command.Housekeeping(
                commandName,
                full,
                tokens.isAtStatementEnd() ? List.of() : tokens.parseList(this::parseHousekeepingTarget));
    }

    private String parseHousekeepingTarget() {
        tokens.accept("only");
        String tableName = quoteNames(tokens.parseQualifiedName().parts(), ".");
        tokens.accept("*");
        String selectList = "1";
        if (tokens.accept("(")) {
            selectList = quoteNames(tokens.parseList(tokens::parseName), ", ");
            tokens.expect(")");
        }
        return "SELECT " + selectList + " FROM " + tableName;
    }

    private static String quoteNames(List<String> names, String separator) {
        return names.stream().map(Keywords::quoteIdentifier).collect(Collectors.joining(separator));
    }

    private @Nullable String parseNameOrAll() {
        return tokens.accept("all") ? null : tokens.parseName();
    }

    private String parseSavepointName() {
        if (tokens.peek(1).isIdentifier()) {
            tokens.accept("savepoint");
        }
        return tokens.parseName();
    }

    private void parseTransactionEnd() {
        tokens.rejectFeature("two-phase commit", "prepared");
        tokens.acceptAny("work", "transaction");
        tokens.accept("and", "no", "chain");
        tokens.rejectFeature("AND CHAIN", "and");
    }

    private Command.TransactionMode parseTransactionMode() {
        Command.IsolationLevel isolationLevel = null;
        Boolean readOnly = null;
        while (!tokens.isAtStatementEnd()) {
            if (tokens.accept("isolation", "level")) {
                isolationLevel = parseIsolationLevel();
            } else if (tokens.accept("read")) {
                readOnly = tokens.isAt("only");
                tokens.expect(readOnly ? "only" : "write");
            } else {
                // A read-only transaction never fails validation, which is all that DEFERRABLE asks for.
                tokens.accept("not");
                tokens.expect("deferrable");
            }
            tokens.accept(",");
        }
        return new Command.TransactionMode(isolationLevel, readOnly);
    }

    private Command.IsolationLevel parseIsolationLevel() {
        for (Command.IsolationLevel level : Command.IsolationLevel.values()) {
            if (tokens.accept(level.name().toLowerCase(Locale.ROOT).split("_", -1))) {
                return level;
            }
        }
        throw tokens.createSyntaxError();
    }

    private Command.Utility parseSet() {
        if (tokens.accept("session", "characteristics", "as", "transaction")) {
            return new Command.SetTransaction(parseTransactionMode(), true);
        }
        boolean local = tokens.accept("local");
        if (!local && !tokens.isAt("session", "authorization")) {
            tokens.accept("session");
        }
        if (tokens.accept("transaction")) {
            return tokens.accept("snapshot")
                    ? new Command.ImportSnapshot(
                            tokens.expectKind(TokenKind.STRING).text())
                    : new Command.SetTransaction(parseTransactionMode(), false);
        }
        if (tokens.accept("constraints")) {
            List<List<String>> names = tokens.accept("all")
                    ? List.of()
                    : tokens.parseList(() -> tokens.parseQualifiedName().parts());
            boolean deferred = tokens.isAt("deferred");
            tokens.expect(deferred ? "deferred" : "immediate");
            return new Command.SetConstraints(names, deferred);
        }
        if (tokens.accept("session", "authorization", "default")) {
            return new Command.SetSetting("role", List.of("none"), local);
        }
        tokens.rejectFeature("SET SESSION AUTHORIZATION with a user", "session");
        return parseAssignment(local);
    }

    /** Parses SET or RESET in ALTER ROLE or ALTER DATABASE. */
    AccessCommand.ChangeDefault parseDefaultChange(@Nullable String roleName, @Nullable String databaseName) {
        if (tokens.accept("reset")) {
            return new AccessCommand.ChangeDefault(
                    roleName, databaseName, tokens.accept("all") ? null : parseSettingName(), List.of());
        }
        tokens.expect("set");
        Command.SetSetting assignment = parseAssignment(false);
        return new AccessCommand.ChangeDefault(roleName, databaseName, assignment.name(), assignment.values());
    }

    private Command.SetSetting parseAssignment(boolean local) {
        if (!tokens.peek(1).matchesAny(Set.of("to", "=", ".")) && tokens.accept("role")) {
            return new Command.SetSetting("role", List.of(tokens.parseOptionValue()), local);
        }
        if (tokens.isAt("xml", "option")) {
            throw tokens.createUnsupported("SET XML OPTION");
        }
        String name;
        if (tokens.accept("time", "zone")) {
            name = "timezone";
            tokens.rejectFeature("a time zone given as an interval", "interval");
            if (tokens.accept("local")) {
                return new Command.SetSetting(name, List.of(), local);
            }
        } else if (tokens.isAt("schema") || tokens.isAt("names")) {
            name = tokens.next().matches("schema") ? "search_path" : "client_encoding";
        } else {
            name = parseSettingName();
            tokens.rejectFeature("SET FROM CURRENT", "from");
            tokens.expect(tokens.isAt("to") ? "to" : "=");
        }
        return new Command.SetSetting(
                name, tokens.accept("default") ? List.of() : tokens.parseList(tokens::parseOptionValue), local);
    }

    private String parseSettingName() {
        if (tokens.accept("time", "zone")) {
            return "timezone";
        } else if (tokens.accept("transaction", "isolation", "level")) {
            return "transaction_isolation";
        } else if (tokens.accept("session", "authorization")) {
            return "session_authorization";
        }
        return tokens.parseQualifiedName().toString().toLowerCase(Locale.ROOT);
    }

    private Command.Utility parseFetch(boolean move) {
        tokens.rejectFeature(
                "a cursor direction other than forward",
                "prior",
                "first",
                "last",
                "absolute",
                "relative",
                "backward",
                "-");
        long rowCount = 1;
        if (!tokens.accept("next")) {
            tokens.accept("forward");
            rowCount = tokens.accept("all")
                    ? Long.MAX_VALUE
                    : tokens.peek().kind() == TokenKind.INTEGER ? tokens.next().number() : 1;
        }
        if (rowCount == 0) {
            throw tokens.createUnsupported("fetching the current row of a cursor again");
        }
        tokens.acceptAny("from", "in");
        return new Command.Fetch(tokens.parseName(), rowCount, move);
    }
}
