package io.wharf.sql.ast;

public record Identifier(String name, int offset) {}
