# ST-21: A second start hides a lost log tail or an old store

Status: fixed

**Found by.** The independent history tester (a model).

**How it showed.** A node whose store was rolled back started once without peers, and then again. It lacked 1,000 of 1,000 writes while `HEALTHY`. After the same on a second node, quorum reads missed 551.

**Cause.** Saved complete times were accepted if their log position was at most the recovered one. The first start rejected them but raised the store's incarnation, so the second accepted them.

**Fix.** Complete times are accepted only from the incarnation that the store has recovered. A start that accepts them saves them again with its own.

**Tests.** `RestoredDiskTest.secondStartDoesNotTrustTheCompleteTimesOfARolledBackStore` failed before the fix. The script is `second_start_hides_lost_log_tail.py`.

**Cost.** One blob write per start. A process that ends before that write leaves its successor with the store's watermarks as complete times, which can cost a comparison by key hash.
