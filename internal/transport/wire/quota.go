package wire

import (
	"context"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fleetwave/fleetwave/api"
)

// A quota bounds what one caller can make a server hold in memory.
type quota struct {
	// connections and calls are how many one name may have open at once, since whoever signs in can get any number of keys. All
	// anonymous callers share one allowance of connections.
	connections, calls int
	// spareCalls are further calls, which only a key that has not taken all the others can have. The shared dashboard gives a
	// person's orders a key apart from the reads that it makes for everybody.
	spareCalls int
	// reads is how many of a name's reads are answered at once. The others wait, so answers that nobody takes cannot fill the
	// memory, and hold up no order. Zero means no limit.
	reads int
	// sureConnections is how many of a name's connections are outside the pool while they are light. A whole fleet of hosts can call
	// at once, and must not put each other out.
	sureConnections int
	// callsPerConnection is the number of concurrent HTTP/2 streams.
	callsPerConnection int
	// requestBytes bounds the body of a request as it is sent. Zero leaves that to the handler.
	requestBytes int64
	headerBytes  int
	// receiveBufferBytes is HTTP/2's flow-control window: what a connection may send ahead of the handlers.
	receiveBufferBytes int
	// errorLevel is the level at which a broken connection is logged. Strangers must not be able to fill the log.
	errorLevel slog.Level
}

const smallRequestBytes = 32 << 10

var (
	// An anonymous caller has no valid certificate, and can only enrol, sign in or renew. Each connection can cost 170 KB.
	anonymousQuota = &quota{connections: 384, callsPerConnection: 1,
		requestBytes: 31 << 10, headerBytes: 2 << 10, receiveBufferBytes: 64 << 10, errorLevel: slog.LevelDebug}
	// A browser needs a stream for each tab, and sends the cookies of its company's whole domain. Public has the other bounds.
	publicQuota = &quota{callsPerConnection: 100, headerBytes: 16 << 10, receiveBufferBytes: 64 << 10, errorLevel: slog.LevelDebug}
	// Hosts, relays and stores keep a few streams open, and seldom make a call.
	nodeQuota = &quota{connections: 64, calls: 64, reads: 4, sureConnections: 2, callsPerConnection: 16,
		requestBytes: smallRequestBytes, headerBytes: 8 << 10, receiveBufferBytes: 64 << 10, errorLevel: slog.LevelWarn}
	// One viewer's or deployer's key may stand behind a shared dashboard, or behind every job of a CI system.
	operatorQuota = &quota{connections: 1024, calls: 2048, spareCalls: 256, reads: 16, callsPerConnection: 250,
		requestBytes: smallRequestBytes, headerBytes: 8 << 10, receiveBufferBytes: 64 << 10, errorLevel: slog.LevelWarn}
	// Controllers, builders and admins are trusted. A controller also passes on the calls of everybody else.
	trustedQuota = &quota{connections: 1 << 16, calls: 1 << 20, callsPerConnection: 250,
		headerBytes: maxHeaderBytes, receiveBufferBytes: 1 << 20, errorLevel: slog.LevelWarn}

	quotas = []*quota{anonymousQuota, nodeQuota, operatorQuota, trustedQuota}
)

// quotaOf returns a peer's quota. The peer is nil for an anonymous caller.
func quotaOf(peer *api.Node) *quota {
	switch peer.GetRole() {
	case api.Role_ROLE_CONTROLLER, api.Role_ROLE_BUILDER, api.Role_ROLE_ADMIN:
		return trustedQuota
	case api.Role_ROLE_VIEW, api.Role_ROLE_DEPLOY:
		return operatorQuota
	case api.Role_ROLE_HOST, api.Role_ROLE_RELAY, api.Role_ROLE_STORE:
		return nodeQuota
	}
	return anonymousQuota
}

// usage is what each member of the fleet has open at one server.
type usage struct {
	mu       sync.Mutex
	accounts map[accountKey]*account
	pools    map[*quota]*pool
	// complaints keeps the members that are over their quota from filling the log.
	complaints rate.Sometimes
}

// An accountKey has the quota too, because a person can hold sessions with different roles.
type accountKey struct {
	name  string
	quota *quota
}

// An account is what one name has open.
type account struct {
	connections []*socket // oldest first
	calls       int
	callsByKey  map[string]int
	// reading has an element for each read that is being answered.
	reading chan struct{}
	// unsentBytes is what the calls that follow a rollout are waiting to send.
	unsentBytes int
}

func newUsage() *usage {
	return &usage{
		accounts: map[accountKey]*account{}, pools: map[*quota]*pool{nodeQuota: newPool(), operatorQuota: newPool()},
		complaints: rate.Sometimes{Interval: time.Second},
	}
}

// change calls do with a member's account, under the lock. An account exists only while it has something open.
func (u *usage) change(member *api.Node, do func(*account)) {
	key := accountKey{member.Name, quotaOf(member)}
	u.mu.Lock()
	defer u.mu.Unlock()
	a := u.accounts[key]
	if a == nil {
		a = &account{callsByKey: map[string]int{}, reading: make(chan struct{}, key.quota.reads)}
		u.accounts[key] = a
	}
	if do(a); len(a.connections) == 0 && a.calls == 0 {
		delete(u.accounts, key)
	}
}

// addConnection counts a socket until it is closed. A member that is over its quota loses its oldest connection, so
// that dead connections left by a crash never keep it out.
func (u *usage) addConnection(sock *socket, isHTTP bool) {
	var surplus []*socket
	q, freeBytes := quotaOf(sock.peer), 0
	u.change(sock.peer, func(a *account) {
		a.connections = append(a.connections, sock)
		surplus = slices.Clone(a.connections[:max(0, len(a.connections)-q.connections)])
		if len(a.connections) <= q.sureConnections {
			freeBytes = lightBytes
		}
	})
	sock.onClose(func() {
		u.change(sock.peer, func(a *account) {
			a.connections = slices.DeleteFunc(a.connections, func(s *socket) bool { return s == sock })
		})
	})
	for _, oldest := range surplus {
		oldest.Close()
	}
	if pool := u.pools[q]; pool != nil && isHTTP {
		sock.share = pool.join(sock.peer.Name, freeBytes, func() { sock.Close() })
		sock.onClose(sock.share.leave)
	}
}

// beginCall counts a call until end is called. It fails if the member is at its quota, and a read first waits for its turn.
func (u *usage) beginCall(ctx context.Context, member *api.Node, procedure string) (end func(), err error) {
	q, key := quotaOf(member), string(member.PublicKey)
	var reading chan struct{}
	u.change(member, func(a *account) {
		if a.callsByKey[key] < q.calls && a.calls < q.calls+q.spareCalls {
			a.calls, a.callsByKey[key], reading = a.calls+1, a.callsByKey[key]+1, a.reading
		}
	})
	if reading == nil {
		u.complaints.Do(func() { slog.Warn("a caller is over its quota of calls", "name", member.Name) })
		return nil, fmt.Errorf("%s already has %d calls open here", member.Name, q.calls)
	}
	uncount := func() {
		u.change(member, func(a *account) {
			if a.calls, a.callsByKey[key] = a.calls-1, a.callsByKey[key]-1; a.callsByKey[key] == 0 {
				delete(a.callsByKey, key)
			}
		})
	}
	if q.reads == 0 || !isRead(procedure) {
		return uncount, nil
	}
	select {
	case reading <- struct{}{}:
		return func() { <-reading; uncount() }, nil
	case <-ctx.Done():
		uncount()
		return nil, ctx.Err()
	}
}

// isRead reports whether a call is one of those that are answered at once, and whose answer can be large.
func isRead(procedure string) bool {
	if isFollowing(procedure) {
		return false
	}
	method := path.Base(procedure)
	return strings.HasPrefix(method, "Get") || strings.HasPrefix(method, "List") || method == "Describe"
}
