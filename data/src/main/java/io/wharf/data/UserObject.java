package io.wharf.data;

/** A type or function. It is stored, owned and dropped like a relation, but no name of a relation resolves to it. */
public sealed interface UserObject extends RelationDefinition permits TypeDefinition, FunctionDefinition {
    int FIRST_OID = 16_384;

    /** Returns the OID of the object {@code id}. That of a type's array is the next one. */
    static int computeOid(long id) {
        return FIRST_OID + 2 * Math.floorMod(id, 1_000_000_000);
    }
}
