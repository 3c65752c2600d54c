# ME-80: A write does not count the copy of a member that joined after its start

Status: fixed

**Found by** reading the trace of seed 1100002536 ([ME-79](ME-79.md)).

**How it showed.** A coordinator received a newer view during a write, and stored the second copy on a new member. The write failed with "the write is durable on 2 of the 2 required nodes".

**Cause.** The holders came from the latest view, but their hosts from the write's first view. A node that a view lacks shares a host with every other.

**Fix.** `WriteCopies.sharesHost` uses the latest view for a pair with such a node. Any other pair must still be on two hosts in both views.

The message had two more ways to say "2 of the 2". It now omits a copy that awaits a newer view, and says so if all copies are on one host.

**Test.** `NewHolderWriteTest.writeCountsTheCopyOfAMemberThatItsFirstViewLacks` failed without the fix. `SameHostCopiesTest` covers the rule for hosts. It has not run on real processes.

Seed 1200011929 fails in the same way at f1333747. With only this fix applied, that write is `HINTED` and the seed passes.

**Cost.** Two lookups of a member for each check of two copies. Not measured.
