# BK-33: Prolonged derived dots of a reused sequence drop a later restart

Status: fixed

**In 0.4.0.** [Origins](../origins.md) have no derived dots, and shift no bound. The seed passes.

## Up to 0.3.0

**Found by.** The fixer of the restore code (a model), with new seeds of `RestoreModelTest.frequentRestartsPassThroughThreeClusters`. It was not run on real processes.

**How it showed.** A restore dropped a writer's live value in 1 of the 6,000 seeds from 50,000,000. That seed, 50,001,270, also fails on 12269974.

**Cause.** A backup held two expired writes with one sequence. `RestoredState.shiftBound` shifts an ended marker less the further it is in its source's future, so the older write got the higher bound.
The [derived dots](BK-14.md#derived-dots) of both were prolonged to that bound. They outlasted both markers, and covered a later, lower sequence.

**Tried.** `shiftBound` used the latest timestamp among the writer's markers with the same position. The seed and `RestoredStateTest` passed, as did those 6,000 seeds of this property and of those with two and three clusters.
The restarting writer and the TTL of 200 s of [BK-29](BK-29.md) failed at the same seeds as before. It is not merged, because the other properties had not run on it by the deadline for changes of behaviour.

**Tests.** `RestoreModelTest.restartBelowReusedSequencePassesThroughThreeClusters` is the expected failure.

**Cost.** None.

## The unmerged change

```diff
@@ -883,7 +883,9 @@
         marker.boundMs() != Bounds.PERMANENT
             && marker.timestampMs() < SourceEntries.ABOVE_ALL_FLOORS_MS
             && (version == null || version.expiresAtMs() <= source.startedAtMs());
-    long leadMs = hasEnded ? Math.max(0, marker.timestampMs() - sourceStampMs) : 0;
+    long latestMs = marker.timestampMs();
+    if (wholeBackup.vector().findCoverage(marker.dot().actor()) instanceof WriterCoverage writer) for (Marker it : writer.markers) if (it.dot().comparePosition(marker.dot()) == 0) latestMs = Math.max(latestMs, it.timestampMs());
+    long leadMs = hasEnded ? Math.max(0, latestMs - sourceStampMs) : 0;
     return shiftBound(marker.boundMs()) - Math.min(leadMs, shiftMs);
   }
 
```
