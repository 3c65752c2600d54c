# The upgrade to 0.5.0 is a network partition

## The problem

Release 0.4.1 spoke peer protocols 5 to 7 behind two feature gates, with 51 checks in 39 files. The new merge rule, clock and replication stream would have needed a third gate, and both sets of rules for one release.

| Option | Result |
|---|---|
| A rolling upgrade through protocol 7 | No read outage. It keeps the old join, the clock trailer and their messages, so nothing could be deleted. |
| Stop all nodes | The simplest. Writes fail for the restart, which took 3 s with small stores. It remains the procedure for layouts without three zones. |
| **Zone by zone, as a partition** | Weir already survives it. Writes continue, and quorum reads fail once, while no side has two caught-up replicas. |

The handshake still negotiates a version, and `UpgradeTracker` still records the end of an upgrade in the view, so a later release can be rolling again.

## What each side does to the other

Release 0.4.1 cannot be changed, so the procedure must suit its rules.

| Action | The side of 0.4.1 | The side of 0.5.0 |
|---|---|---|
| Excludes the silent replicas | Yes, after 5 s. That is correct, since they do miss writes. | The same |
| Restores their copies and fences them | Not if a whole zone of several nodes is silent (`OutageRule`). It would for one host, which is why other layouts stop all nodes. | Never. No member becomes overdue or is withdrawn while the view's protocol is not current. |
| Purges expired keys | After the absence timeout, on disks that are two thirds full. Only `node.absence_timeout_ms=off` prevents that. | Not for a member that it has found absent itself |
| Replaces silent voters | After 20 s | The same |

**The voters were the surprise.** With 9 nodes, 0.4.1 moves the first zone's voters to the other two, which then have 3 and 2. If the zone with 2 is upgraded next, the upgraded side has no majority.
It cannot readmit the first zone, so by reading it has no read quorum until the third zone follows. The procedure therefore upgrades the zone with most voters second.
The upgraded nodes cannot name it, because their view is from before the move. With 6 nodes the voters stay 1, 2 and 2, and either order works.

A stored view of protocol 5 needed care once the gates were gone: its hints can be on any member. The first attempt rewrote such a view to protocol 6 while decoding it, and so raised the required version before any member had agreed.
The holders now simply count as unbounded until the upgrade's end has set the existing flag.

## Measurements

`tools/reproducers/zone_upgrade.py`, from a build of e45ba09f, with the new merge rule and clock on the upgraded side. Each proxy gets 195 requests/s. The absence timeout is 15 s, so every pause exceeds it.
Pairs are the proxy of 0.4.1 and the new one. "Reads" counts the seconds with a failed quorum read. Shared cores were 24, with a load average between 50 and 150 from other work.

| Nodes | Pause | Cores | Writes with `WRITER` | Reads | Result |
|---|---|---|---|---|---|
| 6 | 30 s | 8 alone | 100%, 100% | 4, 4 s | Pass |
| 6 | 30 s | 8 alone | 100%, 100% | 5, 5 s | Pass |
| 6 | 60 s | Shared | 100%, 100% | 12, 12 s | Pass |
| 9 | 40 s | 8 alone | 100%, 100% | 6, 6 s | Pass |
| 9 | 40 s | Shared | 99.92%, **99.77%** | **33, 29 s** | **Fail** |
| 9 | 40 s | 8 alone, the same build | 100%, 100% | 6, 7 s | Pass |
| 6, `host run` | 20 s | Shared | 100%, 100% | 6, 6 s | Pass |
| 6, `host run` | 20 s | Shared | 100%, 100% | 10, 10 s | Pass |
| 6, without evidence | 20 s, and none before the third zone | Shared | 100%, 99.97% | 38, 38 s | Pass; no limit for reads |
| 3, all together | | Shared | Failed for 3 s | 3, 3 s | Pass; no limits |
| 3, all together, `host run`, without evidence | | Shared | Failed for 6 s | 10, 10 s | Pass; no limits |

In the failed run, the restart of the second zone alone took 20 s, against 5 s on free cores. It missed only the two limits of availability.
No run lost a write or gave a wrong answer. Writes with both `WRITER` and `CONTEXT` failed for about as long as the reads.

The evidence of an intact directory stays valid across the releases, since its record is unchanged. The difference between 4 s and 38 s above is its effect, and the script's limit of 20 s would catch its loss.

## Not done

- The stores held about 8,000 keys per node. The read outage grows with what the first zone has missed, and was not measured at a high write rate.
- No Kubernetes API server or systemd has run the documented commands.
- The order with the fewest voters second has not run on real processes.
