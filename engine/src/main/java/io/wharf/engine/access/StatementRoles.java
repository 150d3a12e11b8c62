package io.wharf.engine.access;

import io.wharf.data.AccessList;
import io.wharf.data.RowPolicy;
import io.wharf.data.RowSecurity;
import io.wharf.engine.settings.SettingValues;
import io.wharf.sql.binder.PolicyRoles;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Selects the policies of row security for {@code user}. Unless {@code allowsFiltering}, which is the setting row_security, any that apply are an error. */
public record StatementRoles(Principal user, boolean allowsFiltering) implements PolicyRoles {
    public static StatementRoles create(Principal user, SettingValues settings) {
        return new StatementRoles(user, settings.getValue("row_security").equals("on"));
    }

    @Override
    public Optional<List<RowPolicy>> selectPolicies(AccessList table, @Nullable String viewOwnerId) {
        Principal reader = getReader(viewOwnerId);
        RowSecurity security = table.getRowSecurity();
        if (!security.enabled() || reader.bypassesRowSecurity() || (reader.isOwner(table) && !security.forced())) {
            return Optional.empty();
        } else if (!allowsFiltering) {
            throw Principal.createDenial("query would be affected by row-level security policy")
                    .withDetail("The setting row_security is off.");
        }
        return Optional.of(security.policies().stream()
                .filter(policy -> policy.roleIds().stream().anyMatch(reader::actsAsRoleId))
                .toList());
    }

    Principal getReader(@Nullable String viewOwnerId) {
        return viewOwnerId == null ? user : user.findOtherPrincipal(viewOwnerId).orElse(user);
    }

    @Override
    public boolean inheritsOwner(@Nullable String ownerId) {
        return ownerId == null ? user.isSuperuser() : user.inheritsRoleId(ownerId);
    }

    @Override
    public boolean isSuperuser(String roleId) {
        return user.findOtherPrincipal(roleId).filter(Principal::isSuperuser).isPresent();
    }
}
