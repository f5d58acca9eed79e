package artifact

import (
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// staysOpenForWriting reports whether some process has a file open for writing, and has not closed it a moment later. Linux
// refuses a read lease on such a file. It tells only the file's owner and root, and a network file system refuses for other reasons too.
func staysOpenForWriting(path string) bool {
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer f.Close() // This gives up the lease.
	local := []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC}
	var stat unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &stat) != nil || !slices.Contains(local, uint32(stat.Type)) {
		return false
	}
	// A child of the writer has its files for as long as it takes to start.
	for range 100 {
		if _, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != unix.EAGAIN {
			return false
		}
		time.Sleep(20 * time.Millisecond)
	}
	return true
}
