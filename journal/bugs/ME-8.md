# ME-8: The runbook's ways back to a metadata quorum do not work

Status: fixed

**Found by.** The independent membership tester (a model).

**How it showed.** Successors of two lost voters never joined, and a banned voter could have no successor.

**Cause.** An empty successor got no view before its address was committed, which needed its vote. Discovery hid banned names.

**Fix.** Without a quorum, `node replace NAME` appoints the process (`SuccessorAdmission`). It takes the view, votes, and records its address once there is a leader. Moved voters learn the addresses of each other from the other voters. A banned voter can be appointed too.

**Tests.** `SuccessorTest.mostVotersAreReplacedAtOtherAddresses` and `successorOfBannedVoterLetsARebootedVoterRecover` failed before. `reboot_during_replace_loses_metadata_quorum.py` and `lost_voter_hosts_cannot_be_replaced.py` pass.

**Cost.** Such a command returns before its change is recorded, and says so. A restart of the successor before then needs the command again.
