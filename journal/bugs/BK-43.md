# BK-43: A link almost stops on a busy standby

Status: fixed

**Found by.** The independent backup tester (a model).

**How it showed.** With the standby's scheduler at its floor, up to 11,250 of 20,000 keys were missing after 150 s.

**Cause.** Requests queued for longer than the link's 10 s. The nodes still ran them, and the link repeated whole pages.

**Fix.** A stream repeats only the requests that failed. After a slow reply, requests get 30 s, which exceeds the time after which a node drops a queued step.

**Tests.** `CompletenessTest.linkFinishesPageOnBusyStandbyWithoutReadingItAgain` fails without the longer timeout. `link_makes_no_progress_on_busy_standby.py` passes: the link caught up in 56 s.

**Cost.** A second paused node within 30 s of a slow reply stalls a stream for 30 s instead of 10.
