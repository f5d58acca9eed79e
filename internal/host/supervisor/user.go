package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/user"
	"strconv"
	"syscall"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/volume"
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

func claimIDs(order *api.StartProgram) (uint32, error) {
	return volume.ClaimIDs(order.GetUsersDir(), order.GetEnv()["FLEETWAVE_SERVICE"])
}

func homeOf(order *api.StartProgram, id uint32) string {
	return cmp.Or(order.GetHomeDir(), volume.HomeIn(order.GetUsersDir(), id))
}

// runAsOwnUser gives the program its service's user, with a home folder. Runtimes such as Java and Node look their user
// up, so the program is shown a list of users that has it.
func (s *spec) runAsOwnUser(order *api.StartProgram, env map[string]string) error {
	id, err := claimIDs(order)
	if err != nil {
		return err
	}
	home := homeOf(order, id)
	// A start writes nothing that is already so, since the disk may have become read-only.
	if info, err := os.Stat(home); err != nil || !info.IsDir() || ownerOf(info) != id {
		if err := errors.Join(os.MkdirAll(home, 0o700), os.Chown(home, int(id), int(id))); err != nil {
			return err
		}
	}
	handOverRestored(home)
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
