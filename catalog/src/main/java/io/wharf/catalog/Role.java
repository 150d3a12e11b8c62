package io.wharf.catalog;

/** A role that can log in. */
public record Role(String name, boolean superuser, ScramVerifier verifier) {}
