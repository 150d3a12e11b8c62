package io.wharf.data;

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
