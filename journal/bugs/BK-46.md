# BK-46: A link stops after a password rotation, or after its standby has moved

Status: fixed

**Found by.** The independent tester of the operator tools (a model).

**How it showed.** The link kept running without progress until a manual restart.

**Cause.** It read its files once, used only the seed that had answered first, and refreshed the layout only when it had keys to send.

**Fix.** It reads the password and trust files again after any failure, and tries all seeds. The probe of [BK-38](BK-38.md) keeps the layout current. A restore's hold also follows the layout now.

**Tests.** `CompletenessTest.linkAdoptsRotatedPasswords` and `linkFindsStandbyAtLaterSeed` fail without the fixes. `password_rotation_stops_standby_link.py` and `idle_link_loses_moved_standby.py` pass.

**Cost.** None.
