# A restore is a plain merge

This entry supersedes [origins](origins.md) for writers. It builds on [the merge rule](merge-rule.md) and [the cluster clock](cluster-clock.md).

## Problem

Release 0.4.1 kept one writer apart in each cluster, and related the copies by wall times. Cover bounds, copy times, branches and forks then tried to tell a restart after a loss from a replaced value.
Both give equal states, so each rule moved the error to another history. The order of restored values caused 43 bug files and 10 of the 36 known losses and wrong answers.

## Design

Invariant: an import changes no time that decides a join.

1. The coordinator raises the stamp clock to the source's, and saves it. That is the later of the backup's start and the page's own stamps, so a file needs no start of its own.
2. A writer keeps its actor. A generated actor gets its cluster's origin as before, because a floor covers it by time alone.
3. What is new to the replica gets the present arrival stamp and a local bound, for repair and collection. What the replica has already keeps its own, so a repeated restore and an opposite link change nothing.
4. The replica joins the result like any repair.

Before step 4, a quorum is asked for the values that the page would remove although they were written over 4 s after their replacement, on either clock. The command saves them without their writer, since the same entry would remove them again.
That check is a round of its own. In a single round, one replica could apply the page while the one with the value timed out, and repair would remove the value unsaved.

A jump needs a confirmation only if it ends over an hour beyond both the stamp clock and wall time. The first plan counted from the stamp clock alone. An upgraded cluster stays behind by all its earlier outages, so a harmless restore would have stopped.

## What the code showed about the design

| Plan | Flaw | Change |
|---|---|---|
| Each new entry is kept for a whole period from its arrival. | With links in both directions, each cluster imports the entry again after collecting it, for as long as the key changes. The abstract model has one cluster, and could not show that. | An entry without a value is kept for the time that it had left in the source. `oppositeLinksForgetAnEndedSequenceOfABusyKey` fails with the first rule. A copy of the abstract model with the second, run after the Java change, had no violation in 20,000 histories. |
| A value is saved if its stamp is later than its replacement's. | The entries of a source whose clock leads have later stamps than a restart that followed them. | Wall time counts too. |
| Collection needs a measured age only for held values. | After a jump, a delete was forgotten while a replica was down. | [BK-87](bugs/BK-87.md) |
| The upgrade advances the clock by its outages. | That is unsafe during an upgrade zone by zone, so clocks can differ for ever. | None: [BK-86](bugs/BK-86.md) |

An expired value that is still stored is imported for a whole TTL, as in 0.4.1. Two opposite links can renew it on a busy key. Skipping it would let fast clocks at the backup drop a live value.

## Data of earlier releases

`LegacyImports` has the three rules. None applies to data of this release.

- A standby of 0.4.1 holds the primary's writers under the primary's origin, with the stamp of the import. An import omits a write that the key has there. New writes take the plain actor, and `OriginRules` relates the two until the old entry is collected.
- Such a version gets its original write stamp back when it is restored again. Otherwise it would expire late, and the first failback would rewrite every key of the primary.
- In a failback, the target's own origin becomes the plain actor, unless that changes which values the key shows. Then the key is imported with origins. So is a backup of format 1, and a key with a writer floor of 0.2.0 or an import entry of 0.3.0, whose proofs need each writer's cluster.

| Rejected by reasoning | Why |
|---|---|
| A writer stays in the origin that the key has | Every key of an existing standby would keep the old rules for ever, and pass them to the primary. |
| Every origin becomes the plain actor | Two old clocks are not comparable, so that can remove a visible value. |
| Formats 2 and 3 keep their origins | An existing chain would mix both rules. |

The archives of 0.4.1 have both signs of branches, foreign origins, two loss epochs, a lag, an outage of 10 days, hints, runs, a log tail, two running transfers and a link with its source cluster.
The generator checks the clock records, the hints, the runs and the transfers. A temporary probe printed the origins and branches of the opened directories. The wall clocks were set to January 2020, so the test gives one result on any date until the long TTLs end in 2114.

## Known issues of 0.4.1

| Row | Result of its test | Outcome |
|---|---|---|
| BK-57 (backward step), BK-77, BK-78, BK-80, BK-83 | Passes | Fixed |
| BK-51 | Passes on real processes | Fixed for new restores |
| BK-84 | Passes on real processes. The unit tests fail if the stamp clock returns with the disks. | Narrower. That case now also skips a write without a writer, which 0.4.1 kept. |
| BK-57 (restarts), BK-76 | Still loses the restart, now after saving or counting it | Redefined by the contract, not fixed |
| BK-58 | Still fails | Not fixed. It is a case of BK-86, which is wider. |

BK-29, BK-34, BK-63 and BK-75 were fixed in 0.4.1, and are now the contract: a lost sequence replaces a restart without `EPOCH` within its period. So are BK-52 and BK-70, which concern `ttl.count_downtime=false`.

## Results

`BackupOrderTest` restores random backups of 2,000 histories in five orders, into their own cluster and into another. The states are equal apart from arrival times and ranges below a floor, and in their own cluster they equal the plain join.

Three new nodes on 8 cores restored one backup of 0.4.1 with 200,000 history keys of 300 bytes, and then took a backup. The runs alternated. The CPU time is that of all nodes, and includes their compilers' warm-up.
The new build has all changes up to this one, so the table shows that the additional check costs less than they save, and not what this change gains by itself.

| Build | Restore, s | Its CPU time, s | Backup, s | Its CPU time, s |
|---|---|---|---|---|
| 0.4.1 | 13.2, 11.8, 13.9 | 46.6, 42.1, 47.5 | 4.7, 5.3, 4.6 | 13.5, 15.7, 14.0 |
| New | 11.4, 10.4, 11.0 | 38.8, 35.2, 38.5 | 4.4, 4.1, 4.3 | 12.7, 12.5, 12.8 |

The new link copied and followed a real primary of 0.4.1, and refused it as a target. A backup under clocks that were 3 hours fast was refused, and restored with `--accept-clock-jump`. Each ran once.

## One quorum reader

Ranges, backups and the feed each had their own hedging, reply counting and page merge. `request/quorum` now has one of each, and a reader supplies its groups of nodes, its hedge delay and its grace period.
The estimate was 450 fewer lines. The change has 79 more, with imports and comments, because the three policies differ for measured reasons and stayed.
