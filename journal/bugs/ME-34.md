# ME-34: A candidate with a failed disk blocks all voter changes

Status: fixed

**Found by.** The independent tester of the membership fixes (a model).

**How it showed.** With one stalled disk, a dead voter was never replaced although a healthy node was available, as on 0.2.0. After [ME-30](ME-30.md), five healthy voters also changed the ring twice every 20 s.

**Cause.** The leader added the node as a learner, removed it after 20 s because it could not store the log, and chose it again at once.

**Fix.** A learner that has failed is no candidate for 10 minutes, unless a voter needs a replacement and no other node answers.

**Tests.** The two tests of stalled candidates in `VoterSpreadTest` failed before. The first form of one passed without the fix, because it depended on the order of the candidates.

**Cost.** Such a node still delays a replacement by 20 s, once for each leader.
