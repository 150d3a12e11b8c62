# The benchmark did not count ended sessions

**Found by** a model-run review of the changes to tests.

**Symptom.** `bench mixed` would report no failed request and exit with 0 although a node had ended its sessions without any restart. No run is known to have done so.

**Cause.** Since 1d69c9e5, the client repeats a request after 57P01, or after 08006 at the start of a `COPY`, because a planned restart causes both. It did so in every run, and recorded nothing.

**Fix.** The client still repeats the request, so that later answers can be checked. `mixed` counts it as failed and as a miss, unless it has `--planned-restart`. The other workloads are unchanged.

**Cost.** A run of `mixed` during `cluster restart` needs the option to exit with 0.

**Test.** `SessionEndTest`.
