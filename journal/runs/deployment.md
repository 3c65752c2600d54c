# Deployment checks

This is a record of earlier runs. [Performance](../../docs/performance.md) has the current figures.

## What is tested

| Part | Test |
|---|---|
| Tarball | `ReleaseIT` unpacks it outside the checkout and runs a cluster from it. |
| systemd unit | The installation commands ran, and the unit passes `systemd-analyze verify`. Its `ExecStart` ran in a cluster of 3 as the user `weir`, with a read-only root, a private `/tmp` and no new privileges; it exits with 0 on SIGTERM and with 2 on a bad setting. **It has not been started by systemd.** |
| Dockerfile | Its steps were repeated without Docker: with only `bin/` and `lib/`, a node ran as user 7400 and as PID 1, joined that cluster and exited with 0 on SIGTERM. **The image has not been built, and the `docker` commands have not been run.** |
