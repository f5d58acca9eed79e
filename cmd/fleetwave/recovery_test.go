package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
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

// list-revoked NODE FOLDER COUNT gives a stopped node a newer member list. It revokes the key in an identity folder, and many others.
func listRevoked(ts *testscript.TestScript, _ bool, args []string) {
	load := func(dir string) *identity.Identity {
		id, err := identity.Load(dir)
		ts.Check(err)
		return id
	}
	fleet := fleetOf(ts)
	controller := load(fleet.IdentityDir(fleet.Of(api.Role_ROLE_CONTROLLER)[0].Name))
	list := proto.CloneOf(controller.MemberList())
	count, err := strconv.Atoi(args[2])
	ts.Check(err)
	list.Version += uint64(count)
	list.RevokedKeys = append(list.RevokedKeys, load(ts.MkAbs(args[1])).Node().PublicKey)
	for i := range count {
		list.RevokedKeys = append(list.RevokedKeys, fmt.Appendf(nil, "%032d", i))
	}
	ts.Check(load(fleet.IdentityDir(args[0])).AdoptMemberList(controller.Authority().Sign(list)))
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

// lurk FOLDER keeps a host's connection to a relay open until the script ends, and never calls a controller.
func lurk(ts *testscript.TestScript, _ bool, args []string) {
	id, err := identity.Load(ts.MkAbs(args[0]))
	ts.Check(err)
	ctx, cancel := context.WithCancel(context.Background())
	ts.Defer(cancel)
	go func() {
		for wait.Sleep(ctx, 100*time.Millisecond) {
			if conn, err := wire.Dial(ctx, id, id.Servers(api.Role_ROLE_RELAY)[0], wire.HostLink); err == nil {
				_, _ = io.Copy(io.Discard, conn)
				conn.Close()
			}
		}
	}()
}

// movable-clock lets age move the wall clock of the script's commands, and of a fleet that is started afterwards.
func movableClock(ts *testscript.TestScript, _ bool, _ []string) {
	ts.Setenv(clock.OffsetFileEnv, ts.MkAbs("clock-offset"))
}

// age DAYS [STOPPED_NODE...] moves the wall clock to so many days after the start. It restarts the other nodes, and waits until they
// have renewed their certificates, as they would have done meanwhile.
func age(ts *testscript.TestScript, _ bool, args []string) {
	days, err := strconv.Atoi(args[0])
	ts.Check(err)
	offset, fleet := time.Duration(days)*24*time.Hour, fleetOf(ts)
	ts.Check(atomicfile.WriteFile(ts.Getenv(clock.OffsetFileEnv), []byte(offset.String()), 0o644))
	for _, n := range fleet.Nodes {
		if slices.Contains(args[1:], n.Name) {
			continue
		}
		ts.Check(fleet.Restart(n))
		if !await(func() bool {
			id, err := identity.Load(fleet.IdentityDir(n.Name))
			return err == nil && time.Until(id.Expires()) > offset+identity.RenewBefore
		}) {
			ts.Fatalf("%s has not renewed its certificate", n.Name)
		}
		// The next node needs a leader, and asks for one only once.
		eventually(ts, false, []string{"Generation|created with", "fleetwave", "keys"})
	}
}
