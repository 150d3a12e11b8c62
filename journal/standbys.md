# Standbys and planned restarts

Writes stopped for 0.5 to 2.4 s when an owner was killed, and for 3 to 5 s when it was paused. The successor was a ring neighbour that often
had to load the databases first, it polled for a refused connection every 0.25 s, and its only remedy was an eviction.

## Detection

| Option | Decision |
|---|---|
| A failure timeout of 1 s | Not built. An eviction ends the node's sessions that hold locks, and one late heartbeat would cause it |
| Take only the leases after 1 s, and evict after 3 s as before | Chosen. A wrong decision costs a fence. It needs silent pings, an unchanged heartbeat, unchanged logs, and a watcher whose own writes are on time |
| A standby for each database | Not built. With one for each node, an eviction stays one write of the topology, and nothing more is stored |

An owner reads no key index; writers do. So only a standby of the same group, which also inherits the clients, prefetches them.
A saturated owner cannot be told from an unreachable one by pings. It now times a task on its own RPC threads, and puts the result in its heartbeat.

Longest write gaps in `FailoverSimulation`, in virtual time over 30 seeds: kill 96 ms; pause, full partition and zone loss 1,291 ms; partition from storage
1,399 ms. With the standby disabled, the first seed to fail had 497 ms for a kill, and 3.5 to 3.6 s for the others. A rolling restart had 124 ms over 60 seeds. On 24 idle cores with 41 databases and 150,000 rows/s, the time from the log line of the eviction to the first
takeover was 110 to 180 ms before (four kills), and 60 to 80 ms after (three). The line has moved behind the topology write, so these overstate the gain.
The clients' gaps in those runs were lost, because my script ended the new build's runs before their reports. The old build had 1.1 and 1.2 s.

## What the simulation found

All three were waits of a bulk write for its whole announcement timeout, 3 s in production:

- for a paused standby. A subscriber now says that it is only a standby;
- for a follower that had stopped, because only the next push noticed the closed connection;
- at an owner whose lease had just moved, because acknowledgements no longer reached it.

I also let a writer abandon its commit request as soon as the lease moved. That silently repeated a write that must be refused, and gains little, since the
request times out after 1 s anyway. Only pings and aborts are abandoned now.

## Restarts

| Option | Decision |
|---|---|
| Pass the sockets and sessions to the new process | Not built. TLS state cannot move, and session state would become a format between releases |
| Close idle sessions at once | The earlier behaviour. A client that is sending can get a reset instead of the error, and then does not know the outcome |
| Answer the first request of the next transaction with 57P01, and discard the rest of its input | Chosen |
| `SO_REUSEPORT` for the substitute | Not built. An earlier release does not set it, and two clusters could share a port unnoticed. The substitute retries its bind every millisecond |

An upgrade from e493ee98 and its rollback, on eight nodes, had 9,220 inserts and no error but 57P01. On overloaded cores and without the code warm-up, the first request on
each new process took 0.7 to 1.0 s. With the warm-up on idle cores, the slowest write took 74 ms. One read on each of four new processes still took 0.5 to 0.6 s. I suspect that it built a summary,
which nothing warms. Storage nodes needed no handover, since they have no leader.

## Power loss

`bench faults` reported 46 to 51 s for `KILL_ALL` even on an idle machine. From the code, I infer that most of it was `cluster status`: it took exiting processes for slow ones, and
could wait 32 s for storage before the benchmark restarted anything. Once storage voted, the first database had an owner after 2.3 s. In another run, one node
accepted clients 20 s after the others: a node that starts between the eviction of all old records and the first registration saw no node up, which counted as a
planned start with a full warm-up. Both are changed. One later run on overloaded cores had a gap of 24 s, instead of 44 and 52 s there; 16 s of it followed the start of the nodes.

## Storage requests

A ping response now reports the node's last durable heartbeat, so its three watchers read it only when that stops advancing. By count, that removes up to 6 of an idle node's 11 requests a second.
