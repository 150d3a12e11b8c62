package io.wharf.engine.access;

import com.google.common.collect.Maps;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Role;
import io.wharf.commit.CommitService;
import io.wharf.common.FormatFeature;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Records when memberships begin, for {@link PastRights}. A transaction's membership gets its time after the commit of its rows. */
record MembershipTimes(CommitService commitService) {
    /** The time of a membership whose transaction may not have committed. It covers no past version. */
    private static final long UNDECIDED_MICROS = Long.MAX_VALUE;

    /** Returns {@code updated}, in which the memberships that {@code stored} lacks are undecided, and the others keep their times. */
    AccessPolicy markNewMemberships(AccessPolicy stored, AccessPolicy updated) {
        AccessPolicy result = updated;
        for (Role role : updated.roles().values()) {
            Optional<Role> previous =
                    stored.findRole(role.name()).filter(other -> other.id().equals(role.id()));
            Map<String, Long> microsByParentName = new HashMap<>();
            for (String parentName : role.parentRoles()) {
                if (previous.isPresent() && previous.get().parentRoles().contains(parentName)) {
                    Optional.ofNullable(previous.get().membershipMicros().get(parentName))
                            .ifPresent(micros -> microsByParentName.put(parentName, micros));
                } else if (commitService
                        .refreshFormat(FormatFeature.MEMBERSHIP_TIMES.getFormatVersion())
                        .allowsFeature(FormatFeature.MEMBERSHIP_TIMES)) {
                    microsByParentName.put(parentName, UNDECIDED_MICROS);
                }
            }
            if (!microsByParentName.equals(role.membershipMicros())) {
                result = result.putRole(role.withMembershipMicros(microsByParentName));
            }
        }
        return result;
    }

    /** Returns {@code policy}, whose undecided memberships begin now. */
    AccessPolicy startMemberships(AccessPolicy policy) {
        long nowMicros = commitService.getEnvironment().clock().readMicros();
        AccessPolicy result = policy;
        for (Role role : policy.roles().values()) {
            if (role.membershipMicros().containsValue(UNDECIDED_MICROS)) {
                result = result.putRole(role.withMembershipMicros(Maps.transformValues(
                        role.membershipMicros(), micros -> micros == UNDECIDED_MICROS ? nowMicros : micros)));
            }
        }
        return result;
    }
}
