# Rows cross the network unencrypted by default

**Found by** a model-run review of the documents.

**Symptom.** Nodes on other hosts and their clients used no TLS unless the operator had configured it, and nothing said so.

**Cause.** No start checked its addresses against the TLS settings.

**Fix.** A node refuses an address beyond loopback without the matching TLS setting, unless `--allow-plaintext` or `WHARF_ALLOW_PLAINTEXT` declines it. A key in the configuration would have stopped the earlier releases that share the file.

**Cost.** A deployment without TLS must set one of the two before it upgrades.

**Test.** `PlaintextTest`.
