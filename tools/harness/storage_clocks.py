"""Shifts the clocks of node processes, with an LD_PRELOAD library."""
import subprocess
import sys

from .scenario import log_message, record_fault

CLOCK_OFFSET_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

/* The offsets of CLOCK_REALTIME and of CLOCK_MONOTONIC. */
static volatile int64_t *offset_s;
static int (*real_clock_gettime)(clockid_t, struct timespec *);

__attribute__((constructor)) static void map_offset_file(void) {
  int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
  offset_s = mmap(0, 2 * sizeof *offset_s, PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

int clock_gettime(clockid_t clock_id, struct timespec *result) {
  if (!real_clock_gettime) real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  int status = real_clock_gettime(clock_id, result);
  if (offset_s && (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE)) result->tv_sec += *offset_s;
  if (offset_s && clock_id == CLOCK_MONOTONIC) result->tv_sec += offset_s[1];
  return status;
}

/* The kernel compares a deadline with the unshifted clock. A deadline before 2001 is monotonic. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
  int is_monotonic = deadline->tv_sec < 1000000000;
  struct timespec unshifted = {deadline->tv_sec - offset_s[is_monotonic], deadline->tv_nsec};
  return pthread_cond_clockwait(condition, mutex, is_monotonic ? CLOCK_MONOTONIC : CLOCK_REALTIME, &unshifted);
}
"""


def compile_clock_library(library_path):
    subprocess.run(
        ["gcc", "-O2", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path, "-ldl"],
        input=CLOCK_OFFSET_SOURCE,
        text=True,
        check=True,
    )


def set_clock_offset(cluster, names, offset_s):
    record_fault()
    for name in names:
        with open(cluster.directory / f"{name}.offset", "r+b") as offset_file:
            offset_file.write(offset_s.to_bytes(8, sys.byteorder, signed=True))
    log_message(f"wall clock offset of {names} is {offset_s} s")
