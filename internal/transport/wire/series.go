package wire

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A caller states its series of releases in the handshake, as a protocol that no server ever chooses. Once an upgrade has been finished,
// the member list names the least series, and every server refuses callers of earlier ones.

const seriesPrefix = "fleetwave-series/"

// OtherClientHeader is for a client of the API that is written with connect-go, and so looks like Fleetwave's own. Any value says that it is not.
const OtherClientHeader = "Fleetwave-Other-Client"

// refusalMemory is how long a node is named after it was last refused. One that is running tries far more often.
const refusalMemory = time.Minute

func withSeries(protocols []string) []string {
	return append(slices.Clone(protocols), seriesPrefix+fleet.ReleaseSeries)
}

// seriesIn returns the series among a caller's protocols, or "" if it has stated none.
func seriesIn(protocols []string) string {
	for _, protocol := range protocols {
		if series, ok := strings.CutPrefix(protocol, seriesPrefix); ok {
			return series
		}
	}
	return ""
}

// checkSeries returns an error if a caller is too old for the fleet. The peer is nil if it has no certificate.
func (s *Server) checkSeries(peer *api.Node, series string) error {
	least := s.id.MemberList().GetLeastSeries()
	if !fleet.IsNewer(least, series) {
		return nil
	}
	if peer != nil && !fleet.IsOperator(peer.Role) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.refusedAt[peer.Name] = time.Now()
	}
	return fmt.Errorf("this fleet has finished its upgrade to Fleetwave %s, and refuses earlier versions: install that one here", least)
}

// checkClient is checkSeries for a request. Other people's clients of the API, such as curl, have no series and are always served.
func (s *Server) checkClient(r *http.Request, sock *socket) error {
	if sock.series == "" && (!strings.HasPrefix(r.UserAgent(), "connect-go/") || r.Header.Get(OtherClientHeader) != "") {
		return nil
	}
	return s.checkSeries(sock.peer, sock.series)
}

// closeOnceTooOld ends a stream that an older node opened before the upgrade was finished.
func (s *Server) closeOnceTooOld(sock *socket) {
	open, closed := context.WithCancel(context.Background())
	sock.onClose(closed)
	for {
		changed := s.id.MemberListChanged()
		if s.checkSeries(sock.peer, sock.series) != nil {
			sock.Close()
		}
		if !wait.For(open, changed) {
			return
		}
	}
}

// RefusedAsTooOld names the nodes that this server has lately refused for their version.
func (s *Server) RefusedAsTooOld() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.refusedAt, func(_ string, at time.Time) bool { return time.Since(at) > refusalMemory })
	return slices.Sorted(maps.Keys(s.refusedAt))
}

// OlderServers names the controllers, relays, stores and builders that are connected with an earlier series than this program's.
func (s *Server) OlderServers() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Compact(slices.Sorted(maps.Values(s.older)))
}

// RelaysBefore names the relays that are connected with an earlier series than one, which must be no later than this program's.
func (s *Server) RelaysBefore(series string) (names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for sock, name := range s.older {
		if sock.peer.Role == api.Role_ROLE_RELAY && fleet.IsNewer(series, sock.series) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// noteSeries keeps track of a caller that is older than this program, for as long as its socket is open.
func (s *Server) noteSeries(sock *socket, isStream bool) {
	if !fleet.IsNewer(fleet.ReleaseSeries, sock.series) {
		return
	}
	if isStream {
		go s.closeOnceTooOld(sock)
	}
	if sock.peer.Role == api.Role_ROLE_HOST || fleet.IsOperator(sock.peer.Role) {
		return
	}
	s.mu.Lock()
	s.older[sock] = sock.peer.Name
	s.mu.Unlock()
	sock.onClose(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.older, sock)
	})
}
