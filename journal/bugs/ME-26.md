# ME-26: An old directory never catches up if its keys have large metadata

Status: fixed

**Found by.** The backup fixer (a model), by reading. No release has it.

**How it showed.** In the simulator, a remounted volume with 40 keys of 61 siblings had not caught up after 60 s.

**Cause.** A lookup answers only a prefix of its keys at the metadata limit, and the orphan check required all.

**Fix.** The check continues after the shortest prefix.

**Tests.** `RemountedVolumeTest.volumeWhoseKeysExceedTheMetadataLimitOfOneLookupCatchesUp` failed before.

**Cost.** None.
