# CK-7: A data-loss reproducer never reached its check, and left CI

Status: fixed

**Found by.** The independent review of the tests (a model).

**How it showed.** `healthy_while_aborted_target_holds_last_copy.py --remove` was inconclusive in 4 of 4 runs, and had been moved from the group `ci` to `timing` without a reason.

**Cause.** It restarts the removed node and waited for `PONG`. A removed node answers `PING` with an error, so that a load balancer drops it.

**Fix.** The script waits for any reply of that node. Its check is unchanged, and the case is in the group `ci` again.

**Tests.** The script reaches its check, and all 100,000 keys are present.

**Cost.** None for the product.
