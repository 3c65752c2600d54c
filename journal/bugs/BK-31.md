# BK-31: The upgrade from 0.1.0 leaves a delete entry on some replicas only

Status: open

**Found by.** The independent tester of the fix of [BK-27](BK-27.md) (a model). That fix, f05c575e, caused it.

**How it showed.** A value without a writer had replaced another, and 0.1.0 had collected its expired sibling. After the upgrade, the `KV.LOCAL` contexts of 200 of 200 keys differed between the replicas, also after `repair start`. `repair verify` passed.

**Cause.** A replica that replayed the sibling's write created a delete entry for its actor, and kept it when it replayed the collection. A replica with a later checkpoint never created it.

**A fix that is not merged.** In it, `Format1.collectState` drops the entry once the actor's range is permanent and has no version with a TTL. That range covers the same writes.
The entry of a finite range stays, because nothing else records those writes.
It passed both tests below, those of `weir-core`, `weir-storage` and `weir-sim`, 200 simulation seeds and `upgrade_forgets_replacements.py --skip-expiring-keys`. It missed the deadline for changes of behaviour.

**Tests.** `Format1ConversionTest.replayedCollectionOfExpiredSiblingEqualsMigrationOfLaterCheckpoint` and `upgrade_leaves_replicas_different.py` are the expected failures. In the script, 200 contexts differed without the fix and 0 with it, in one run each.

**Cost.** None.

## The unmerged change

```diff
@@ -159,6 +159,7 @@ public final class Format1 {
     // A replica that had collected the writer before its migration has no delete entry either.
     Set<Actor> deleteActors =
         coverages.stream()
+            .filter(it -> mayNeedDeleteEntry(it, newVersions.getOrDefault(it.actor(), List.of())))
             .map(it -> Format1Deletes.MIGRATED.deriveActor(it.actor()))
             .collect(Collectors.toSet());
     boolean onlyExpires = versions.stream().allMatch(Format1Conversion::hasTtl);
@@ -170,6 +171,13 @@ public final class Format1 {
     return new KeyState(new VersionVector(coverages, Floors.NONE), versions);
   }
 
+  /** A permanent range whose {@code versions} have no TTL records its own replaced writes. */
+  private static boolean mayNeedDeleteEntry(Coverage coverage, List<Version> versions) {
+    return coverage.actor().isWriter()
+        || coverage.getBoundMs() != Bounds.PERMANENT
+        || versions.stream().anyMatch(Format1Conversion::hasTtl);
+  }
+
   /** Keeps the versions stamped from {@code timeMs} on, without their contexts. */
   public static KeyState discardWritesBefore(KeyState state, long timeMs) {
     return state.versions().stream()
```
