/* Preloaded into servers: appends the inode and size of each file that they sync to the file $SYNC_LOG_PATH. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_and_log(long system_call, int descriptor) {
    struct stat status;
    if (fstat(descriptor, &status) || syscall(system_call, descriptor)) return -1;
    int log_descriptor = open(getenv("SYNC_LOG_PATH"), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    int size_bytes = dprintf(log_descriptor, "%lu %ld\n", status.st_ino, status.st_size);
    close(log_descriptor);
    return size_bytes < 0 ? -1 : 0;
}

int fsync(int descriptor) { return sync_and_log(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_and_log(SYS_fdatasync, descriptor); }
