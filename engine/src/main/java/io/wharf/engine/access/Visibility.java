package io.wharf.engine.access;

import io.wharf.catalog.DatabaseRecord;
import io.wharf.data.Privilege;

/** Decides which parts of the cluster the system views and the console show {@code viewer} on a node of {@code localGroupName}. */
public record Visibility(Principal viewer, String localGroupName) {
    public boolean showsDatabase(DatabaseRecord database) {
        return showsDatabase(Securable.createForDatabase(database.id(), database.name()));
    }

    public boolean showsDatabase(Securable database) {
        return viewer.hasPrivilege(database, Privilege.CONNECT);
    }

    public boolean showsNodes(String groupName) {
        return viewer.hasPrivilege(Securable.createForGroup(groupName), Privilege.USAGE);
    }

    /** The default grant to PUBLIC does not reveal the load of another group. */
    public boolean showsUsage(String groupName) {
        return viewer.isSuperuser()
                || groupName.equals(localGroupName)
                || viewer.hasExplicitGrant(Securable.createForGroup(groupName), Privilege.USAGE);
    }
}
