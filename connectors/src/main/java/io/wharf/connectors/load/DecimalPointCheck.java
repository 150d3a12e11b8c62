package io.wharf.connectors.load;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.wharf.common.UsageException;
import io.wharf.sql.command.ResultColumn;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a number such as {@code 25.000} in a column of texts, where the point may separate thousands, unless another value
 * of the column, such as {@code 0.125} or {@code 2.5}, shows that it is the decimal mark.
 */
final class DecimalPointCheck {
    private static final Pattern POSSIBLE_THOUSANDS = Pattern.compile("\\s*[+−-]?[1-9]\\d{0,2}(\\.\\d{3})++\\s*");

    private static final Pattern POINT_NUMBER = Pattern.compile("\\s*[+−-]?\\d*+\\.\\d++([eE][+-]?\\d++)?\\s*");

    private static final Splitter ELEMENT_SPLITTER = Splitter.on(CharMatcher.anyOf("{},\""));

    private final ResultColumn column;

    private boolean isResolved;
    private @Nullable UsageException firstError;

    DecimalPointCheck(ResultColumn column, boolean isPointImplied, CsvDialect dialect) {
        this.column = column;
        isResolved = isPointImplied
                || dialect.decimalMark() != null
                || !TypeFamily.classifyScalars(column.type()).isNumber();
    }

    static boolean isAmbiguousNumber(String text) {
        return POSSIBLE_THOUSANDS.matcher(text).matches();
    }

    void checkField(String field, String positionUnit, long position) {
        if (column.type().elementType() == null) {
            checkNumber(field, positionUnit, position);
        } else if (!isResolved) {
            ELEMENT_SPLITTER.split(field).forEach(element -> checkNumber(element, positionUnit, position));
        }
    }

    private void checkNumber(String field, String positionUnit, long position) {
        if (isResolved || field.indexOf('.') < 0) {
            return;
        }
        if (!isAmbiguousNumber(field)) {
            // Any other text may become a rejected row, and proves nothing.
            isResolved = POINT_NUMBER.matcher(field).matches();
        } else if (firstError == null) {
            firstError = InputFile.createValueError(
                    positionUnit + " " + position, column, CsvDialect.createDecimalMarkError(field));
        }
    }

    void checkEndOfFile() {
        if (!isResolved && firstError != null) {
            throw firstError;
        }
    }
}
