package breakin

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

type door struct {
	thief, at api.Role
	protocol  string
}

// open is every stream that a stolen credential may open. Raft and the witness are not among them.
var open = []door{
	{host, relay, wire.HostLink}, {host, host, wire.Swarm}, {host, store, wire.Swarm},
	{relay, controller, wire.LeaderLink},
	{store, controller, wire.LeaderLink}, {store, host, wire.Swarm}, {store, store, wire.Swarm},
	{deploy, store, wire.Upload},
	{deploy, store, wire.Download},
}

// Each thief tries every stream of every node, and fills those that open with noise. The fleet must then still work.
func TestEveryDoorIsShutOrHoldsAgainstNoise(t *testing.T) {
	f := newTarget(t)
	f.ship("v1")
	build := must(f.admin.GetService(t.Context(), &api.GetServiceRequest{Service: service}))(t).Goal.Stable.Build
	var thieves sync.WaitGroup
	for _, role := range []api.Role{host, relay, store, view, deploy} {
		thief := f.steal(role)
		thieves.Go(func() {
			for _, n := range f.Nodes {
				for _, protocol := range []string{
					wire.HostLink, wire.LeaderLink, wire.Swarm, wire.Raft, wire.Guard, wire.Upload, wire.Download,
				} {
					if admitted := f.makeNoise(thief, n, protocol); admitted != slices.Contains(open,
						door{role, n.Role, protocol}) {
						t.Errorf("%s got into %s on %s: %v", thief.Node().Name, protocol, n.Name, admitted)
					}
				}
				if slices.Contains(open, door{role, n.Role, wire.Swarm}) {
					f.pester(thief, n, build)
				}
			}
		})
	}
	thieves.Wait()

	f.ship("v2")
	for _, n := range f.Nodes {
		if log, _ := os.ReadFile(f.LogDir() + "/" + n.Name + ".log"); bytes.Contains(log, []byte("panic")) {
			t.Errorf("%s panicked:\n%s", n.Name, log)
		}
	}
}

// makeNoise reports whether the handshake let the thief in.
func (f *target) makeNoise(thief *identity.Identity, n *api.Node, protocol string) bool {
	conn, err := wire.Dial(f.t.Context(), thief, n, protocol)
	if err != nil {
		return false
	}
	defer conn.Close()
	// A frame that announces 4 GiB, and noise.
	noise := make([]byte, 200)
	rand.NewChaCha8([32]byte{}).Read(noise)
	conn.Write(append([]byte{0xff, 0xff, 0xff, 0xff}, noise...))
	conn.SetReadDeadline(time.Now().Add(patience))
	_, err = conn.Read(noise)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		f.t.Errorf("%s puts up with noise on %s", n.Name, protocol)
	}
	return err == nil || !strings.Contains(err.Error(), "tls: bad certificate")
}

// pester joins the swarm, and sends well-formed messages with nonsensical content.
func (f *target) pester(thief *identity.Identity, n *api.Node, build string) {
	var conns [2]*wire.Conn
	for purpose := range conns {
		conn, err := wire.Dial(f.t.Context(), thief, n, wire.Swarm)
		if err != nil {
			f.t.Error(err)
			return
		}
		defer conn.Close()
		conn.Write(append([]byte{byte(purpose)}, "8 bytes!"...))
		conn.SetDeadline(time.Now().Add(500 * time.Millisecond))
		conns[purpose] = conn
	}
	notes := swarm.Message{Kind: swarm.Watch, Slot: 1, Subject: &swarm.Subject{Build: build, Base: build}}.Append(nil)
	for kind := swarm.RequestManifest; kind <= swarm.Pong; kind++ {
		for _, word := range []uint32{0, swarm.MaxPieces/64 - 1} {
			notes = swarm.Message{Kind: kind, Slot: 1, Span: swarm.Span{Word: word, Bits: 1<<63 | 3}}.Append(notes)
		}
	}
	conns[0].Write(notes)
	io.Copy(io.Discard, conns[1])
}
