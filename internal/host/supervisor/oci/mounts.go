package oci

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	securejoin "github.com/cyphar/filepath-securejoin"
	specs "github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/image"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
)

// A Mount is a path of the host that appears at the same place in a container.
type Mount struct {
	Path     string
	Writable bool
	// Source, if set, is the path of the host that appears there instead.
	Source string `json:",omitempty"`
}

// HostPaths returns all that the container is given of the host, with each folder before what is in it.
func (c Container) HostPaths() (wanted []Mount) {
	for _, path := range []string{"/etc/hosts", "/etc/resolv.conf"} {
		named := slices.ContainsFunc(c.Mounts, func(m Mount) bool { return m.Path == path })
		if _, err := os.Stat(path); err == nil && !named {
			wanted = append(wanted, Mount{Path: path})
		}
	}
	wanted = append(wanted, c.Mounts...)
	slices.SortStableFunc(wanted, func(a, b Mount) int { return strings.Compare(a.Path, b.Path) })
	return wanted
}

// A place is where a mount lands in the container, once the image's links have been followed.
type place struct{ path, landsAt string }

// prepareMounts mounts the host's paths in the bundle, and returns all that runc is to mount in the container. runc mounts as the
// container's root, who may have no way to the paths themselves.
func (c Container) prepareMounts(root string) ([]specs.Mount, error) {
	mounts := []specs.Mount{
		{Destination: "/proc", Type: "proc", Source: "proc", Options: []string{"nosuid", "noexec", "nodev"}},
		{Destination: "/dev", Type: "tmpfs", Source: "tmpfs", Options: []string{"nosuid", "mode=755", "size=65536k"}},
		{Destination: "/dev/pts", Type: "devpts", Source: "devpts", Options: []string{"nosuid", "noexec", "newinstance", "ptmxmode=0666"}},
		{Destination: "/dev/shm", Type: "tmpfs", Source: "shm", Options: []string{"nosuid", "noexec", "nodev", "mode=1777"}},
		{Destination: "/sys", Type: "bind", Source: "/sys", Options: []string{"rbind"}},
	}
	taken := []place{{"/proc", "/proc"}, {"/dev", "/dev"}, {"/sys", "/sys"}}

	for i, m := range c.HostPaths() {
		source := fmt.Sprint(bundle, "/mount", i)
		isFolder, err := m.bindAt(source)
		if err != nil {
			return nil, fmt.Errorf("mounting %s: %w", m.Path, err)
		}
		landsAt, err := findPlace(root, m.Path, isFolder, taken)
		if err != nil {
			return nil, fmt.Errorf("%w: %s cannot be mounted in it: %v", image.ErrInvalid, m.Path, err)
		}
		taken = append(taken, place{m.Path, landsAt})
		mounts = append(mounts, specs.Mount{Destination: landsAt, Type: "bind", Source: source, Options: []string{"rbind"}})
	}
	return mounts, nil
}

// bindAt mounts the host's path at a new name.
func (m Mount) bindAt(name string) (isFolder bool, err error) {
	file, err := contain.OpenTrusted(cmp.Or(m.Source, m.Path))
	if err != nil {
		return false, err
	}
	defer file.Close()
	source := fmt.Sprint("/proc/self/fd/", file.Fd())
	info, err := os.Stat(source)
	if err != nil {
		return false, err
	}
	if info.IsDir() {
		err = os.Mkdir(name, 0o755)
	} else {
		err = os.WriteFile(name, nil, 0o644)
	}
	if err := errors.Join(err, unix.Mount(source, name, "", unix.MS_BIND|unix.MS_REC, "")); err != nil || m.Writable {
		return info.IsDir(), err
	}
	return info.IsDir(), makeReadOnly(name)
}

func makeReadOnly(mount string) error {
	if err := unix.MountSetattr(-1, mount, unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}); err != nil {
		return fmt.Errorf("making %s read-only: %w; containers need Linux 5.12", mount, err)
	}
	return nil
}

// findPlace says where in an image a path is mounted. The image's links are followed, since many have /var/run or /lib as one. But
// they may lead a mount neither into another nor over one. runc works as root, and relies on what it finds at /dev/null or in /proc.
func findPlace(root, path string, isFolder bool, taken []place) (string, error) {
	for _, outer := range slices.Backward(taken) {
		if within(outer.path, path) {
			return outer.landsAt + strings.TrimPrefix(path, outer.path), nil // The outer mount hides the image's links.
		}
	}
	inRoot, err := securejoin.SecureJoin(root, path)
	if err != nil {
		return "", err
	}
	landsAt := filepath.Join("/", strings.TrimPrefix(inRoot, root))
	for _, other := range taken {
		if within(other.landsAt, landsAt) || within(landsAt, other.landsAt) {
			return "", fmt.Errorf("its links lead to %s, where %s is mounted", landsAt, other.path)
		}
	}
	if info, err := os.Lstat(inRoot); err == nil && info.IsDir() != isFolder || errors.Is(err, unix.ENOTDIR) {
		return "", errors.New("it has a file where the host has a folder, or a folder where the host has a file")
	}
	return landsAt, nil
}

func within(folder, path string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(folder, "/")+"/")
}
