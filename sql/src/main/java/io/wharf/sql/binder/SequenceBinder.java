package io.wharf.sql.binder;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.Generator;
import io.wharf.data.Identity;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.ast.SchemaSyntax.SequenceParameter;
import io.wharf.sql.command.Command;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.parser.SequenceReferences;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.system.RelationIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Resolves the names of sequences, and binds CREATE, ALTER and DROP SEQUENCE. */
public final class SequenceBinder {
    private final BindContext context;
    private final SchemaCatalog catalog;

    SequenceBinder(BindContext context) {
        this.context = context;
        this.catalog = context.getEnvironment().catalog();
    }

    /** Returns the sequence with the name, OID or stored reference {@code reference}, or throws 42P01 or 42809. */
    public static SequenceDefinition resolveReference(String reference, BindEnvironment environment) {
        List<String> parts = SequenceReferences.splitPath(reference);
        if (parts != null) {
            return resolveReference(
                    parts.getLast(),
                    new BindEnvironment(
                            environment.catalog(),
                            environment.databaseName(),
                            parts.subList(0, parts.size() - 1),
                            environment.timeZone()));
        }
        RelationIndex index = RelationIndex.of(environment.catalog());
        Long id = SequenceReferences.findId(reference);
        Long oid = Longs.tryParse(reference);
        Optional<? extends RelationDefinition> relation = id != null
                ? index.findSequence(id)
                : oid != null
                        ? index.findByOid(oid)
                        : Binder.createContext(environment)
                                .getRelations()
                                .findRelationOrSequence(Parser.parseName(reference));
        DropBinder.checkKind(
                relation.orElseThrow(() ->
                        new WharfException(SqlState.UNDEFINED_TABLE, "relation \"" + reference + "\" does not exist")),
                SchemaSyntax.ObjectKind.SEQUENCE);
        return (SequenceDefinition) relation.get();
    }

    /** Returns the {@code arguments} of a sequence function, whose first is resolved by the search path of the enclosing body, if that has one. */
    List<Expression> applyBodySearchPath(List<Expression> arguments, CallBinder calls) {
        if (!context.hasBodySearchPath() || arguments.isEmpty()) {
            return arguments;
        }
        Expression name = context.getCoercions().resolveUnknown(arguments.getFirst());
        if (!Comparisons.isDirectlyComparable(name.type(), SqlType.TEXT)
                || (name instanceof Expression.Constant(var _, String reference)
                        && SequenceReferences.findId(reference) != null)) {
            return arguments;
        }
        List<Expression> qualified = new ArrayList<>(arguments);
        qualified.set(
                0,
                calls.createFunctionCall(
                        "||",
                        List.of(
                                new Expression.Constant(
                                        SqlType.TEXT, SequenceReferences.formatPathPrefix(context.getSearchPath())),
                                name)));
        return qualified;
    }

    BoundQuery bindScan(SequenceDefinition sequence) {
        if (context.getZonedLiterals().isRecording()) {
            throw WharfException.createUnsupported("a sequence in a view");
        }
        String sql =
                "SELECT s[1] AS last_value, 0::bigint AS log_cnt, s[2] = 1 AS is_called FROM wharf_scan_sequence(%s) s"
                        .formatted(SequenceReferences.formatReference(sequence.id()));
        BoundQuery query =
                context.bindStoredText(() -> QueryBinder.bindQuery(context, Parser.parseQuery(sql), Scope.EMPTY));
        return BoundQuery.of(query.toPlan(context), query.names());
    }

    Command bindCreate(SchemaSyntax.CreateSequence create) {
        CreateBinder creator = new CreateBinder(context);
        TableDefinition named = creator.defineEmptyTable(create.relation());
        if (RelationIndex.of(catalog)
                .findByName(List.of(named.schemaName()), named.name())
                .isPresent()) {
            return CreateBinder.skipExisting(
                    "CREATE SEQUENCE",
                    create.relation().ifNotExists(),
                    CreateBinder.createDuplicateRelationError(named.name()));
        }
        SchemaSyntax.SequenceOptions syntax = create.options();
        boolean ascends = syntax.getValue(SequenceParameter.INCREMENT, 1, 1) > 0;
        SequenceDefinition.Options defaults = new SequenceDefinition.Options(
                SqlType.BIGINT, 0, 0, 0, 1, ascends ? 1 : Long.MIN_VALUE, ascends ? Long.MAX_VALUE : -1);
        SequenceDefinition sequence =
                new SequenceDefinition(named.id(), named.schemaName(), named.name(), defaults, null, false, Map.of());
        return creator.createRelation(
                "CREATE SEQUENCE",
                applyOptions(sequence, syntax, true),
                create.relation().ifNotExists());
    }

    SequenceDefinition applyOptions(SequenceDefinition sequence, SchemaSyntax.SequenceOptions syntax, boolean isNew) {
        if (syntax.sequenceName() != null) {
            throw new WharfException(SqlState.SYNTAX_ERROR, "invalid sequence option SEQUENCE NAME");
        }
        SequenceDefinition.Options old = sequence.options();
        SqlType type = Objects.requireNonNullElse(syntax.type(), old.type());
        checkOption(
                Set.of(SqlType.SMALLINT, SqlType.INTEGER, SqlType.BIGINT).contains(type),
                "sequence type must be smallint, integer, or bigint");
        long increment = syntax.getValue(SequenceParameter.INCREMENT, old.increment(), 1);
        checkOption(increment != 0, "INCREMENT must not be zero");
        checkOption(syntax.getValue(SequenceParameter.CACHE, 1, 1) > 0, "CACHE must be greater than zero");

        // A bound that is that of the old type becomes that of the new one.
        long typeMax = Generator.getMaxValue(type);
        long oldTypeMax = Generator.getMaxValue(old.type());
        long maxValue = syntax.getValue(
                SequenceParameter.MAXVALUE,
                old.maxValue() == oldTypeMax ? typeMax : old.maxValue(),
                increment > 0 ? typeMax : -1);
        long minValue = syntax.getValue(
                SequenceParameter.MINVALUE,
                old.minValue() == -oldTypeMax - 1 ? -typeMax - 1 : old.minValue(),
                increment > 0 ? 1 : -typeMax - 1);
        checkOption(
                minValue >= -typeMax - 1 && minValue < maxValue && maxValue <= typeMax,
                "MINVALUE (%d) must be less than MAXVALUE (%d), and both within the range of %s"
                        .formatted(minValue, maxValue, type));

        long start =
                syntax.getValue(SequenceParameter.START, !isNew ? old.start() : increment > 0 ? minValue : maxValue, 0);
        long restart = syntax.getValue(SequenceParameter.RESTART, start, start);
        for (long value : List.of(start, restart)) {
            checkOption(
                    value >= minValue && value <= maxValue,
                    "START or RESTART value (%d) must be between %d and %d".formatted(value, minValue, maxValue));
        }
        boolean restarts = isNew || syntax.parameters().containsKey(SequenceParameter.RESTART);
        if (!restarts && increment != old.increment()) {
            throw WharfException.createUnsupported("changing the INCREMENT of a sequence without RESTART");
        }
        return sequence.withOptions(
                new SequenceDefinition.Options(
                        type,
                        restarts ? GeneratedIds.generateId() : old.counterId(),
                        start,
                        restarts ? restart : old.restart(),
                        increment,
                        minValue,
                        maxValue),
                syntax.ownedBy() == null ? sequence.owningColumn() : resolveOwningColumn(sequence, syntax.ownedBy()));
    }

    private static void checkOption(boolean isValid, String message) {
        if (!isValid) {
            throw new WharfException(SqlState.INVALID_PARAMETER_VALUE, message);
        }
    }

    private SequenceDefinition.@Nullable OwningColumn resolveOwningColumn(
            SequenceDefinition sequence, QualifiedName name) {
        if (name.parts().equals(List.of("none"))) {
            return null;
        } else if (name.getQualifier() == null) {
            throw new WharfException(SqlState.SYNTAX_ERROR, "OWNED BY must be followed by table.column or NONE");
        }
        RelationDefinition table = context.getRelations()
                .resolveRelation(
                        new QualifiedName(name.parts().subList(0, name.parts().size() - 1), name.offset()));
        DropBinder.checkKind(table, SchemaSyntax.ObjectKind.TABLE);
        if (!table.schemaName().equals(sequence.schemaName())) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "sequence must be in same schema as table it is linked to");
        }
        return new SequenceDefinition.OwningColumn(
                table.id(),
                new TableBuilder(context, (TableDefinition) table)
                        .getColumn(name.getLastPart())
                        .id());
    }

    /** Returns the relation that stores {@code altered}, the new version of {@code sequence}: itself, or the table of an implicit sequence. */
    RelationDefinition selectStoredRelation(SequenceDefinition sequence, SequenceDefinition altered) {
        if (sequence.owningColumn() != null && !altered.schemaName().equals(sequence.schemaName())) {
            throw new WharfException(
                    SqlState.FEATURE_NOT_SUPPORTED, "cannot move an owned sequence into another schema");
        } else if (!sequence.implicit()) {
            return altered;
        }
        TableDefinition table = getOwningTable(sequence);
        Identity old = getIdentity(sequence);
        SequenceDefinition.Options options = altered.options();
        boolean keepsCounter = options.counterId() == old.counterId();
        Identity identity = new Identity(
                old.columnId(),
                old.kind(),
                options.counterId(),
                options.start(),
                options.restart(),
                options.increment(),
                keepsCounter ? old.sourceTableId() : 0,
                keepsCounter && old.trusted(),
                altered.name().equals(sequence.name()) ? old.sequenceName() : altered.name());
        if (options.increment() < 0
                || !SequenceDefinition.describeIdentity(table, identity, altered.name())
                        .equals(altered)) {
            throw WharfException.createUnsupported("this change of the sequence of a serial or identity column");
        }
        return table.withIdentities(table.identities().stream()
                .map(each -> each.equals(old) ? identity : each)
                .toList());
    }

    /** Returns the changes that drop {@code sequences} and, with {@code cascade}, the defaults and functions that use them. */
    List<SchemaChange> dropSequences(List<SequenceDefinition> sequences, boolean cascade, List<String> notices) {
        List<SchemaChange> changes = new ArrayList<>();
        Map<Long, TableBuilder> buildersByTableId = new TreeMap<>();
        for (SequenceDefinition sequence : sequences) {
            BiConsumer<TableDefinition, ColumnDefinition> dropDefault = (table, column) -> {
                if (!cascade
                        || table.findIdentity(column)
                                .filter(identity -> identity.kind() != Identity.Kind.SERIAL)
                                .isPresent()) {
                    throw createDependencyError(sequence, table, column);
                }
                buildersByTableId
                        .computeIfAbsent(table.id(), _ -> new TableBuilder(context, table))
                        .setDefault(column.name(), null);
            };
            if (sequence.implicit()) {
                TableDefinition table = getOwningTable(sequence);
                dropDefault.accept(
                        table, table.getColumnById(getIdentity(sequence).columnId()));
            } else {
                changes.add(new SchemaChange.DropRelation(sequence.id()));
            }
            for (TableDefinition table : Iterables.filter(catalog.getRelations(), TableDefinition.class)) {
                table.columns().stream()
                        .filter(column -> SequenceReferences.listIds(column).contains(sequence.id()))
                        .forEach(column -> dropDefault.accept(table, column));
            }
        }
        List<FunctionDefinition> functions = Streams.stream(
                        Iterables.filter(catalog.getRelations(), FunctionDefinition.class))
                .filter(function -> sequences.stream()
                        .anyMatch(
                                sequence -> SequenceReferences.listIds(function).contains(sequence.id())))
                .toList();
        changes.addAll(DropBinder.dropDependents(
                context,
                sequences.stream().map(DropBinder::describeRelation).collect(Collectors.joining(", ")),
                DropBinder.addDependentViews(catalog, functions),
                cascade,
                notices));
        buildersByTableId.values().forEach(builder -> changes.add(new SchemaChange.AlterRelation(builder.build())));
        return changes;
    }

    public static WharfException createDependencyError(
            SequenceDefinition sequence, RelationDefinition table, ColumnDefinition column) {
        return new WharfException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop sequence %s because column %s of table %s uses it"
                                .formatted(sequence.name(), column.name(), table.name()))
                .withHint("Drop the column's default or identity first.");
    }

    /** Returns the changes that restart the stored sequences which {@code table} owns. */
    List<SchemaChange> restartOwnedSequences(RelationDefinition table) {
        SchemaSyntax.SequenceOptions restart = new SchemaSyntax.SequenceOptions(
                null, Map.of(SequenceParameter.RESTART, OptionalLong.empty()), null, null);
        return Streams.stream(Iterables.filter(catalog.getRelations(), SequenceDefinition.class))
                .filter(sequence -> sequence.isOwnedByTable(table.id()))
                .<SchemaChange>map(sequence -> new SchemaChange.AlterRelation(applyOptions(sequence, restart, false)))
                .toList();
    }

    private TableDefinition getOwningTable(SequenceDefinition sequence) {
        return (TableDefinition) catalog.findRelation(
                        Objects.requireNonNull(sequence.owningColumn()).tableId())
                .orElseThrow();
    }

    private Identity getIdentity(SequenceDefinition sequence) {
        TableDefinition table = getOwningTable(sequence);
        return table.findIdentity(table.getColumnById(
                        Objects.requireNonNull(sequence.owningColumn()).columnId()))
                .orElseThrow();
    }
}
