package io.wharf.engine.access;

import com.google.common.math.LongMath;
import io.wharf.commit.Database;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.Generator;
import io.wharf.data.Identity;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.sql.command.Command;
import io.wharf.sql.system.RelationIndex;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Completes the changes of RESTORE TABLE with what the binder cannot know: the states of counters, and the roles that still exist. */
record RestoredTables(SchemaCatalog catalog, Database database, Principal principal) {
    /** Returns {@code ddl}, in which no sequence gets a counter that is behind its current one. */
    Command.ChangeSchema keepLaterCounters(Command.ChangeSchema ddl) {
        return !ddl.commandTag().equals(Command.CloneTable.RESTORE_TAG)
                ? ddl
                : new Command.ChangeSchema(
                        ddl.commandTag(),
                        ddl.changes().stream().map(this::keepLaterCounters).toList(),
                        ddl.notices());
    }

    private SchemaChange keepLaterCounters(SchemaChange change) {
        return switch (change) {
            case SchemaChange.AlterRelation(TableDefinition table) ->
                new SchemaChange.AlterRelation(table.withIdentities(table.identities().stream()
                        .map(identity -> selectIdentity(table, identity))
                        .toList()));
            case SchemaChange.AlterRelation(SequenceDefinition sequence) ->
                new SchemaChange.AlterRelation(selectOptions(sequence));
            case SchemaChange.CreateRelation(SequenceDefinition sequence) ->
                new SchemaChange.CreateRelation(selectOptions(sequence));
            default -> change;
        };
    }

    private Identity selectIdentity(TableDefinition table, Identity past) {
        SequenceDefinition pastSequence = SequenceDefinition.describeIdentity(table, past, "");
        Optional<Identity> current = ((TableDefinition) StatementChecker.getRelation(catalog, table.id()))
                .identities().stream()
                        .filter(identity -> identity.columnId() == past.columnId()
                                && SequenceDefinition.describeIdentity(table, identity, "")
                                                .id()
                                        == pastSequence.id())
                        .findFirst();
        if (current.isPresent()) {
            Identity later = current.get();
            return isAhead(SequenceDefinition.describeIdentity(table, later, ""), pastSequence)
                    ? later.withKind(past.kind()).withSequenceName(past.sequenceName())
                    : past;
        }
        SequenceDefinition.Options options = selectOptions(pastSequence).options();
        return options.counterId() == past.counterId()
                ? past
                : new Identity(
                        past.columnId(),
                        past.kind(),
                        options.counterId(),
                        past.start(),
                        options.restart(),
                        options.increment(),
                        0,
                        false,
                        past.sequenceName());
    }

    private SequenceDefinition selectOptions(SequenceDefinition past) {
        return RelationIndex.of(catalog)
                .findSequence(past.id())
                .filter(current -> isAhead(current, past))
                .map(current -> past.withOptions(current.options(), past.owningColumn()))
                .orElse(past);
    }

    /** Returns whether {@code current} is another counter of the same direction, whose next value does not precede that of {@code past}. */
    private boolean isAhead(SequenceDefinition current, SequenceDefinition past) {
        int direction = Long.signum(past.options().increment());
        return current.options().counterId() != past.options().counterId()
                && Long.signum(current.options().increment()) == direction
                && (direction > 0
                        ? readNextValue(current) >= readNextValue(past)
                        : readNextValue(current) <= readNextValue(past));
    }

    private long readNextValue(SequenceDefinition sequence) {
        Generator.State state = database.getGenerators().readState(sequence.createGenerator());
        return LongMath.saturatedAdd(
                state.lastValue(), state.isCalled() ? sequence.options().increment() : 0);
    }

    /** Adds the row security of {@code command} to {@code change}, if that sets the access list of its target. */
    SchemaChange addRowSecurity(SchemaChange change, Command command) {
        if (!(command instanceof Command.CloneTable clone
                && change instanceof SchemaChange.ReplaceAccessList(AccessKey key, AccessList expected, AccessList list)
                && list != null
                && key.equals(new AccessKey.Relation(clone.targetId())))) {
            return change;
        }
        Set<String> droppedRoleIds = clone.rowSecurity().policies().stream()
                .flatMap(policy -> policy.roleIds().stream())
                .filter(roleId -> !roleId.equals(AccessList.PUBLIC)
                        && principal.findOtherPrincipal(roleId).isEmpty())
                .collect(Collectors.toSet());
        return new SchemaChange.ReplaceAccessList(
                key, expected, list.withRowSecurity(clone.rowSecurity().removeRoles(droppedRoleIds)));
    }
}
