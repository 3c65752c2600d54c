# CL-40: A secret that starts with `#` cannot be rotated without failed requests

Status: open (shown impossible)

**Found by** the independent client tester (a model), also on 0.2.0.

**How it showed.** `#Zq81xk` is valid alone in its file. Adding the second line of a rotation raises `RELOAD_FAILED`, and the node keeps the old value.

**Cause.** A file of several lines is refused if one starts with `#`, because a comment must not become a password ([CL-36](CL-36.md)).

**Why no fix is possible in this file format.** A node that starts cannot tell that file from one with the comment `#production` above its password.
Accepting only the value that a running node already has would make the node fail at a restart during the rotation. An escape syntax would change the meaning of existing files.

**Tests.** `rotation_leaves_clients_rejected.py hash` is the expected failure.
