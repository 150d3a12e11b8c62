package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The condition and the merged columns of a NATURAL join or a join with USING. */
final class UsingColumns {
    private final List<Expression> equalities = new ArrayList<>();
    private final List<Field> fields = new ArrayList<>();

    UsingColumns(BindContext context, TableSyntax.JoinedTable join, List<Field> leftFields, List<Field> rightFields) {
        List<String> names = join.natural()
                ? leftFields.stream()
                        .map(Field::name)
                        .filter(name -> Scope.findField(rightFields, name) != null)
                        .toList()
                : join.usingColumns().stream().map(Identifier::name).toList();
        Coercions coercions = context.getCoercions();
        for (String name : names) {
            Field leftField = resolveColumn(leftFields, name, "left");
            Field rightField = resolveColumn(rightFields, name, "right");
            Expression left = leftField.value();
            Expression right = rightField.value();
            if (Scope.findField(fields, name) != null) {
                throw new WharfException(
                        SqlState.DUPLICATE_COLUMN,
                        "column name \"" + name + "\" appears more than once in USING clause");
            }
            context.getRelations().getDependencies().recordUse(left);
            context.getRelations().getDependencies().recordUse(right);
            context.getColumnUses().recordReference(left);
            context.getColumnUses().recordReference(right);
            SqlType type = coercions.selectCommonType(List.of(left, right), "JOIN/USING");
            equalities.add(new Comparisons(context).compareValues("=", left, right));
            List<Expression> sides = coercions.coerceAll(List.of(left, right), type, CastContext.IMPLICIT);
            fields.add(new Field(
                    name,
                    switch (join.kind()) {
                        case INNER ->
                            (!left.type().equals(type) && right.type().equals(type)) ? right : sides.getFirst();
                        case LEFT -> sides.getFirst();
                        case RIGHT -> sides.getLast();
                        case FULL -> new Expression.Coalesce(type, sides);
                    },
                    DerivedDomains.combineIds(leftField.domainId(), rightField.domainId())));
        }
        Stream.concat(leftFields.stream(), rightFields.stream())
                .filter(field -> !names.contains(field.name()))
                .forEach(fields::add);
    }

    private static Field resolveColumn(List<Field> fields, String name, String side) {
        Field field = Scope.findField(fields, name);
        if (field == null) {
            throw new WharfException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"" + name + "\" specified in USING clause does not exist in " + side + " table");
        }
        return field;
    }

    Expression getCondition() {
        return Expressions.combineConjuncts(equalities);
    }

    /** Returns the merged columns, then the others of the left and of the right side. */
    List<Field> getFields() {
        return fields;
    }
}
