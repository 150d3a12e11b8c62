package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Binds the functions that turn JSON objects into typed rows. One call extracts the texts of an object's fields, which casts then convert. */
final class JsonRecordBinder {
    private JsonRecordBinder() {}

    static BoundQuery bindRecords(ExpressionBinder binder, TableSyntax.JsonRecords syntax) {
        BindContext context = binder.getContext();
        QualifiedName rowTypeName = syntax.rowTypeName();
        RelationDefinition rowType =
                rowTypeName == null ? null : context.getRelations().resolveRelation(rowTypeName);
        List<String> names = rowType != null
                ? Field.getColumnNames(rowType)
                : Objects.requireNonNull(syntax.alias()).columnNames().stream()
                        .map(Identifier::name)
                        .toList();
        UserTypes userTypes = new UserTypes(context);
        List<ColumnDefinition> columns = rowType != null
                ? rowType.columns()
                : syntax.columnTypes().stream()
                        .map(type -> userTypes.defineValue("", type))
                        .toList();
        List<SqlType> types = columns.stream().map(ColumnDefinition::type).toList();
        if (rowType != null && context.isDefinitionOnly()) {
            throw WharfException.createUnsupported("the row type of a table in a view or policy")
                    .withHint("Use jsonb_to_record or jsonb_to_recordset.");
        }
        SqlType jsonType = syntax.functionName().startsWith("jsonb") ? SqlType.JSONB : SqlType.JSON;
        Expression object = context.getCoercions()
                .coerceOperand(
                        binder.bind(syntax.json()),
                        jsonType,
                        syntax.functionName(),
                        syntax.json().offset());
        Plan objects = FromBinder.SINGLE_ROW;
        Expression ordinality = new Expression.Constant(SqlType.BIGINT, 1L);
        if (syntax.functionName().endsWith("set")) {
            objects = SetReturningCalls.createTableFunction(
                    context, jsonType + "_array_elements", List.of(object), syntax.withOrdinality());
            object = new Expression.Column(objects.outputs().getFirst());
            ordinality = new Expression.Column(objects.outputs().getLast());
        }
        SqlType textArray = SqlType.createArray(SqlType.TEXT);
        Projection projection = Projection.extendInput(context, objects);
        Expression texts = new Expression.Column(projection.add(new CallBinder(binder)
                .createFunctionCall(
                        "wharf_json_fields",
                        List.of(
                                object,
                                new Expression.Constant(textArray, names),
                                new Expression.Constant(
                                        textArray,
                                        types.stream().map(SqlType::toString).toList())))));
        List<Expression> values = new ArrayList<>();
        for (SqlType type : types) {
            // An explicit cast to the type itself would truncate a string that is too long.
            Expression value = context.getCoercions()
                    .coerce(
                            RowSubqueries.selectElement(texts, values.size()),
                            type.kind() == TypeKind.CHAR ? SqlType.TEXT : Coercions.removeModifiers(type),
                            CastContext.EXPLICIT);
            values.add(userTypes.checkDomain(
                    context.getCoercions().coerce(value, type, CastContext.ASSIGNMENT), columns.get(values.size())));
        }
        if (!syntax.withOrdinality()) {
            return new BoundQuery(projection.build(), names, values, Field.getDomainIds(columns));
        }
        values.add(ordinality);
        return new BoundQuery(
                projection.build(),
                Stream.concat(names.stream(), Stream.of("ordinality")).toList(),
                values,
                Field.getDomainIds(columns));
    }
}
