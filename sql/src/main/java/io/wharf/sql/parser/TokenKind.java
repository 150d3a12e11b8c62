package io.wharf.sql.parser;

enum TokenKind {
    /** A keyword or an unquoted identifier, in lower case. */
    WORD,
    QUOTED_IDENTIFIER,
    STRING,
    /** A number that fits a long. */
    INTEGER,
    DECIMAL,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    END
}
