package state

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// MaxTokenLife bounds how long a token can be used.
	MaxTokenLife = 30 * 24 * time.Hour
	maxTokens    = 10_000
	// tokenWallGrace is how far wall clocks may disagree without ageing a token.
	tokenWallGrace = 24 * time.Hour
)

func (s *State) createToken(by string, t *api.Token) error {
	if t.Role < api.Role_ROLE_RELAY || t.Role > api.Role_ROLE_ADMIN {
		return reject(Invalid, "a token's role must be host, relay, store, builder, view, deploy or admin")
	}
	if err := fleet.CheckScope(t.Role, t.Services); err != nil {
		return reject(Invalid, "%v", err)
	}
	if t.MayLeave && t.Role != api.Role_ROLE_HOST {
		return reject(Invalid, "only hosts can be allowed to leave")
	}
	if t.MaxHosts > 0 && t.Role != api.Role_ROLE_HOST {
		return reject(Invalid, "only a token for hosts can be given a number of hosts")
	}
	if t.TtlMs <= 0 || t.TtlMs > MaxTokenLife.Milliseconds() {
		return reject(Invalid, "a token must expire, after %v at most", MaxTokenLife)
	}
	s.data.Tokens = slices.DeleteFunc(s.data.Tokens, s.expired)
	if len(s.data.Tokens) >= maxTokens {
		return reject(Conflict, "%d tokens are in force already: with --hosts, one token can enrol any number of hosts", maxTokens)
	}
	t = proto.CloneOf(t)
	t.Created, t.MadeBy = s.data.Now, by
	if t.Role == api.Role_ROLE_HOST {
		t.MaxHosts = cmp.Or(t.MaxHosts, DefaultMaxHosts)
	}
	s.data.Tokens = append(s.data.Tokens, t)
	s.record(by, "created a %s token good for %v%s%s%s", fleet.RoleName(t.Role), fleet.Millis(t.TtlMs),
		suffix(", for ", t.Name), suffix(", limited to ", fleet.DescribeSelector(t.Labels)),
		suffix(", limited to the services ", strings.Join(t.Services, ", ")))
	if t.Role == api.Role_ROLE_HOST && t.MaxHosts != DefaultMaxHosts {
		s.record(by, "allowed that token %d hosts", t.MaxHosts)
	}
	if t.MayLeave {
		s.record(by, "allowed the hosts that enrol with that token to leave")
	}
	return nil
}

// endTokensOf keeps somebody whose key is revoked from getting another with a token of their own. Those for machines may be in daily
// use, so they end only if the key may have been stolen. A token of 0.3.0 names no maker, so it may be any admin's.
func (s *State) endTokensOf(maker *api.Node, forMachinesToo bool) {
	s.data.Tokens = slices.DeleteFunc(s.data.Tokens, func(t *api.Token) bool {
		theirs := t.MadeBy == maker.Name || t.MadeBy == "" && maker.Role == api.Role_ROLE_ADMIN
		return theirs && t.UsedBy == nil && (forMachinesToo || fleet.IsOperator(t.Role))
	})
}

func (s *State) expired(t *api.Token) bool { return s.data.Now.FleetMs-t.Created.FleetMs >= t.TtlMs }

// TokenExpiresBy reports whether a token that was good at the last command has expired by a fleet time.
func (s *State) TokenExpiresBy(now time.Duration) bool {
	return slices.ContainsFunc(s.data.Tokens, func(t *api.Token) bool {
		return !s.expired(t) && now >= fleet.Millis(t.Created.FleetMs+t.TtlMs)
	})
}

// ageTokens makes up for time in which the fleet's clock may have stood still, as it does while all controllers are down. Unless stores
// have stayed up, only the wall clock can tell how long that was, and one that is fast looks the same as a long outage.
func (s *State) ageTokens(begin *api.BeginTerm) {
	for _, t := range s.data.Tokens {
		if begin != nil && begin.StoodStillMs != nil {
			t.Created = &api.Stamp{FleetMs: t.Created.FleetMs - begin.GetStoodStillMs(), WallUnixMs: t.Created.WallUnixMs}
			continue
		}
		ageByWall := s.data.Now.WallUnixMs - t.Created.WallUnixMs - tokenWallGrace.Milliseconds()
		t.Created = &api.Stamp{FleetMs: min(t.Created.FleetMs, s.data.Now.FleetMs-ageByWall), WallUnixMs: t.Created.WallUnixMs}
	}
}

// Token returns the token with that hash, unless it is unknown or has expired.
func (s *State) Token(hash []byte) (*api.Token, error) {
	i := slices.IndexFunc(s.data.Tokens, func(t *api.Token) bool { return bytes.Equal(t.Hash, hash) })
	if i < 0 || s.expired(s.data.Tokens[i]) {
		return nil, reject(Denied, "the token is wrong or has expired: make a new one with `fleetwave token create`")
	}
	if t := s.data.Tokens[i]; t.Role == api.Role_ROLE_HOST && t.MaxHosts == 0 {
		return nil, reject(Denied, "%s, and one of them made this token: make a new one with `fleetwave token create`", fleet.TooOld)
	}
	return s.data.Tokens[i], nil
}
