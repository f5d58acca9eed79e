package wire

import (
	"log/slog"
	"slices"
	"sync"

	"github.com/fleetwave/fleetwave/api"
)

// A quota bounds what one caller can make a server hold in memory.
type quota struct {
	// connections and calls are how many one key may have open at once. All anonymous callers share one allowance of
	// connections.
	connections, calls int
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
	nodeQuota = &quota{connections: 64, calls: 64, callsPerConnection: 16,
		requestBytes: smallRequestBytes, headerBytes: 8 << 10, receiveBufferBytes: 64 << 10, errorLevel: slog.LevelWarn}
	// One viewer's or deployer's key may stand behind a shared dashboard, or behind every job of a CI system.
	operatorQuota = &quota{connections: 1024, calls: 2048, callsPerConnection: 250,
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

// usage is what each member of the fleet has open at one server, by public key.
type usage struct {
	mu          sync.Mutex
	connections map[string][]*socket // oldest first
	calls       map[string]int
}

func newUsage() *usage { return &usage{connections: map[string][]*socket{}, calls: map[string]int{}} }

// addConnection counts a socket until it is closed. A member that is over its quota loses its oldest connection, so
// that dead connections left by a crash never keep it out.
func (u *usage) addConnection(sock *socket) {
	key := string(sock.peer.PublicKey)
	u.mu.Lock()
	open := append(u.connections[key], sock)
	u.connections[key] = open
	surplus := slices.Clone(open[:max(0, len(open)-quotaOf(sock.peer).connections)])
	u.mu.Unlock()

	sock.onClose(func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.connections[key] = slices.DeleteFunc(u.connections[key], func(s *socket) bool { return s == sock })
		if len(u.connections[key]) == 0 {
			delete(u.connections, key)
		}
	})
	for _, oldest := range surplus {
		oldest.Close()
	}
}

// beginCall counts a call until end is called. It returns false if the member is at its quota.
func (u *usage) beginCall(member *api.Node) (end func(), ok bool) {
	key := string(member.PublicKey)
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.calls[key] >= quotaOf(member).calls {
		return nil, false
	}
	u.calls[key]++
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.calls[key]--; u.calls[key] == 0 {
			delete(u.calls, key)
		}
	}, true
}
