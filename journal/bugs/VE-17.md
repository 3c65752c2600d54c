# VE-17: One bad horizon spreads, is saved and blocks every write

Status: fixed

**Found by** a benchmark, once, when two development builds with different frames ran together.

**Cause.** Times never fall, so a node adopted any state whose horizon was not above its stamp, also where the arithmetic overflowed. A saved state was not checked at all.

**Fix.** One check covers received and saved states: the stamp is before the year 2248, neither horizon is above it, and the lag is in range. A node with a bad saved state takes its clock from a peer.
A wrong state that passes is a jump of the clock. It blocks no write, but ages values with a TTL; peers are trusted not to send one.

**Tests.** `ClusterMonotonicClockTest.stateWithStampAndHorizonFarAheadBlocksNoWrite` and `savedHorizonAboveItsStampIsReplacedByThePeersState` failed without the fix: the write was stamped again without end.

**Cost.** None.
