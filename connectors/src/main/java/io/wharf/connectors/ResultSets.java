package io.wharf.connectors;

import io.wharf.data.SqlType;
import io.wharf.sql.command.ResultColumn;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.postgresql.jdbc.PgResultSet;

/** Describes JDBC results with Wharf's types. */
public final class ResultSets {
    private ResultSets() {}

    /** Of the types, only numeric has its modifiers. An unknown type is text, or an array of text. */
    public static List<ResultColumn> readColumns(ResultSet rows) throws SQLException {
        ResultSetMetaData metadata = rows.getMetaData();
        List<ResultColumn> columns = new ArrayList<>();
        for (int number = 1; number <= metadata.getColumnCount(); number++) {
            SqlType type = SqlType.findByOid(rows.unwrap(PgResultSet.class).getColumnOID(number))
                    .orElse(null);
            if (type == null) {
                type = metadata.getColumnType(number) == Types.ARRAY ? SqlType.createArray(SqlType.TEXT) : SqlType.TEXT;
            }
            if (Objects.requireNonNullElse(type.elementType(), type).equals(SqlType.NUMERIC)
                    && metadata.getPrecision(number) > 0) {
                SqlType numeric = SqlType.createNumeric(metadata.getPrecision(number), metadata.getScale(number));
                type = type.elementType() == null ? numeric : SqlType.createArray(numeric);
            }
            columns.add(new ResultColumn(metadata.getColumnName(number), type));
        }
        return columns;
    }
}
