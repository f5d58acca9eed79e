package agent

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// dialStagger is how long one relay has to answer before the next is tried as well.
	dialStagger = 700 * time.Millisecond
	// busyStagger takes its place once the relay's machine has taken the connection. Hosts arrive in thousands, and if
	// each began a second handshake whenever the first was slow, all would get slower. It grows each time.
	busyStagger = 3 * time.Second
	// A host among many tries the next relay only after this part of its hesitation, even if the last refused at once.
	// Or, when all have restarted, every host would knock at every rack gateway, and the first to open would get the whole fleet.
	staggerShare      = 8
	dialTimeout       = wire.HandshakeTimeout
	memberListTimeout = 2 * time.Second
)

// preferredRelays orders the relays for one host: its region's first, and within that by a hash of both names. Hosts
// thus spread evenly, a dead relay's hosts spread evenly over the rest, and a new relay takes only its share.
func preferredRelays(host *api.Node, relays []*api.Node, shunned []string) []*api.Node {
	rank := make(map[*api.Node]uint64, len(relays))
	for _, relay := range relays {
		sum := sha256.Sum256([]byte(host.Name + " " + relay.Name))
		rank[relay] = binary.BigEndian.Uint64(sum[:]) >> 1
		if relay.Region != host.Region {
			rank[relay] |= 1 << 63
		}
	}
	slices.SortFunc(relays, func(a, b *api.Node) int {
		return cmp.Or(cmp.Compare(slices.Index(shunned, a.Name), slices.Index(shunned, b.Name)), cmp.Compare(rank[a], rank[b]))
	})
	return relays
}

// dialFirst returns a connection to the first of the relays to answer, each having a head start on the next.
func dialFirst(ctx context.Context, id *identity.Identity, relays []*api.Node, hesitation time.Duration) (*wire.Conn, error) {
	if len(relays) == 0 {
		return nil, errors.New("the member list has no relay to try: start one")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	won, failed := make(chan *wire.Conn), make(chan error, len(relays))
	stagger := time.NewTimer(0)
	defer stagger.Stop()
	var queues atomic.Int64
	taken := &httptrace.ClientTrace{ConnectDone: func(_, _ string, err error) {
		if err == nil {
			stagger.Reset(busyStagger*time.Duration(queues.Add(1)) + hesitation)
		}
	}}
	attempt := func(relay *api.Node) {
		limited, cancel := context.WithTimeout(httptrace.WithClientTrace(ctx, taken), dialTimeout)
		defer cancel()
		conn, err := wire.Dial(limited, id, relay, wire.HostLink)
		if err != nil {
			failed <- err
			return
		}
		select {
		case won <- conn:
		case <-ctx.Done():
			conn.Close()
		}
	}

	var firstErr error
	for tried, failures := 0, 0; failures < len(relays); {
		select {
		case conn := <-won:
			return conn, nil
		case err := <-failed:
			failures, firstErr = failures+1, cmp.Or(firstErr, err)
			stagger.Reset(hesitation / staggerShare)
		case <-stagger.C:
			if tried < len(relays) {
				stagger.Reset(dialStagger + hesitation/staggerShare)
				go attempt(relays[tried])
				tried++
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, fmt.Errorf("none of %d relays answers: %w", len(relays), firstErr)
}

// refreshMemberList is for a host that can reach none of the relays that it knows of.
func refreshMemberList(ctx context.Context, id *identity.Identity) error {
	ctx, cancel := context.WithTimeout(ctx, memberListTimeout)
	defer cancel()
	controllers := client.New(id)
	defer controllers.Close()
	controllers.Patience = 0
	return controllers.RefreshMemberList(ctx)
}
