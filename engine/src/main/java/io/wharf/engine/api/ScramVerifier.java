package io.wharf.engine.api;

import com.google.protobuf.ByteString;

/** A SCRAM-SHA-256 password verifier. */
public record ScramVerifier(ByteString salt, int iterationCount, ByteString storedKey, ByteString serverKey) {}
