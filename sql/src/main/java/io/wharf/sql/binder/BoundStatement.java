package io.wharf.sql.binder;

import com.google.common.collect.ImmutableSetMultimap;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SqlType;
import io.wharf.sql.command.ChangeAccess;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.PastTable;
import io.wharf.sql.plan.Plan;
import java.util.List;
import java.util.Set;

/**
 * The result of binding a statement.
 *
 * @param parameterTypes the declared or inferred type of each parameter, without modifiers
 * @param cacheable whether the result may be reused, by any session, for the same text, {@link BindEnvironment} and
 *     declared parameter types
 * @param readTableIds the tables that the command's plans scan, through views too
 * @param scannedRelations the tables and views whose values the text itself reads; not those inside views
 * @param viewSourceIds for each view that was expanded, the tables and views whose values its text reads
 * @param inputRelationNames the system relations that the command's plans read
 * @param roleNames the roles that {@code regrole} literals name, which must exist at each execution
 * @param literalSchemaNames the user schemas that qualify the {@code regclass} literals of the text itself
 * @param cascadedRelationIds the relations that CASCADE drops because they depend on an object that the text names
 * @param definitionPlans the bound forms of the stored views, defaults and checks that the command uses
 * @param listedColumns for a template, the column that receives each column of the listed rows
 * @param otherDatabases what it reads in other databases. Their tables are among {@code readTableIds} and their policies among {@code uses},
 *     but the other components describe only the statement's own database
 */
public record BoundStatement(
        Command command,
        List<SqlType> parameterTypes,
        boolean cacheable,
        Set<Long> readTableIds,
        List<RelationDefinition> scannedRelations,
        ImmutableSetMultimap<Long, Long> viewSourceIds,
        Set<String> inputRelationNames,
        Set<String> roleNames,
        Set<String> literalSchemaNames,
        List<PastTable> pastTables,
        ChangeAccess changes,
        Set<Long> cascadedRelationIds,
        List<Plan> definitionPlans,
        List<ColumnDefinition> listedColumns,
        RelationUses uses,
        List<DatabaseReads> otherDatabases) {}
