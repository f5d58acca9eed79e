package identity

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// FirstAdmin is the name, and the folder, of the operator that a fleet is created with.
const FirstAdmin = "admin"

// CreateFleet makes a new authority, and under dir a folder of credentials for each controller and for the first
// admin. Each has a member list, of version 0, that lists the controllers. The recovery key is saved beside them.
func CreateFleet(dir string, controllers []*api.Node) error {
	if len(controllers) == 0 {
		return errors.New("a fleet needs controllers: three or five, or one to try things out")
	}
	authority, memberList := NewAuthority(), &api.MemberList{}
	members := map[string]*Identity{}
	add := func(n *api.Node, role api.Role) error {
		n = proto.CloneOf(n)
		n.Role = role
		id, err := authority.NewIdentity(n, nil)
		if err != nil {
			return err
		}
		if members[n.Name] != nil {
			return fmt.Errorf("the name %s is taken: give each controller one of its own", n.Name)
		}
		if entries, _ := os.ReadDir(filepath.Join(dir, n.Name)); len(entries) > 0 {
			return fmt.Errorf("%s is not empty, and may hold another fleet's keys: choose a new folder",
				filepath.Join(dir, n.Name))
		}
		members[n.Name] = id
		return nil
	}

	if err := add(&api.Node{Name: FirstAdmin}, api.Role_ROLE_ADMIN); err != nil {
		return err
	}
	memberList.Admins = []*api.Node{{PublicKey: members[FirstAdmin].Node().PublicKey}}
	for _, c := range controllers {
		if err := errors.Join(fleet.CheckAddress(c.Address), add(c, api.Role_ROLE_CONTROLLER)); err != nil {
			return err
		}
		memberList.Servers = append(memberList.Servers, members[c.Name].Node())
	}
	err := atomicfile.MkdirAll(dir, 0o700)
	if err == nil {
		memberList.RecoveryKey, err = NewRecoveryKey(filepath.Join(dir, RecoveryKeyFile), "")
	}
	if err != nil {
		return err
	}
	signed := authority.Sign(memberList)
	for name, id := range members {
		if err := errors.Join(id.AdoptMemberList(signed), id.SaveTo(filepath.Join(dir, name))); err != nil {
			return err
		}
	}
	return nil
}
