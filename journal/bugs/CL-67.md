# CL-67: Every local user can read an export

Status: fixed

**Found by.** The independent guards tester (a model).

**How it showed.** `weir export` created its files with mode 0644, whereas a backup is 0700.

**Cause.** The files got the process's default mode.

**Fix.** The output is created with mode 0600, and so is the checkpoint, whose cursors contain keys. Existing files keep their mode, also the partial file of an export that 0.4.0 began.

**Tests.** `ExportTest.onlyTheOwnerCanReadItsFiles` fails without the fix.

**Cost.** A job that reads an export as another user needs a `chmod`.
