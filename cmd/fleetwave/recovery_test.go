package main

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// forget-past CONTROLLER... empties the data folders of stopped controllers, and gives them the member list of `fleet create` again.
func forgetPast(ts *testscript.TestScript, _ bool, args []string) {
	fleet := fleetOf(ts)
	for _, name := range args {
		id, err := identity.Load(fleet.IdentityDir(name))
		ts.Check(err)
		first := id.Authority().Sign(&api.MemberList{Servers: id.Servers(api.Role_ROLE_CONTROLLER)})
		blank, err := id.Authority().NewIdentity(id.Node(), first)
		ts.Check(err)
		ts.Check(blank.SaveTo(ts.MkAbs("blank")))
		ts.Check(os.Rename(ts.MkAbs("blank/roster.pem"), filepath.Join(fleet.IdentityDir(name), "roster.pem")))
		ts.Check(os.RemoveAll(filepath.Join(fleet.Dir, "data", name)))
	}
}

// eventually-revoked FOLDER waits until every relay and store has saved the revocation of the key in an identity folder.
func eventuallyRevoked(ts *testscript.TestScript, _ bool, args []string) {
	revoked, err := identity.Load(ts.MkAbs(args[0]))
	ts.Check(err)
	fleet := fleetOf(ts)
	for _, n := range slices.Concat(fleet.Of(api.Role_ROLE_RELAY), fleet.Of(api.Role_ROLE_STORE)) {
		if !await(func() bool {
			id, err := identity.Load(fleet.IdentityDir(n.Name))
			return err == nil && id.Revokes(revoked.Node())
		}) {
			ts.Fatalf("%s has not heard of the revocation", n.Name)
		}
	}
}
