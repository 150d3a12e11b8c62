package io.wharf.engine.session;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import io.wharf.data.AccessList;
import io.wharf.data.CheckConstraint;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.RowPolicy;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.parser.CalledNames;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds the cluster format versions that the calls in stored texts need, since the releases below them report the functions as undefined. */
final class FunctionVersions {
    /** The functions and operators that the release of each version added. Add those of each new release. The binder checks new signatures and literals. */
    private static final Map<Integer, String> NAMES_BY_VERSION =
            Map.of(2, """
            acldefault oidvectortypes pg_advisory_lock pg_advisory_lock_shared pg_advisory_unlock pg_advisory_unlock_all
            pg_advisory_unlock_shared pg_advisory_xact_lock pg_advisory_xact_lock_shared pg_export_snapshot pg_get_sequence_data
            pg_indexes_size pg_options_to_table pg_sequence_last_value pg_try_advisory_lock pg_try_advisory_lock_shared
            pg_try_advisory_xact_lock pg_try_advisory_xact_lock_shared currval lastval nextval setval""", 3, """
            &< &> -|- <<= >>= @? @@ broadcast daterange family host int4range int8range isempty jsonb_path_exists jsonb_path_match
            jsonb_path_query jsonb_path_query_array jsonb_path_query_first lower_inc lower_inf masklen network
            pg_get_function_identity_arguments pg_get_function_sqlbody range_merge set_masklen tsrange tstzrange upper_inc upper_inf""", 4, "approx_count_distinct approx_percentile crc32");

    private static final Map<String, Integer> VERSIONS_BY_NAME = indexNames();

    private FunctionVersions() {}

    private static Map<String, Integer> indexNames() {
        Map<String, Integer> versions = new TreeMap<>();
        NAMES_BY_VERSION.forEach((version, names) ->
                Splitter.onPattern("\\s+").split(names).forEach(name -> versions.put(name, version)));
        return versions;
    }

    /** Returns the version of each function or operator that {@code changes} store a call of, unless all releases have it. */
    static SortedMap<String, Integer> listRequiredVersions(List<SchemaChange> changes) {
        SortedMap<String, Integer> versions = new TreeMap<>();
        changes.stream()
                .flatMap(FunctionVersions::streamTexts)
                .flatMap(sql -> CalledNames.listNames(sql).stream())
                .filter(VERSIONS_BY_NAME::containsKey)
                .forEach(name -> versions.computeIfAbsent(name, VERSIONS_BY_NAME::get));
        return versions;
    }

    private static Stream<String> streamTexts(SchemaChange change) {
        return switch (change) {
            case SchemaChange.CreateRelation(RelationDefinition relation) -> streamTexts(relation);
            case SchemaChange.AlterRelation(RelationDefinition relation) -> streamTexts(relation);
            case SchemaChange.ReplaceAccessList(var _, var _, AccessList list)
            when list != null -> list.getRowSecurity().policies().stream().flatMap(RowPolicy::streamTexts);
            default -> Stream.empty();
        };
    }

    private static Stream<String> streamTexts(RelationDefinition relation) {
        Stream<String> texts = switch (relation.describeAsView()) {
            case SequenceDefinition _ -> Stream.empty();
            case ViewDefinition view -> Stream.of(view.querySql());
            case FunctionDefinition function -> Stream.of(function.getDependentSql());
            case TypeDefinition type -> type.checks().stream().map(CheckConstraint::sql);
            case TableDefinition table ->
                Streams.concat(
                        table.checks().stream().map(CheckConstraint::sql),
                        table.indexes().stream().flatMap(IndexDefinition::streamTexts));
        };
        return Stream.concat(
                texts,
                ObjectReferences.streamColumns(relation).flatMap(column -> Stream.ofNullable(column.defaultSql())));
    }
}
