package contain

import (
	"fmt"
	"os"
	"syscall"

	securejoin "github.com/cyphar/filepath-securejoin"
	"golang.org/x/sys/unix"
)

// FollowTrustedLinks returns an absolute path of the host without the symlinks in it. The path need not exist. It follows only the
// links of root and of this process's user. Any other may be a program's, made to lead root to a file that is closed to the program.
func FollowTrustedLinks(path string) (string, error) {
	return securejoin.SecureJoinVFS("/", path, trustedLinks{})
}

type trustedLinks struct{}

func (trustedLinks) Readlink(path string) (string, error) { return os.Readlink(path) }

func (trustedLinks) Lstat(path string) (os.FileInfo, error) {
	info, err := os.Lstat(path)
	if err != nil || info.Mode()&os.ModeSymlink == 0 {
		return info, err
	}
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != 0 && owner != os.Geteuid() {
		return nil, fmt.Errorf("%s is a link that belongs to user %d, and only root's links are followed", path, owner)
	}
	return info, nil
}

// OpenTrusted returns a handle, which cannot be read, on what a path leads to by the links that FollowTrustedLinks follows.
func OpenTrusted(path string) (*os.File, error) {
	path, err := FollowTrustedLinks(path)
	if err != nil {
		return nil, err
	}
	// A program that is running could have put a link on the path since.
	fd, err := unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), path), nil
}
