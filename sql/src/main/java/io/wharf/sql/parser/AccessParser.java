package io.wharf.sql.parser;

import io.wharf.sql.command.AccessCommand;
import io.wharf.sql.command.AccessCommand.TargetKind;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the statements that change roles and privileges. */
final class AccessParser {
    private static final Set<String> ROLE_KEYWORDS = Set.of("role", "user", "group");
    private static final Set<String> IMPLIED_ROLE_OPTIONS =
            Set.of("inherit", "nocreaterole", "noreplication", "nobypassrls", "encrypted");

    private final TokenStream tokens;

    AccessParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    /** Returns the command, or null without consuming a token if the next statement is of another kind. */
    @Nullable
    AccessCommand parseAccessCommand() {
        if (tokens.isAt("grant") || tokens.isAt("revoke")) {
            return parseGrant(tokens.next().matches("grant"));
        }
        if (!tokens.peek(1).matchesAny(ROLE_KEYWORDS)) {
            return null;
        }
        if (tokens.accept("create")) {
            boolean canLogin = tokens.next().matches("user");
            return new AccessCommand.CreateRole(tokens.parseName(), parseRoleOptions(canLogin));
        } else if (tokens.accept("alter")) {
            tokens.next();
            return new AccessCommand.AlterRole(tokens.parseName(), parseRoleOptions(null));
        } else if (tokens.accept("drop")) {
            tokens.next();
            boolean ifExists = tokens.accept("if", "exists");
            return new AccessCommand.DropRoles(tokens.parseList(tokens::parseName), ifExists);
        }
        return null;
    }

    private AccessCommand.RoleOptions parseRoleOptions(@Nullable Boolean defaultCanLogin) {
        Boolean superuser = null;
        Boolean canLogin = defaultCanLogin;
        Boolean canCreateDatabase = null;
        boolean changesPassword = false;
        String password = null;
        tokens.accept("with");
        while (!tokens.isAtStatementEnd()) {
            String option = tokens.expectKind(TokenKind.WORD).text();
            boolean enabled = !option.startsWith("no");
            switch (option) {
                case "superuser", "nosuperuser" -> superuser = enabled;
                case "login", "nologin" -> canLogin = enabled;
                case "createdb", "nocreatedb" -> canCreateDatabase = enabled;
                case "password" -> {
                    changesPassword = true;
                    password = tokens.accept("null")
                            ? null
                            : tokens.expectKind(TokenKind.STRING).text();
                }
                default -> {
                    if (!IMPLIED_ROLE_OPTIONS.contains(option)) {
                        throw tokens.createUnsupported("role option " + option.toUpperCase(Locale.ROOT));
                    }
                }
            }
        }
        return new AccessCommand.RoleOptions(superuser, canLogin, canCreateDatabase, changesPassword, password);
    }

    private AccessCommand parseGrant(boolean grant) {
        tokens.rejectFeature("the grant or admin option", "grant");
        boolean allPrivileges = tokens.accept("all", "privileges") || tokens.accept("all");
        List<String> names = allPrivileges ? List.of() : tokens.parseList(tokens::parseLabel);
        tokens.rejectFeature("a privilege on columns", "(");
        if (!allPrivileges && !tokens.isAt("on")) {
            return new AccessCommand.ChangeMembership(grant, names, parseGrantees(grant));
        }
        tokens.expect("on");
        TargetKind targetKind = parseTargetKind();
        List<List<String>> targetNames =
                tokens.parseList(() -> tokens.parseQualifiedName().parts());
        List<String> privilegeNames =
                names.stream().map(name -> name.toUpperCase(Locale.ROOT)).toList();
        return new AccessCommand.ChangePrivileges(grant, privilegeNames, targetKind, targetNames, parseGrantees(grant));
    }

    private TargetKind parseTargetKind() {
        if (tokens.accept("all", "tables", "in", "schema")) {
            return TargetKind.ALL_TABLES_IN_SCHEMA;
        } else if (tokens.accept("schema")) {
            return TargetKind.SCHEMA;
        } else if (tokens.accept("database")) {
            return TargetKind.DATABASE;
        } else if (tokens.accept("compute", "group")) {
            return TargetKind.COMPUTE_GROUP;
        }
        tokens.rejectFeature("a privilege on this kind of object", "all", "sequence", "function", "procedure");
        tokens.accept("table");
        return TargetKind.TABLE;
    }

    private List<String> parseGrantees(boolean grant) {
        tokens.expect(grant ? "to" : "from");
        List<String> names = tokens.parseList(tokens::parseName);
        tokens.rejectFeature("the grant or admin option", "with", "granted");
        if (!grant) {
            tokens.acceptAny("cascade", "restrict");
        }
        return names;
    }
}
