# BK-86: Two clusters whose stamp clocks differ disagree on the periods of a writer that moves between them

Status: open

**Found by** the developer of [the plain merge](../restore-as-merge.md) (a model), when tests of release 0.4.1 failed under it. It includes the last case of [BK-58](BK-58.md).

**Cause.** A restore compares the stamps of two clusters without conversion, and the target adopts the source's clock only if that is ahead. Until the cluster that is behind has restored from the other, the same moment has two stamps.
A clock is behind by the outages that it did not count, under release 0.4.1 or earlier or with `ttl.count_downtime=false`. It is also wrong if its cluster was formed under wrong wall clocks.

| The higher sequence was written in the cluster that is | Effect |
|---|---|
| Behind | Its period ends early by the difference. A lower sequence or a late retry from the other cluster stays as a sibling. |
| Ahead | Its period ends late by the difference, and replaces a restart without `EPOCH` from the other cluster. If the restart is in the target, the restore first saves it, unless its wall time is wrong too. If it is in the backup, the restore skips it. |

Release 0.4.1 decided these cases by wall times, and got most of them right. Writers without a TTL, writers that raise `EPOCH` to restart, and clusters with links in both directions are not affected by the second row. Only late requests meet the first in the usual failover, in which the link from the standby runs before the failback.

**Why it has no fix.** BK-58 shows two histories with equal stored states and opposite right results. For the others, a fix would compare wall times in the import again, and the result would depend on the replica and on the order of the restores.
Advancing an upgraded cluster's clock to wall time would remove the usual cause, but end all its periods early once.

**Tests.** The six tests of `RestoreRuleTest` that name BK-86 are expected to fail.

## Three designs for upgraded clusters, rejected by reasoning

| Design | Why not |
|---|---|
| The clock advances once, when all members are upgraded. | Every running period ends early by the old outages, so a late lower sequence stays as a sibling and a deleted value's retry returns. That is this bug's effect at a failover, given to every upgraded cluster, also to those without a standby. A link in both directions already causes the same jump, at a time that the operator chooses. |
| An import adds the difference of the two clusters' old outages to each writer's stamps. | It is exact only for writes after both upgrades. Backups and links of 0.4.1 have no such constant, so one write arrives with different stamps. A delete that returns with too low a bound then misses its value. |
| The clock runs 1/128 faster until it has caught up. | The rounding of bounds covers that rate, so no period is shortened. But each hour of outages takes five days, and fast wall clocks would hide values early meanwhile. |
