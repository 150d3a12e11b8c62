package io.wharf.sql.parser;

import io.wharf.sql.command.SubscriptionCommand;
import io.wharf.sql.command.SubscriptionCommand.Action;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses CREATE, ALTER and DROP SUBSCRIPTION. */
record SubscriptionParser(TokenStream tokens) {
    /** Returns null without consuming a token if the next statement is of another kind. */
    @Nullable
    SubscriptionCommand parseCommand() {
        if (tokens.accept("create", "subscription")) {
            String name = tokens.parseName();
            tokens.expect("connection");
            String connection = tokens.expectKind(TokenKind.STRING).text();
            tokens.expect("publication");
            return new SubscriptionCommand(
                    Action.CREATE, name, connection, tokens.parseList(tokens::parseName), parseOptions("with"));
        } else if (tokens.accept("drop", "subscription")) {
            SubscriptionCommand drop = new SubscriptionCommand(
                    tokens.accept("if", "exists") ? Action.DROP_IF_EXISTS : Action.DROP,
                    tokens.parseName(),
                    "",
                    List.of(),
                    Map.of());
            tokens.acceptAny("cascade", "restrict");
            return drop;
        }
        return tokens.accept("alter", "subscription") ? parseAlter(tokens.parseName()) : null;
    }

    private SubscriptionCommand parseAlter(String name) {
        tokens.rejectFeature("ALTER SUBSCRIPTION ... SKIP", "skip");
        for (Action action : List.of(
                Action.SET_PUBLICATION, Action.ADD_PUBLICATION, Action.DROP_PUBLICATION, Action.REFRESH_PUBLICATION)) {
            if (tokens.accept(action.name().replace("_PUBLICATION", "").toLowerCase(Locale.ROOT), "publication")) {
                return new SubscriptionCommand(
                        action,
                        name,
                        "",
                        action == Action.REFRESH_PUBLICATION ? List.of() : tokens.parseList(tokens::parseName),
                        parseOptions("with"));
            }
        }
        if (tokens.accept("connection")) {
            return new SubscriptionCommand(
                    Action.SET_CONNECTION,
                    name,
                    tokens.expectKind(TokenKind.STRING).text(),
                    List.of(),
                    Map.of());
        } else if (tokens.accept("rename", "to")) {
            return new SubscriptionCommand(Action.RENAME, name, tokens.parseName(), List.of(), Map.of());
        } else if (tokens.accept("owner", "to")) {
            return new SubscriptionCommand(Action.SET_OWNER, name, tokens.parseName(), List.of(), Map.of());
        } else if (!tokens.peek().matchesAny(Set.of("enable", "disable", "set"))) {
            throw tokens.createSyntaxError();
        }
        return new SubscriptionCommand(
                Action.SET_OPTIONS,
                name,
                "",
                List.of(),
                tokens.isAt("set")
                        ? parseOptions("set")
                        : Map.of("enabled", Boolean.toString(tokens.next().matches("enable"))));
    }

    private Map<String, String> parseOptions(String keyword) {
        Map<String, String> options = new HashMap<>();
        if (tokens.accept(keyword)) {
            tokens.parseParenthesizedList(() ->
                            Map.entry(tokens.parseLabel(), tokens.accept("=") ? tokens.parseOptionValue() : "true"))
                    .forEach(option -> options.put(option.getKey(), option.getValue()));
        }
        return options;
    }
}
