package io.wharf.catalog;

public enum Privilege {
    SELECT,
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE,
    CREATE,
    CONNECT,
    TEMPORARY,
    USAGE
}
