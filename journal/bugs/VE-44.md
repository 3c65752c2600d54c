# VE-44: Two paused nodes that exchange no frames free their values early

Status: fixed

**Found by** a fixer (a model), by reading for rules that need a connection to every member.

**How it showed.** Two hosts had a hidden pause, acknowledged writes while cut off, and then reached only the other nodes. On real processes, quorum reads missed 100 of 100 values 15 s before their expiry.
With 120 simulated nodes it needed no broken link.

**Cause.** The fix of [VE-15](VE-15.md) needs both nodes' reports, and only a frame between the two carried one. Any two members can acknowledge a write, but in a large cluster most pairs exchange nothing afterwards.
A rebooted partner also never sampled the paused node, so it took its own jump for that of its reboot.

**Fix.** Invariant: a report lasts until it has been compared with that of every member.

- After an unexplained jump a node samples all members, and reports no floor for the horizon until each has answered.
- A sample has the reports that its sender has heard, for two nodes that cannot reach each other.
- An unconfirmed node samples each member that it connects to.

**Tests.** Both cases of `LargeClusterClockTest.hintOfTwoUnconnectedNodesOutlastsAHiddenPause`, `LaggingStampTest.hintOfTwoNodesWithHiddenPausesIsShownWhileTheirLinkIsDown` and `…IsNotFreedWhileTheyGetNoClockSample` each failed without its part of the fix.
`clock_stops_change_expiry.py hidden-pause-and-broken-link` failed on 12269974, and passes.

**Cost.** A hidden pause of over a second opens a connection to each member, which closes after 2 idle minutes. No watermark advances while that node cannot reach one of them.

**With [one cluster clock](../cluster-clock.md).** The values are not freed early, but they are hidden early, as in [VE-15](VE-15.md).
