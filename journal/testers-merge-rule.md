# An independent test of the merge rule, the cluster clock and the restore

The tester, a model, wrote none of that code. It aimed at what the simulator lacks: the real storage engine, and directories, backups and links that the real release 0.4.1 had written.

## Method

Each of 600 to 6,000 keys got its own random history, on clusters of 3 to 5 small nodes with a grace period of 5 s. A history mixes writes with and without a writer, deletes, fresh and saved contexts, and retries in either cluster.
Values have no TTL, or one of 2 s, 40 s to 2 hours, or 30 days. Between the rounds of writes, a run takes backups, restores them, runs links, kills, erases or upgrades nodes, and shifts their wall clocks.

The checker keeps the set of writes that each cluster has received, and derives the values that a read must show and those that it may show. It checks all keys after each step, also under 0.4.1, where it reported nothing.
It was not given a planted error, but it reported both missing and surplus values in the finds below. A key with an unknown outcome is left out from then on, which was at most 5% of the keys.
No writer restarted its sequence. The script is not kept, since each find has a Java test.

## Finds

| Find | Outcome |
|---|---|
| [BK-88](bugs/BK-88.md): a retry brings back a value that the standby has replaced | Fixed |
| [BK-89](bugs/BK-89.md): a restore into an upgraded cluster shows expired values | Fixed |
| [BK-90](bugs/BK-90.md): an acknowledged retry is hidden early | Fixed |
| [ST-54](bugs/ST-54.md): an unconfirmed value from a sorted run loses its age | Open |
| A link of 0.4.1 cannot write to an upgraded standby, and its message blames a release before 0.4.0. | The [upgrade steps](../docs/upgrade.md) now restart the link. |

[BK-86](bugs/BK-86.md) is easy to reach. After an outage of the primary of 25 hours under 0.4.1, with writers that moved between both clusters and a TTL of 2 hours, about 150 of 6,000 keys showed a replaced sequence.
Two of them had a form that its file does not name. The link from the standby made the primary's clock jump past the bound of a live value, and brought a successor with a TTL of 2 s. An earlier backup then brought the value back.
The likely cause is that the successor's bound is higher, so the join drops the value's entry before its measured period has passed.

BK-86 and BK-89 have one root: an upgraded cluster's clock stays behind by its earlier outages. A single advance of that clock, once all members are upgraded, would remove both, but must not end the periods of stored entries.

## What held

The first three runs had the fixes that concern them.

| Run | Result |
|---|---|
| Two clusters of 0.4.1 with links both ways and restores of their own backups. The standby is upgraded first, and follows the old primary. A chain of backups spans the upgrade. A new cluster restores four backups out of order, with writes in between. | No wrong key of 6,000 |
| Two upgraded clusters with a TTL of 90 s, many retries, a checkpoint every 1.5 s, and `kill -9` | No value hidden early or shown over 8 s late |
| Opposite links at once between upgraded clusters with different outages, from old and from new directories | Equal reads, and no key sent and no gain of either clock in 24 s of idle time |
| An upgrade after `kill -9` and a reboot, with undelivered hints for two of five nodes and two earlier outages | Every replica right, and `repair verify` passed |
| An upgrade with a node down, then retries that extend a TTL of 50 s, unconfirmed writes, restores, `kill -9` and an erased node | Only ST-54 |
| The same with a TTL of 40 s, more retries and an outage of 20 s, without the erased node | Every replica right at each of 7 checks, and `repair verify` passed |
| All nodes reboot under wall clocks that are 2.5 hours fast, until the watermark has passed the values' bounds. The clocks are then corrected. | Every value returned, whether 0.4.1 or 0.5.0 had written it or a restore had brought it |
| A backup of 0.4.1 in a new cluster, followed by retries of its replaced writes | No value returned |

No node logged an error.

## Not tested

Restarts of a sequence, rollbacks of all disks, the upgrade zone by zone, cursors that 0.4.1 had issued, writes through the Java client, and stores above a few megabytes.
