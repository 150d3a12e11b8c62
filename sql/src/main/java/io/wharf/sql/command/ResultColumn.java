package io.wharf.sql.command;

import io.wharf.data.SqlType;

public record ResultColumn(String name, SqlType type) {}
