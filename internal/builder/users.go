package builder

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"

	"github.com/fleetwave/fleetwave/internal/support/sandbox"
)

// DefaultBuildUIDs is a range that neither useradd nor systemd gives out.
const DefaultBuildUIDs = "1900000000-1999999999"

// buildUsers gives each service's builds a user of their own. These users are only numbers: the machine's list of users
// is not changed. They borrow the name and the group of --build-user.
//
// A service's workspace belongs to root and to a group with the same number as the service's user, and admits nobody
// else. That is also the only record of which service has which number.
type buildUsers struct {
	name              string
	group             uint32
	firstUID, lastUID uint32
	workspaces        string // the folder that contains every workspace
	temporary         string // the folder that contains each command's temporary folder
	namespaces        bool   // whether this builder can create namespaces
	networks          bool   // whether it can also give each command a network of its own
	whyNot            error  // why either is false

	mu sync.Mutex // held while a number is chosen
}

func newBuildUsers(cfg Config, data, workspaces string) (*buildUsers, error) {
	if os.Geteuid() != 0 {
		return nil, errors.New("the builder must run as root to give each service a user")
	}
	model, err := user.Lookup(cfg.BuildUser)
	if err != nil {
		return nil, err
	}
	group, _ := strconv.ParseUint(model.Gid, 10, 32)
	u := &buildUsers{name: cfg.BuildUser, group: uint32(group), workspaces: workspaces, temporary: filepath.Join(data, "build-tmp")}
	uids := cmp.Or(cfg.BuildUIDs, DefaultBuildUIDs)
	if _, err := fmt.Sscanf(uids, "%d-%d", &u.firstUID, &u.lastUID); err != nil || u.firstUID == 0 || u.lastUID < u.firstUID {
		return nil, fmt.Errorf("--build-uids %s is not a range such as %s", uids, DefaultBuildUIDs)
	}

	ctx := context.Background()
	mode := os.FileMode(0o700) // With namespaces a command reaches its temporary folder only as /tmp.
	if u.whyNot = sandbox.CheckNamespaces(ctx); u.whyNot == nil {
		u.whyNot = sandbox.CheckOwnNetwork(ctx)
		u.namespaces, u.networks = true, u.whyNot == nil
	} else {
		mode = 0o711
	}
	if err := errors.Join(os.RemoveAll(u.temporary), os.Mkdir(u.temporary, mode)); err != nil {
		return nil, err
	}
	trial := u.account(u.lastUID, workspaces)
	if _, err := trial.git(ctx, workspaces, "version"); err != nil {
		return nil, fmt.Errorf("%w: let every user pass through to %s, and in a container set --build-uids to ids that it has",
			err, data)
	}
	return u, nil
}

// lack says how builds are less well kept apart than they could be, or returns nil. The users are nil without --build-user.
func (u *buildUsers) lack() error {
	switch {
	case u == nil:
		return errors.New("builds run as the builder, so any commit can read its keys and change other services' builds: " +
			"run it as root with --build-user")
	case !u.namespaces:
		return fmt.Errorf("builds cannot have namespaces, so all services share /tmp and loopback, and see each other's command lines: "+
			"give the builder CAP_SYS_ADMIN (%w)", u.whyNot)
	case !u.networks:
		return fmt.Errorf("builds share this machine's network, so one service's can answer another's on loopback: "+
			"install pasta, which is in the package passt, and needs /dev/net/tun and a default route (%w)", u.whyNot)
	}
	return nil
}

// uidOf returns the number of the user whose workspace a folder is, or zero.
func (u *buildUsers) uidOf(dir string) uint32 {
	var stat syscall.Stat_t
	if syscall.Lstat(dir, &stat) != nil || stat.Mode&0o007 != 0 || stat.Gid < u.firstUID || stat.Gid > u.lastUID {
		return 0
	}
	return stat.Gid
}

// admit makes a workspace ready for the builds of its service, and returns their account. That may also read some other folders,
// which must have been admitted before.
func (u *buildUsers) admit(dir string, readable ...string) (account, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	uid := u.uidOf(dir)
	if uid == 0 {
		var err error
		if uid, err = u.freeUID(filepath.Base(dir)); err != nil {
			return account{}, err
		}
		if err := errors.Join(os.MkdirAll(dir, 0o700), os.Chown(dir, 0, int(uid))); err != nil {
			return account{}, err
		}
	}
	a := u.account(uid, dir, readable...)
	return a, errors.Join(os.Chmod(dir, 0o750), a.mkdir(homeIn(dir)))
}

// freeUID starts from a hash of the service's name, so that a new service is unlikely to inherit a deleted one's number,
// or to share one with a service of another builder on this machine.
func (u *buildUsers) freeUID(service string) (uint32, error) {
	entries, err := os.ReadDir(u.workspaces)
	if err != nil {
		return 0, err
	}
	taken := map[uint32]bool{}
	for _, entry := range entries {
		taken[u.uidOf(filepath.Join(u.workspaces, entry.Name()))] = true
	}
	hash, count := sha256.Sum256([]byte(service)), uint64(u.lastUID-u.firstUID)+1
	for i := range count {
		uid := u.firstUID + uint32((uint64(binary.BigEndian.Uint32(hash[:]))+i)%count)
		if _, err := user.LookupId(fmt.Sprint(uid)); err != nil && !taken[uid] {
			return uid, nil
		}
	}
	return 0, errors.New("every number of --build-uids is in use: widen the range")
}

func homeIn(workspace string) string { return filepath.Join(workspace, "home") }

// account returns the account of a build user. It has none of the builder's environment, which may hold credentials for
// git.
func (u *buildUsers) account(uid uint32, workspace string, readable ...string) account {
	groups := []uint32{uid}
	for _, dir := range readable {
		if group := u.uidOf(dir); group != 0 {
			groups = append(groups, group)
		}
	}
	folders := append([]string{workspace}, readable...)
	return account{
		credential: &syscall.Credential{Uid: uid, Gid: u.group, Groups: groups},
		env: []string{
			"HOME=" + homeIn(workspace), "USER=" + u.name, "LOGNAME=" + u.name, "PATH=" + os.Getenv("PATH"), "LANG=C.UTF-8",
		},
		launch: u.launcher(folders, sandbox.NoNetwork), launchOnline: u.launcher(folders, sandbox.OwnNetwork),
	}
}

func (u *buildUsers) launcher(folders []string, network sandbox.Network) launcher {
	if !u.networks {
		network = sandbox.SharedNetwork
	}
	return func(ctx context.Context, c sandbox.Command, stdout, stderr io.Writer) error {
		return u.launch(ctx, folders, network, c, stdout, stderr)
	}
}

// launch runs a command with a temporary folder that lasts as long as it does. The folder is new each time because the
// sandbox may have to make mount points in it, as root. The command needs some folders, of which its workspace is the first.
func (u *buildUsers) launch(ctx context.Context, folders []string, network sandbox.Network, c sandbox.Command, stdout, stderr io.Writer) error {
	tmp, err := os.MkdirTemp(u.temporary, "")
	if err != nil {
		return err
	}
	defer os.RemoveAll(tmp)
	if err := os.Chown(tmp, int(c.User.Uid), int(c.User.Gid)); err != nil {
		return err
	}
	if !u.namespaces {
		c.Env = append([]string{"TMPDIR=" + tmp}, c.Env...)
		return c.Run(ctx, nil, stdout, stderr)
	}

	// Tools such as ssh and Java look their user up, so the command is shown a list of users that has it.
	passwd := tmp + ".passwd"
	defer os.Remove(passwd)
	others, _ := os.ReadFile("/etc/passwd")
	entries := fmt.Appendf(nil, "%s:x:%d:%d::%s:/bin/sh\n%s", u.name, c.User.Uid, c.User.Gid, homeIn(folders[0]), others)
	if err := errors.Join(os.WriteFile(passwd, entries, 0o644), os.Chmod(passwd, 0o644)); err != nil {
		return err
	}
	c.Namespaces = &sandbox.Namespaces{Network: network, Mounts: []sandbox.Mount{
		{Source: tmp, Target: "/tmp"}, {Source: tmp, Target: "/var/tmp"},
		{Target: "/dev/shm"}, {Target: "/dev/mqueue"}, {Target: "/run/lock"},
		{Source: passwd, Target: "/etc/passwd"},
	}}
	for _, dir := range folders { // They may lie under one of those that are replaced above.
		c.Namespaces.Mounts = append(c.Namespaces.Mounts, sandbox.Mount{Source: dir, Target: dir, Create: true})
	}
	return c.Run(ctx, nil, stdout, stderr)
}

// account returns the account for the commands in a service's or a repository's folder, which may read a mirror.
func (b *builder) account(dir string, m *mirror) (account, error) {
	if b.users == nil {
		a := self()
		a.launch = runSandboxed
		return a, nil
	}
	keeper, err := b.users.admit(m.folder())
	if err != nil || dir == m.folder() {
		return keeper, err
	}
	return b.users.admit(dir, m.folder())
}

// discardForeignWorkspaces removes the workspaces that were made with --build-user if it is now unset, and the reverse.
// Files that builds wrote while they could reach each other cannot be trusted, and the builder's own user must not run
// git in a checkout that a less trusted user wrote.
func (b *builder) discardForeignWorkspaces() error {
	entries, err := os.ReadDir(b.dir)
	for _, entry := range entries {
		dir := filepath.Join(b.dir, entry.Name())
		_, noHome := os.Lstat(homeIn(dir))
		if b.users == nil && noHome == nil || b.users != nil && b.users.uidOf(dir) == 0 {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}
	return err
}
