package supervisor

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// Under a root agent, each service has a block of user ids. They are only numbers: the machine's list of users is not
// changed. A plain program runs as the first of its block, and a container's users are mapped onto the whole block.
// Neither useradd nor systemd gives out these ids, and builders use lower ones. deploy/debian/postrm knows them too.
const (
	idsPerService = 1 << 16
	firstOwnID    = 30_520 * idsPerService
	ownIDBlocks   = 2_200
)

// chooseUser decides whom the program runs as, and puts that user's variables in env.
func (s *spec) chooseUser(order *api.StartProgram, env map[string]string) error {
	name := order.GetRelease().GetRun().GetUser()
	if name != "" || order.GetUsersDir() == "" {
		return s.runAs(name, env)
	}
	if err := s.runAsOwnUser(order, env); err != nil {
		return fmt.Errorf("was not started: it could not be given a user of its own: %w", err)
	}
	return nil
}

// claimIDs returns the first id of a service's block. A claim is a symlink from the id to the service's name, which only
// one supervisor can create. The search starts from a hash of the name, so a service has the same ids on nearly every
// host, and on one that has lost these records. Ids are never given to another service, since files may still have them.
func claimIDs(order *api.StartProgram) (uint32, error) {
	dir, service := order.GetUsersDir(), order.GetEnv()["FLEETWAVE_SERVICE"]
	if err := atomicfile.EnsureDir(dir, 0o711); err != nil {
		return 0, err
	}
	hash := sha256.Sum256([]byte(service))
	start := binary.BigEndian.Uint32(hash[:]) % ownIDBlocks
	for i := range uint32(ownIDBlocks) {
		id := firstOwnID + (start+i)%ownIDBlocks*idsPerService
		claim := filepath.Join(dir, fmt.Sprint(id))
		if owner, err := os.Readlink(claim); err == nil && owner == service {
			return id, nil
		} else if err == nil {
			continue
		}
		err := os.Symlink(service, claim)
		if err == nil {
			return id, atomicfile.SyncDir(dir)
		}
		if !errors.Is(err, fs.ErrExist) {
			return 0, err
		}
		owner, err := os.Readlink(claim)
		if err != nil || owner == service {
			return id, err
		}
	}
	return 0, fmt.Errorf("every id is taken: remove the entries of deleted services from %s", dir)
}

// runAsOwnUser gives the program its service's user, with a home folder. Runtimes such as Java and Node look their user
// up, so the program is shown a list of users that has it.
func (s *spec) runAsOwnUser(order *api.StartProgram, env map[string]string) error {
	id, err := claimIDs(order)
	if err != nil {
		return err
	}
	home := filepath.Join(order.GetUsersDir(), fmt.Sprint(id, ".home"))
	// A start writes nothing that is already so, since the disk may have become read-only.
	if info, err := os.Lstat(home); err != nil || !info.IsDir() || ownerOf(info) != id {
		if err := errors.Join(os.MkdirAll(home, 0o700), os.Lchown(home, int(id), int(id))); err != nil {
			return err
		}
	}
	env["HOME"], env["USER"] = home, "fleetwave-"+order.GetEnv()["FLEETWAVE_SERVICE"]
	s.User = &syscall.Credential{Uid: id, Gid: id}
	s.Passwd = fmt.Sprintf("%s:x:%d:%d::%s:/usr/sbin/nologin\n", env["USER"], id, id, home)
	s.Shared = append(s.Shared, home)
	return nil
}

// runAs looks up the user, if one is named, and puts the user's variables in env.
func (s *spec) runAs(name string, env map[string]string) error {
	if name == "" {
		if home := os.Getenv("HOME"); home != "" {
			env["HOME"] = home
		}
		return nil
	}
	account, err := user.Lookup(name)
	if err != nil {
		return fmt.Errorf("cannot run as %q: %w; create the user on this host, or change run.user", name, err)
	}
	env["HOME"], env["USER"] = account.HomeDir, account.Username
	if account.Uid == strconv.Itoa(os.Geteuid()) {
		return nil
	}
	groups, _ := account.GroupIds() // if this fails, the program has fewer rights, which is safe
	var ids []uint32
	for _, text := range append([]string{account.Uid, account.Gid}, groups...) {
		id, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return fmt.Errorf("cannot run as %q: %w", name, err)
		}
		ids = append(ids, uint32(id))
	}
	s.User = &syscall.Credential{Uid: ids[0], Gid: ids[1], Groups: ids[2:]}
	return nil
}

// uid returns the user that the command runs as.
func (s spec) uid() uint32 {
	if s.User != nil {
		return s.User.Uid
	}
	return uint32(os.Geteuid())
}
