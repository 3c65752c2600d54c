# The rolling upgrade to 0.4.0

**Problem.** Release 0.4.0 has encodings that 0.3.0 cannot decode, and nodes forward each other's states. One node of 0.3.0 must therefore keep all others from writing them.

**Design.** The metadata leader records the upgrade in two ring updates. The first makes members refuse protocol 5. The second opens `FeatureGate`, once every member has persisted the first.
With one update, a member that lacks it could forward a new encoding to a process of 0.3.0, which can start on an old directory at any time.

**A wrong first version.** The leader remembered which members had reported protocol 6. A member that went back to 0.3.0 still counted, and was disconnected when the last node was upgraded.
An update now needs all reports from one round (`FeatureGateTest.waitsForAMemberThatReturnedToThePreviousRelease`).

**Older releases.** Protocol 4 is deleted, so 0.2.0 upgrades through 0.3.0 or stops all nodes. The migrations of formats 1 and 2 stay, because backups outlive a protocol.

**Tests.** `ReleaseArchiveIT` opens directories and backups that 0.3.0 wrote. Their expected values come from the acknowledged writes, not from reads. `rolling_upgrade.py` upgrades real processes under load.
Two new simulator tests first passed with their fixes removed: in one the leader changed, and in the other the replicas had merged their bounds before the migration. Both were corrected.

## Later runs

| Build | Host | Result |
|---|---|---|
| `fd58b70d` | 30% steal time | Failed. An emptied node caught up at 1,430 keys/s, and was not healthy within 150 s. Its repair window has since been fixed. |
| `106e9a5a` | Beside the test suite | Failed. Every step finished and no write was lost, but one result of the 0.3.0 generator took 2,026 ms, which ended the fleet load after 4 minutes. Its worst seconds were its first two. |
| `78681d5a` | Idle | No verdict. Every step finished in 498 s, but a timeout of 580 s ended the final verification. The whole script needs more than 10 minutes. |

On afd9cc06, the whole script passed in 564 s on 20 otherwise idle cores. It has not run on a later commit.

## Release 0.4.1

Both variants ran at once on ea128c58, with the Java clients of 0.1.0 and 0.2.0 too. The upgrade from 0.4.0 passed in 809 s.
That from 0.3.0 finished every step, but failed: a CI run started beside its final verification, and three convergence checks exited with 1. The one that was examined had lost no write and seen no copy behind, and was too slow to judge the 60 s.

On c2f41e67, four convergence checks of the upgrade from 0.4.0 failed in that way. The cause was [TI-18](bugs/TI-18.md), and that upgrade passed on 413f1741.
One run between the two failed promise 5 with a result of 2,000 ms. Its errors began while every node and the generator still ran 0.4.0, and another reproducer shared its 6 cores.

On a3eb9ae5, run in turn on 12 cores of a busy host, the upgrade from 0.3.0 passed in 446 s and that from 0.4.0 in 482 s.

On 6d552f47 both variants started together beside a CI run, and failed before any node was upgraded: the first connect of an old Java client timed out, and 0.4.0's own cluster missed promise 5.
On fb43c46b they ran 45 s apart, at a higher priority, and both passed.
