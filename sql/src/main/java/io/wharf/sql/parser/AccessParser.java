package io.wharf.sql.parser;

import com.google.common.primitives.Ints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.command.AccessCommand;
import io.wharf.sql.command.AccessEdit;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.PrivilegeChange;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the statements that change roles and privileges. */
final class AccessParser {
    private static final Set<String> ROLE_KEYWORDS = Set.of("role", "user", "group");
    private static final Set<String> UNSUPPORTED_OBJECT_KINDS =
            Keywords.splitWords("domain foreign language large parameter routine tablespace type");
    private static final Set<String> IMPLIED_ROLE_OPTIONS =
            Set.of("inherit", "nocreaterole", "noreplication", "encrypted");

    private final TokenStream tokens;

    AccessParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    /** Returns the command, or null without consuming a token if the next statement is of another kind. */
    @Nullable
    Command parseAccessCommand() {
        if (tokens.isAt("grant") || tokens.isAt("revoke")) {
            return parseGrant(tokens.next().matches("grant"));
        }
        if (tokens.accept("alter", "default", "privileges")) {
            return parseDefaultPrivileges();
        }
        if (tokens.accept("reassign", "owned", "by")) {
            List<String> roleNames = tokens.parseList(this::parseRoleName);
            tokens.expect("to");
            return new AccessEdit.ReassignOwned(roleNames, parseRoleName());
        }
        if (tokens.accept("drop", "owned", "by")) {
            return new AccessEdit.DropOwned(
                    tokens.parseList(this::parseRoleName), !tokens.accept("restrict") && tokens.accept("cascade"));
        }
        if (!tokens.peek(1).matchesAny(ROLE_KEYWORDS)) {
            return parseOwnerChange();
        }
        if (tokens.accept("create")) {
            boolean canLogin = tokens.next().matches("user");
            return new AccessCommand.CreateRole(tokens.parseName(), parseRoleOptions(canLogin));
        } else if (tokens.accept("alter")) {
            tokens.next();
            String roleName = tokens.accept("all") ? null : parseRoleName();
            String databaseName = tokens.accept("in", "database") ? tokens.parseName() : null;
            return roleName == null || databaseName != null || tokens.isAt("set") || tokens.isAt("reset")
                    ? new SessionParser(tokens).parseDefaultChange(roleName, databaseName)
                    : new AccessCommand.AlterRole(roleName, parseRoleOptions(null));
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
        Boolean bypassesRowSecurity = null;
        Integer connectionLimit = null;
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
                case "bypassrls", "nobypassrls" -> bypassesRowSecurity = enabled;
                case "connection" -> connectionLimit = parseConnectionLimit();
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
        return new AccessCommand.RoleOptions(
                superuser,
                canLogin,
                canCreateDatabase,
                bypassesRowSecurity,
                connectionLimit,
                changesPassword,
                password);
    }

    private int parseConnectionLimit() {
        tokens.expect("limit");
        String text = tokens.parseOptionValue();
        Integer limit = Ints.tryParse(text);
        if (limit == null || limit < -1) {
            throw new WharfException(SqlState.INVALID_PARAMETER_VALUE, "invalid connection limit: " + text);
        }
        return limit;
    }

    private @Nullable Command parseOwnerChange() {
        int startIndex = tokens.getIndex();
        if (tokens.peek(1).matchesAny(Set.of("table", "view", "sequence", "stream"))
                ? tokens.accept("alter")
                : tokens.isAt("alter", "materialized") && tokens.peek(2).matches("view")) {
            SchemaSyntax.ObjectKind kind = tokens.accept("alter", "materialized", "view")
                    ? SchemaSyntax.ObjectKind.MATERIALIZED_VIEW
                    : SchemaSyntax.ObjectKind.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
            boolean ifExists = tokens.accept("if", "exists");
            tokens.rejectFeature("a tablespace", "all");
            tokens.accept("only");
            List<String> name = tokens.parseQualifiedName().parts();
            if (tokens.accept("owner", "to")) {
                return new AccessEdit.SetRelationOwner(name, kind, ifExists, parseRoleName());
            } else if (kind == SchemaSyntax.ObjectKind.TABLE
                    && tokens.peek(tokens.isAt("no") ? 2 : 1).matches("row")
                    && tokens.peek().matchesAny(Set.of("enable", "disable", "force", "no"))) {
                return parseRowSecurity(name, ifExists);
            }
        } else if (tokens.accept("alter", "database")) {
            String name = tokens.parseName();
            if (tokens.accept("owner", "to")) {
                return new AccessCommand.SetDatabaseOwner(name, parseRoleName());
            }
        } else if (tokens.accept("alter", "schema")) {
            String name = tokens.parseName();
            if (tokens.accept("owner", "to")) {
                return new AccessEdit.SetSchemaOwner(name, parseRoleName());
            }
        }
        tokens.rewindTo(startIndex);
        return null;
    }

    private AccessEdit parseRowSecurity(List<String> tableName, boolean ifExists) {
        Boolean enabled = null;
        Boolean forced = null;
        do {
            if (tokens.isAt("enable") || tokens.isAt("disable")) {
                enabled = tokens.next().matches("enable");
            } else if (tokens.accept("force")) {
                forced = true;
            } else if (tokens.accept("no", "force")) {
                forced = false;
            } else {
                throw tokens.createUnsupported("another action in an ALTER TABLE that changes row security");
            }
            List.of("row", "level", "security").forEach(tokens::expect);
        } while (tokens.accept(","));
        return new AccessEdit.SetRowSecurity(tableName, ifExists, enabled, forced);
    }

    private AccessEdit parseDefaultPrivileges() {
        List<String> roleNames = List.of(AccessEdit.CURRENT_USER);
        List<String> schemaNames = parseOptionalSchemas();
        if (tokens.accept("for", "role") || tokens.accept("for", "user")) {
            roleNames = tokens.parseList(this::parseRoleName);
            schemaNames = schemaNames.isEmpty() ? parseOptionalSchemas() : schemaNames;
        }
        boolean grant = tokens.isAt("grant");
        tokens.expect(grant ? "grant" : "revoke");
        List<PrivilegeChange.Item> names = parseGrantedNames();
        tokens.expect("on");
        tokens.rejectFeature(
                "a default privilege on this kind of object", "functions", "routines", "types", "schemas", "large");
        boolean forSequences = tokens.isAt("sequences");
        tokens.expect(forSequences ? "sequences" : "tables");
        return new AccessEdit.ChangeDefaultPrivileges(parseChange(grant, names), roleNames, schemaNames, forSequences);
    }

    private List<String> parseOptionalSchemas() {
        return tokens.accept("in", "schema") ? tokens.parseList(tokens::parseName) : List.of();
    }

    private Command parseGrant(boolean grant) {
        List<PrivilegeChange.Item> names = parseGrantedNames();
        if (!names.isEmpty()
                && !tokens.isAt("on")
                && names.stream().allMatch(item -> item.columnNames().isEmpty())) {
            return new AccessCommand.ChangeMembership(
                    grant, names.stream().map(PrivilegeChange.Item::name).toList(), parseGrantees(grant));
        }
        tokens.expect("on");
        boolean forAllSequences = tokens.accept("all", "sequences", "in", "schema");
        if (forAllSequences || tokens.accept("all", "tables", "in", "schema")) {
            List<String> schemaNames = tokens.parseList(tokens::parseName);
            return new AccessEdit.ChangeAllRelationPrivileges(parseChange(grant, names), schemaNames, forAllSequences);
        } else if (tokens.accept("schema")) {
            List<String> schemaNames = tokens.parseList(tokens::parseName);
            return new AccessEdit.ChangeSchemaPrivileges(parseChange(grant, names), schemaNames);
        } else if (tokens.accept("database")) {
            List<String> databaseNames = tokens.parseList(tokens::parseName);
            return new AccessCommand.ChangeDatabasePrivileges(parseChange(grant, names), databaseNames);
        } else if (tokens.accept("compute", "group")) {
            List<String> groupNames = tokens.parseList(tokens::parseName);
            return new AccessCommand.ChangeGroupPrivileges(parseChange(grant, names), groupNames);
        }
        tokens.rejectFeature("a privilege on this kind of object", "all", "function", "procedure");
        boolean namesObjectKind = tokens.peek().matchesAny(UNSUPPORTED_OBJECT_KINDS)
                && tokens.peek(1).isLabel()
                && !tokens.peek(1).matches(grant ? "to" : "from");
        if (namesObjectKind) {
            throw tokens.createUnsupported("a privilege on this kind of object");
        }
        if (tokens.isAt("stream") && tokens.peek(1).isIdentifier()) {
            tokens.expect("stream");
        }
        boolean forSequences = !tokens.accept("table") && tokens.accept("sequence");
        List<List<String>> relationNames =
                tokens.parseList(() -> tokens.parseQualifiedName().parts());
        return new AccessEdit.ChangeRelationPrivileges(parseChange(grant, names), relationNames, forSequences);
    }

    /** Returns the names of privileges or roles; none for ALL PRIVILEGES. */
    private List<PrivilegeChange.Item> parseGrantedNames() {
        tokens.rejectFeature("the grant or admin option", "grant");
        if (tokens.peek(1).matches("option")) {
            throw tokens.createUnsupported("revoking an option of a membership");
        }
        if (!tokens.accept("all", "privileges") && !tokens.accept("all")) {
            return tokens.parseList(() -> new PrivilegeChange.Item(tokens.parseLabel(), parseColumnNames()));
        }
        List<String> columnNames = parseColumnNames();
        return columnNames.isEmpty()
                ? List.of()
                : Stream.of("select", "insert", "update")
                        .map(name -> new PrivilegeChange.Item(name, columnNames))
                        .toList();
    }

    private List<String> parseColumnNames() {
        return tokens.isAt("(") ? tokens.parseParenthesizedList(tokens::parseName) : List.of();
    }

    private PrivilegeChange parseChange(boolean grant, List<PrivilegeChange.Item> items) {
        return new PrivilegeChange(grant, items, parseGrantees(grant));
    }

    String parseRoleName() {
        if (tokens.accept("session_user")) {
            return AccessEdit.SESSION_USER;
        }
        return tokens.acceptAny("current_user", "current_role") ? AccessEdit.CURRENT_USER : tokens.parseName();
    }

    private List<String> parseGrantees(boolean grant) {
        tokens.expect(grant ? "to" : "from");
        List<String> names = tokens.parseList(() -> {
            tokens.accept("group");
            return parseRoleName();
        });
        tokens.rejectFeature("the grant or admin option", "with", "granted");
        if (!grant) {
            tokens.acceptAny("cascade", "restrict");
        }
        return names;
    }
}
