package web

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// answerLife is how long after its arrival the answer to a read is given to others who ask the same.
const answerLife = time.Second

// A session is one person's identity. Their orders, and their reads of logs, are made with it.
type session struct {
	id     *identity.Identity
	client *client.Client
	// reads is the client that the session lends to its audience. On a shared dashboard it has a key of its own, because
	// the fleet limits the calls of each key, and other people's reads must not use up the share of this person's orders.
	reads    *client.Client
	readerID *identity.Identity
	audience *audience
	// alive ends when the certificate expires, or when end is called.
	alive context.Context
	end   context.CancelFunc
}

func newSession(id, reader *identity.Identity) *session {
	s := &session{id: id, client: client.New(id), reads: client.New(reader), readerID: reader}
	s.alive, s.end = context.WithDeadline(context.Background(), id.Expires())
	return s
}

// keepRenewed ends the session once its identity provider no longer vouches for it, or gives it other rights than its audience has.
func (s *session) keepRenewed() {
	until, expires := identity.VouchedUntil(s.id.Node())
	if !expires {
		return
	}
	defer s.end()
	rights := audienceKey(s.id.Node())
	overdue := time.AfterFunc(until.Sub(clock.Wall()), s.end) // Shared answers must not outlast that, even if the provider is down.
	defer overdue.Stop()
	_ = client.KeepSessionRenewed(s.alive, s.id, s.readerID, func() {
		if s.hangUp(); audienceKey(s.id.Node()) != rights {
			s.end()
			return
		}
		until, _ := identity.VouchedUntil(s.id.Node())
		overdue.Reset(until.Sub(clock.Wall()))
		s.audience.admit(s)
	})
}

// goodUntil is when the fleet will stop taking the session's reads, unless it is renewed.
func (s *session) goodUntil() time.Time {
	if until, expires := identity.VouchedUntil(s.readerID.Node()); expires && until.Before(s.id.Expires()) {
		return until
	}
	return s.id.Expires()
}

func (s *session) hangUp() {
	s.client.Close()
	s.reads.Close()
}

type sessionKey struct{}

func sessionOf(ctx context.Context) *session { return ctx.Value(sessionKey{}).(*session) }

// serving passes requests on as this session's. They are cancelled when it ends.
func (s *session) serving(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(context.WithValue(r.Context(), sessionKey{}, s))
		defer cancel()
		defer context.AfterFunc(s.alive, cancel)()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// audienceKey is the same for two people only if the fleet would give them the same answer to every read. They must be
// able to view the same services, both be admins or neither, and whatever an admin does to end one's session must end the
// other's too.
func audienceKey(n *api.Node) string {
	services := []string{"*"}
	if fleet.RoleFor(n, "") < api.Role_ROLE_VIEW {
		services = slices.Sorted(maps.Keys(n.GetScope().GetServices()))
	}
	return fmt.Sprintf("%d %d %t %q", n.Generation, n.GetSession().GetSignOuts(), n.Role == api.Role_ROLE_ADMIN, services)
}

// An audience is the sessions that have one audienceKey. They share reads and status streams, so the load on the fleet
// depends on what is being looked at, and not on how many people are looking.
type audience struct {
	mu sync.Mutex
	// longest is the session whose certificate is good for longest. Shared calls are made with it.
	longest *session
	answers map[string]func() answer // the reads that are under way or fresh, by path and request
	feeds   map[string]*feed         // by service, and "" for all services
}

func newAudience(first *session) *audience {
	return &audience{longest: first, answers: map[string]func() answer{}, feeds: map[string]*feed{}}
}

func (a *audience) admit(s *session) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if s.goodUntil().After(a.longest.goodUntil()) {
		a.longest.reads.Close()
		a.longest = s
	}
}

func (a *audience) reader() *session {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.longest
}

// share returns the answer to a read. It calls ask only if the same read is neither under way nor fresh.
func (a *audience) share(key string, ask func(*session) answer) answer {
	a.mu.Lock()
	answers := a.answers
	if answers[key] == nil {
		answers[key] = sync.OnceValue(func() answer {
			result := ask(a.reader())
			time.AfterFunc(answerLife, func() {
				a.mu.Lock()
				defer a.mu.Unlock()
				delete(answers, key)
			})
			return result
		})
	}
	get := answers[key]
	a.mu.Unlock()
	return get()
}

// forgetAnswers makes the next reads go to the fleet, so that whoever has given an order sees its effect.
func (a *audience) forgetAnswers() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.answers = map[string]func() answer{}
}
