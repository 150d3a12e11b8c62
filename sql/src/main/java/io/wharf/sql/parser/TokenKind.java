package io.wharf.sql.parser;

enum TokenKind {
    /** A keyword or an unquoted identifier, in lower case. */
    WORD,
    QUOTED_IDENTIFIER,
    STRING,
    /** A string with the prefix N. */
    NATIONAL_STRING,
    /** A number that fits a long. */
    INTEGER,
    DECIMAL,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    /** All rows of a VALUES list of plain literals and parameters in a write. */
    LISTED_ROWS,
    END
}
