# ME-49: `host restart` accepts a config that cannot start

Status: fixed

**Found by** the independent upgrade tester (a model).

**How it showed.** With a fixed `-XX:MaxDirectMemorySize`, a larger cache passed the check. The node then failed at every start.

**Cause.** The check omitted the direct memory limit. The supervisor's derived `--set` options also hid a size that was new in the config file.

**Fix.** The supervisor names its derived options in the node's environment. The node predicts its next settings without them, and checks the caches against a limit that is not derived.

**Tests.** `ServerOptionsTest`, and `host_restart_accepts_config_that_cannot_start.py`.

**Cost.** A supervisor of 0.4.0 names none, so the check starts once `host run` itself has been restarted.
