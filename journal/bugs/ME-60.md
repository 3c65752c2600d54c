# ME-60: Two deaths 35 s apart stop the watermark, also after the documented remedy

Status: open

**Found by** the independent membership tester (a model). PROMISE (M13 as of 0.4.0; guarantees.md, Absent nodes). A regression of ME-41. The wider window is a stated cost; the failed remedy is not.

**How it showed.** 9 nodes in 3 zones. Two nodes of one zone die 35 s apart. `node.absence_timeout_ms=60000`; by default the window is over 10 minutes. Both are restored, and neither is fenced (watermark lag 161 s). guarantees.md says that this lasts "until one returns or is removed with `--accept-data-loss`". 40 s after that removal, the other is still not fenced (205 s). 0.4.0 fences both without a command (11 s).

**Cause.** The withdrawn node stays listed, so each release omits two hosts. After the ban, `ReleaseProof.canOmitNodes` accepts only banned nodes or only one host, and not one of each. 0.4.0 has that rule too, so it probably fails the remedy after simultaneous deaths (not run).

**Test.** `two_deaths_prevent_fence.py`.
