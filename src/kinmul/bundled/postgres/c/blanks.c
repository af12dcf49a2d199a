/* Preloaded into PostgreSQL, which would take a block of zeros for an unused one.
 *
 * It remembers which blocks of the tables and indexes this run of the server has seen with content. If such a
 * block is later read as zeros, the read fails and the server stops as in a crash. It does not start again
 * until the supervisor has searched the disk (damage.py). That search decides whether anything is lost.
 *
 * The memory ends with the server, and no file changes. See journal/zeros-on-a-ledgers-disk.md.
 */
#undef _FILE_OFFSET_BITS /* either would rename the functions below */
#undef _FORTIFY_SOURCE
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

_Static_assert(sizeof(off_t) == 8, "the offsets into `seen` need 64 bits");

enum { BLOCK = 8192, BLOCKS_IN_FILE = 1 << 17, DESCRIPTORS = 1 << 16 };
#define INODES ((ino_t)1 << 45)
#define REAL(name) ({ static __typeof__(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })

/* A sparse file in memory, which the server's processes inherit. It has a byte for each block of each inode. */
static int seen = -1;
static pid_t server;
static char request[4096]; /* the path of a file that asks for the search */
static ino_t inodes[DESCRIPTORS]; /* of this process's open tables and indexes, or 0 */

static off_t place(ino_t inode, off_t block) { return (off_t)inode * BLOCKS_IN_FILE + block; }

static int has_seen(off_t at) {
    char byte = 0;
    return REAL(pread)(seen, &byte, 1, at) == 1 && byte;
}

/* If this fails, the block is merely not guarded. */
static int remember(off_t at) { return REAL(pwrite)(seen, "\1", 1, at) == 1; }

static void forget(off_t at, off_t blocks) {
    fallocate(seen, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, blocks);
}

/* A file that grows again is filled with zeros, and rightly so. */
static void forget_beyond(const struct stat *file, off_t length) {
    if (seen >= 0 && file->st_ino < INODES && length / BLOCK < BLOCKS_IN_FILE)
        forget(place(file->st_ino, length / BLOCK), BLOCKS_IN_FILE - length / BLOCK);
}

/* Other programs get this library too, such as Patroni, and for them it does nothing. */
__attribute__((constructor)) static void begin(void) {
    const char *path = getenv("KINMUL_SEARCH_REQUEST");
    if (!path || strcmp(program_invocation_short_name, "postgres"))
        return;
    snprintf(request, sizeof request, "%s", path);
    if (!access(request, F_OK)) /* Patroni would have it serve again at once */
        _exit(1);
    struct rlimit size;
    if (getrlimit(RLIMIT_FSIZE, &size) || size.rlim_cur != RLIM_INFINITY)
        return;
    server = getpid();
    seen = memfd_create("kinmul-blocks", MFD_CLOEXEC);
    off_t last = place(INODES, 0);
    if (seen >= 0 && !(remember(last) && (forget(last, 1), !has_seen(last))))
        seen = -1;
}

/* As in base/16385/2619 or base/16385/2619.1. The maps of free space and of visibility may well be blank. */
static int is_relation(const char *path) {
    return !strncmp(path, "base/", 5) && !path[5 + strspn(path + 5, "0123456789/.")];
}

static int is_blank(const char *block) { return !block[0] && !memcmp(block, block + 1, BLOCK - 1); }

/* Notes the whole blocks that a call has read or written, and returns what that call is to return. */
static ssize_t note(int fd, const struct iovec *part, off_t offset, ssize_t bytes, int is_read) {
    if (fd < 0 || fd >= DESCRIPTORS || !inodes[fd] || offset % BLOCK)
        return bytes;
    int error = errno;
    size_t within = 0;
    for (off_t block = offset / BLOCK; (block + 1) * BLOCK <= offset + bytes; block++, within += BLOCK) {
        if (within == part->iov_len)
            part++, within = 0;
        if (within + BLOCK > part->iov_len || block >= BLOCKS_IN_FILE)
            break;
        off_t at = place(inodes[fd], block);
        if (!is_blank((const char *)part->iov_base + within)) {
            remember(at);
        } else if (!is_read) {
            forget(at, 1);
        } else if (has_seen(at)) {
            dprintf(STDERR_FILENO, "kinmul: block %lld of inode %llu has turned to zeros; stopping\n",
                    (long long)block, (unsigned long long)inodes[fd]);
            mknod(request, S_IFREG | 0600, 0);
            if (server == getppid() || server == getpid()) /* else it has ended already */
                kill(server, SIGQUIT);
            errno = EIO;
            return -1;
        }
    }
    errno = error;
    return bytes;
}

int open(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = (flags & O_CREAT) || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, mode_t) : 0;
    va_end(rest);
    int fd = REAL(open)(path, flags, mode), error = errno;
    struct stat file;
    if (seen >= 0 && fd >= 0 && fd < DESCRIPTORS) {
        inodes[fd] = is_relation(path) && !fstat(fd, &file) && file.st_ino < INODES ? file.st_ino : 0;
        if (inodes[fd] && !file.st_size) /* its inode may have been another file's */
            forget_beyond(&file, 0);
    }
    errno = error;
    return fd;
}

int close(int fd) {
    if (seen >= 0 && fd >= 0 && fd < DESCRIPTORS)
        inodes[fd] = 0;
    return REAL(close)(fd);
}

int truncate(const char *path, off_t length) {
    struct stat file;
    if (seen >= 0 && !stat(path, &file))
        forget_beyond(&file, length);
    return REAL(truncate)(path, length);
}

int ftruncate(int fd, off_t length) {
    struct stat file;
    if (seen >= 0 && !fstat(fd, &file))
        forget_beyond(&file, length);
    return REAL(ftruncate)(fd, length);
}

ssize_t pread(int fd, void *to, size_t size, off_t offset) {
    return note(fd, &(struct iovec){to, size}, offset, REAL(pread)(fd, to, size, offset), 1);
}

ssize_t pwrite(int fd, const void *from, size_t size, off_t offset) {
    return note(fd, &(struct iovec){(void *)from, size}, offset, REAL(pwrite)(fd, from, size, offset), 0);
}

ssize_t preadv(int fd, const struct iovec *parts, int count, off_t offset) {
    return note(fd, parts, offset, REAL(preadv)(fd, parts, count, offset), 1);
}

ssize_t pwritev(int fd, const struct iovec *parts, int count, off_t offset) {
    return note(fd, parts, offset, REAL(pwritev)(fd, parts, count, offset), 0);
}
