// Package publishtest has a store for tests of publishers.
package publishtest

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// Store starts a store that says of every build that it has it, after calling offered.
func Store(t *testing.T, fleet *identitytest.Fleet, region string, offered func()) *api.Node {
	id := fleet.Identity(&api.Node{Name: "store-" + region, Role: api.Role_ROLE_STORE, Region: region})
	server, err := wire.Listen("127.0.0.1:0", id)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	uploads := server.Stream(wire.Upload, api.Role_ROLE_BUILDER, api.Role_ROLE_ADMIN)
	go func() {
		for conn, err := uploads.AcceptConn(); err == nil; conn, err = uploads.AcceptConn() {
			if conn.Receive(new(api.Offer), artifact.MaxManifestBytes) == nil {
				offered()
				conn.Send(&api.Receipt{Stored: true})
			}
		}
	}()
	return identitytest.At(id, server.Addr().String())
}
