# CL-40: A secret that starts with `#` cannot be rotated without failed requests

Status: fixed

**Found by** the independent client tester (a model), also on 0.2.0.

**How it showed.** `#Zq81xk` is valid alone in its file. Adding the second line of a rotation raises `RELOAD_FAILED`, and the node keeps the old value.

**Cause.** A file of several lines is refused if one starts with `#`, because a comment must not become a password ([CL-36](CL-36.md)).

**Superseded: why no fix seemed possible.** A node that starts cannot tell that file from one with the comment `#production` above its password.
Accepting only the value that a running node already has would make the node fail at a restart during the rotation. An escape syntax would change the meaning of existing files.

**Fix.** That holds for a backslash or quotes, with which a released secret may start. But 0.3.0 refuses every line that starts with `#` and contains whitespace, so `#value #Zq81xk` occurs in no valid file.
It now stands for `#Zq81xk`. The value must start with `#`, so the comment `#value below` is still refused.

**Tests.** `rotation_leaves_clients_rejected.py hash`, which now writes the marker, and `PasswordFileTest`.
