# Users, key patterns and the audit log

Three teams could share a cluster only as three lines of one password file. Each could delete the others' keys and close their connections, no log named anyone, and Prometheus held the password that removes nodes.

The invariant: a request runs as one `Principal`, and no reply, error or cursor holds a key outside that principal's patterns.

## The password hash

| Option | One check | Consequence |
|---|---|---|
| PBKDF2-HMAC-SHA256, 600,000 rounds | 280 to 800 ms | It needs a thread, a queue and a cache of verified passwords, and `AUTH` and HTTP's check become asynchronous. Three wrong passwords a second fill a core, so one team's stale client delays another team's first login on a restarted node. |
| **Salted SHA-256, and at least 16 characters** | 0.8 to 1.8 µs | It runs on the event loop, and costs less than accepting the connection. |

A slow hash protects a short password after its hash has leaked. These hashes are on disks that also hold the unencrypted data and the peer secret, and on proxies that hold the client password.
The one escalation left was from the client password to an operator's hash, so `KV.USERS` omits operators. The length rule does not prove randomness, which the manual therefore asks for.

## Where the users are

They are part of the view, so gossip, the stored snapshot and voter recovery cover them, and a login needs no quorum. The control state travels whole in every delta, and a rebalance makes thousands of deltas.
The table therefore follows the placements, and only when its version differs from the base's. A view without users has the same bytes as before.

## Proxies

| Option | Why not, or why |
|---|---|
| One Java client for each user | Connections multiply by the users, and frames no longer batch across them. |
| Ask a node at each login | `AUTH` becomes asynchronous, and revocation needs a poll for each open credential. |
| **Poll the table twice a second** | The proxy runs the node's own checks, and a poll without a change is one nil. |

The first design had only that shared proxy. But proxies run on the teams' own hosts, and a team could read the client password there. `--user` gives a proxy only that team's password, and the nodes enforce the patterns.

## Scans, ranges and the feed

Filtering a finished page at the port was the smallest change. It was rejected for three reasons, found by reading the code:

- A scan would load every team's values, and a blocking read of the feed would return an empty page for each foreign change.
- `TOOLARGE` names the key at which it occurred.
- A cursor is the last key that was examined, in base64, so paging listed other teams' keys.

The patterns are now part of the filter that replicas apply, but not of the cursor's hash, so a consumer keeps its cursor when it moves to a user. A page can still end at a foreign key, because replicas bound the keys that they examine.
A position without a key does not exist inside a large hash tag, so such a cursor is encrypted with a key of the user.

A proxy names the user in a prefix, `KV.AS user command...`. A trailing `USER name` option was ambiguous: after a client's `KV.SCAN MATCH`, the word `USER` is the pattern, and a user named `PERSISTENT` would scan everything.

## The audit log

A line for each denial lets one client rotate an operator's action out of the files in seconds. Repeated events therefore get one line at once and a count after a minute. The event loop only adds to a lock-free queue that a timer drains.

## Measurements

The machine was a shared virtual one with a load average near 80, so single runs vary more than the effects.

One check of a 38-byte key, in three rounds of 2 million:

| Patterns, with the matching one last | ns |
|---|---|
| A shared password | 3 to 14 |
| `vehicle:*` | 22 to 48 |
| `billing:*`, `vehicle:*:status`, `vehicle:*:report:*` | 135 to 156 |
| 16 prefixes | 147 to 191 |
| 15 patterns that start with `*`, and one prefix | 965 to 1,398 |

A direct write is checked on three replicas. With the three patterns that is 0.47 µs, or 0.8% of the cheapest write measured below. The last row would be 7%, so many leading stars miss the target of 3%.

Three nodes on 2 cores each and on tmpfs took 20,000 JSON writes a second, in alternating runs of 10 s. The figure is the nodes' CPU time per write, and the first pair still includes compilation.

| Login | µs per write |
|---|---|
| The client password | 136, 71, 75 |
| A user with three patterns | 123, 62, 84 |

During 10,000 writes a second, other clients opened 700 to 1,100 connections a second and logged in. No write failed in these runs of 4 s.

| Logins | Write p99, ms |
|---|---|
| None | 35, 67, 49 |
| The client password | 43, 45, 35 |
| A user | 98, 37, 39 |
| A user's wrong password | 39, 41, 51 |

## A mistake

`user add` renamed two options with a picocli model transformer, and its test built the command line itself. `Main` adds subcommands in a way that applies no transformer, so the real command never accepted a password. The test now goes through `Main`.
