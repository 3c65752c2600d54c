- Model check: a replica that lost its disk forgot a fence, so a stale coordinator could count it for `OK`. A write reply now carries an epoch only from a caught-up replica (`WriteQuorumTest`).
- Review: a paused coordinator could answer `OK` after its deadline, which catch-up relies on (`WriteQuorumTest`).
