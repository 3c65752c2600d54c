// LD_PRELOAD library that injects disk faults below $FAULT_DIRECTORY, in this process only.
//
// $FAULT_CONTROL names a file that the test maps too, with a struct control.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { READ = 1, WRITE = 2, SYNC = 4, OPEN = 8, NAME = 16, MAX_FD = 65536 };

struct control {
  int32_t operation_mask;
  int32_t error_number;  // 0 for none, -1 to block until the mask changes, -2 to send SIGKILL to this process.
  int32_t per_million;
  int32_t delay_us;
  int64_t hit_count;
  char path_part[104];
};

static volatile struct control *control;
static const char *directory;
static char *paths[MAX_FD];

#define REAL(name) ({ static void *f; if (!f) f = dlsym(RTLD_NEXT, #name); (__typeof__(&name)) f; })

static int open_directly(const char *path, int flags) { return syscall(SYS_openat, AT_FDCWD, path, flags | O_CLOEXEC, 0644); }

__attribute__((constructor)) static void initialize_library(void) {
  directory = getenv("FAULT_DIRECTORY");
  int fd = getenv("FAULT_CONTROL") ? open_directly(getenv("FAULT_CONTROL"), O_RDWR) : -1;
  if (fd >= 0) {
    control = mmap(0, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    syscall(SYS_close, fd);
  }
  srandom(getpid() ^ time(0));
}

static int is_watched(const char *path) {
  size_t length = directory ? strlen(directory) : 0;
  return length && path && !strncmp(path, directory, length) && (!path[length] || path[length] == '/');
}

static const char *get_path(int fd) { return fd >= 0 && fd < MAX_FD ? paths[fd] : 0; }

static int inject_fault(int operation, const char *path) {
  if (!path || !control || !(control->operation_mask & operation) || !strstr(path, (char *) control->path_part)
      || random() % 1000000 >= control->per_million) return 0;
  __sync_fetch_and_add(&control->hit_count, 1);
  if (control->delay_us) usleep(control->delay_us);
  while (control->error_number == -1 && (control->operation_mask & operation)) usleep(2000);
  int error_number = control->error_number;
  if (error_number == -2) syscall(SYS_kill, getpid(), 9);
  if (error_number <= 0) return 0;
  errno = error_number;
  return 1;
}

static int open_file(const char *path, int flags, int mode) {
  if (!is_watched(path)) return REAL(open64)(path, flags, mode);
  if (inject_fault(flags & O_CREAT ? OPEN | NAME : OPEN, path)) return -1;
  int fd = REAL(open64)(path, flags, mode);
  if (fd >= 0 && fd < MAX_FD) paths[fd] = strdup(path);
  return fd;
}

#define DEFINE_OPEN(name) int name(const char *path, int flags, ...) { \
  va_list arguments; va_start(arguments, flags); int mode = va_arg(arguments, int); va_end(arguments); \
  return open_file(path, flags, mode); }
DEFINE_OPEN(open)
DEFINE_OPEN(open64)

int close(int fd) {
  if (get_path(fd)) paths[fd] = 0;  // Not freed: another thread may be using it.
  return REAL(close)(fd);
}

int fclose(FILE *file) {
  if (get_path(fileno(file))) paths[fileno(file)] = 0;
  return REAL(fclose)(file);
}

int closedir(DIR *stream) {
  if (get_path(dirfd(stream))) paths[dirfd(stream)] = 0;
  return REAL(closedir)(stream);
}

#define FAIL_IF(operation, path) if (inject_fault(operation, path)) return -1
ssize_t read(int fd, void *b, size_t n) { FAIL_IF(READ, get_path(fd)); return REAL(read)(fd, b, n); }
ssize_t pread(int fd, void *b, size_t n, off_t o) { FAIL_IF(READ, get_path(fd)); return REAL(pread)(fd, b, n, o); }
ssize_t pread64(int fd, void *b, size_t n, off_t o) { return pread(fd, b, n, o); }
ssize_t write(int fd, const void *b, size_t n) { FAIL_IF(WRITE, get_path(fd)); return REAL(write)(fd, b, n); }
ssize_t pwrite(int fd, const void *b, size_t n, off_t o) { FAIL_IF(WRITE, get_path(fd)); return REAL(pwrite)(fd, b, n, o); }
ssize_t pwrite64(int fd, const void *b, size_t n, off_t o) { return pwrite(fd, b, n, o); }
ssize_t writev(int fd, const struct iovec *v, int n) { FAIL_IF(WRITE, get_path(fd)); return REAL(writev)(fd, v, n); }
int fsync(int fd) { FAIL_IF(SYNC, get_path(fd)); return REAL(fsync)(fd); }
int fdatasync(int fd) { FAIL_IF(SYNC, get_path(fd)); return REAL(fdatasync)(fd); }
int rename(const char *from, const char *to) { FAIL_IF(NAME, is_watched(to) ? to : 0); return REAL(rename)(from, to); }
int link(const char *from, const char *to) { FAIL_IF(NAME, is_watched(to) ? to : 0); return REAL(link)(from, to); }
int unlink(const char *path) { FAIL_IF(NAME, is_watched(path) ? path : 0); return REAL(unlink)(path); }
