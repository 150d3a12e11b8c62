package io.wharf.data;

import java.util.List;

/**
 * The enum that a text stands for. In a syntax tree, it is the name of any type that is not built in.
 *
 * @param id that of the {@link TypeDefinition}; 0 in a syntax tree
 * @param offset that of the name in the source of a syntax tree
 */
public record TypeName(long id, List<String> parts, int offset) {}
