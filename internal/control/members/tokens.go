package members

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// MaxTokenLife bounds how long a token can be used.
	MaxTokenLife = 30 * 24 * time.Hour
	maxTokens    = 10_000
	// tokenWallGrace is how far wall clocks may disagree without ageing a token.
	tokenWallGrace = 24 * time.Hour
)

// CreateToken adds a token with which nodes can enrol.
func (m Editor) CreateToken(by string, t *api.Token) error {
	if t.Role < api.Role_ROLE_RELAY || t.Role > api.Role_ROLE_ADMIN {
		return rejection.Invalid.Errorf("a token's role must be host, relay, store, builder, view, deploy or admin")
	}
	if err := cmp.Or(fleet.CheckScope(t.Role, t.Services), fleet.CheckUnmerged(t.Role, t.Unmerged)); err != nil {
		return rejection.Invalid.Errorf("%v", err)
	}
	if t.MayLeave && t.Role != api.Role_ROLE_HOST {
		return rejection.Invalid.Errorf("only hosts can be allowed to leave")
	}
	if t.MaxHosts > 0 && t.Role != api.Role_ROLE_HOST {
		return rejection.Invalid.Errorf("only a token for hosts can be given a number of hosts")
	}
	if t.TtlMs <= 0 || t.TtlMs > MaxTokenLife.Milliseconds() {
		return rejection.Invalid.Errorf("a token must expire, after %v at most", MaxTokenLife)
	}
	m.data.Tokens = slices.DeleteFunc(m.data.Tokens, m.expired)
	if len(m.data.Tokens) >= maxTokens {
		return rejection.Conflict.Errorf("%d tokens are in force already: with --hosts, one token can enrol any number of hosts", maxTokens)
	}
	t = proto.CloneOf(t)
	t.Created = m.data.Now
	if t.Role == api.Role_ROLE_HOST {
		t.MaxHosts = cmp.Or(t.MaxHosts, DefaultMaxHosts)
	}
	m.data.Tokens = append(m.data.Tokens, t)
	m.audit.Record(by, "created a %s token good for %v%s%s%s", fleet.RoleName(t.Role), fleet.Millis(t.TtlMs),
		fleet.Suffix(", for ", t.Name), fleet.Suffix(", limited to ", fleet.DescribeSelector(t.Labels)),
		fleet.Suffix(", limited to the services ", strings.Join(t.Services, ", ")))
	if t.Role == api.Role_ROLE_HOST && t.MaxHosts != DefaultMaxHosts {
		m.audit.Record(by, "allowed that token %d hosts", t.MaxHosts)
	}
	if t.Unmerged {
		m.audit.Record(by, "allowed those who enrol with that token to run unmerged code")
	}
	if t.MayLeave {
		m.audit.Record(by, "allowed the hosts that enrol with that token to leave")
	}
	return nil
}

// RevokeTokens ends every token.
func (m Editor) RevokeTokens(by string) {
	m.data.Tokens = nil
	m.reissueMemberList(func(r *api.MemberList) { r.TokenRevocations++ })
	m.audit.Record(by, "revoked every token")
}

func (m *Registry) expired(t *api.Token) bool { return m.data.Now.FleetMs-t.Created.FleetMs >= t.TtlMs }

// AgeTokens makes up for time in which the fleet's clock may have stood still, as it does while all controllers are down. Only the
// wall clock can tell how long that was, and one that is fast looks the same as a long outage. So it is asked at no other time.
func (m Editor) AgeTokens() {
	for _, t := range m.data.Tokens {
		ageByWall := m.data.Now.WallUnixMs - t.Created.WallUnixMs - tokenWallGrace.Milliseconds()
		t.Created = &api.Stamp{FleetMs: min(t.Created.FleetMs, m.data.Now.FleetMs-ageByWall), WallUnixMs: t.Created.WallUnixMs}
	}
}

// Token returns the token with that hash, unless it is unknown or has expired.
func (m *Registry) Token(hash []byte) (*api.Token, error) {
	i := slices.IndexFunc(m.data.Tokens, func(t *api.Token) bool { return bytes.Equal(t.Hash, hash) })
	if i < 0 || m.expired(m.data.Tokens[i]) {
		return nil, rejection.Denied.Errorf("the token is wrong or has expired: make a new one with `fleetwave token create`")
	}
	if t := m.data.Tokens[i]; t.Role == api.Role_ROLE_HOST && t.MaxHosts == 0 {
		return nil, rejection.Denied.Errorf("%s, and it made this token: make a new one with `fleetwave token create`", fleet.TooOld)
	}
	return m.data.Tokens[i], nil
}
