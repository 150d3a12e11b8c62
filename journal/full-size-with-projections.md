# The main job on a billion rows, with projections and row slots

## The question

On one machine, the reference load passes on 10 million rows at a twentieth of its rate. That machine cannot hold a billion rows with three replicas, so these need separate machines:

1. Do bytes and CPU for an answer stay flat from 10 million to a billion rows, with the runs that a parallel load leaves?
2. Does maintenance index that load and keep up beside the full rate?
3. What limits ingest and the sparse `MERGE`, now that an old row is one small read?
