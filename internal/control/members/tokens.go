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

func (reg Editor) createToken(by string, t *api.Token) error {
	if t.Role < api.Role_ROLE_RELAY || t.Role > api.Role_ROLE_ADMIN {
		return rejection.Invalidf("a token's role must be host, relay, store, builder, view, deploy or admin")
	}
	if err := fleet.CheckScope(t.Role, t.Services); err != nil {
		return rejection.Invalidf("%v", err)
	}
	if t.MayLeave && t.Role != api.Role_ROLE_HOST {
		return rejection.Invalidf("only hosts can be allowed to leave")
	}
	if t.MaxHosts > 0 && t.Role != api.Role_ROLE_HOST {
		return rejection.Invalidf("only a token for hosts can be given a number of hosts")
	}
	if t.TtlMs <= 0 || t.TtlMs > MaxTokenLife.Milliseconds() {
		return rejection.Invalidf("a token must expire, after %v at most", MaxTokenLife)
	}
	reg.Data().Tokens = slices.DeleteFunc(reg.Data().Tokens, reg.expired)
	if len(reg.Data().Tokens) >= maxTokens {
		return rejection.Conflictf("%d tokens are in force already: with --hosts, one token can enrol any number of hosts", maxTokens)
	}
	t = proto.CloneOf(t)
	t.Created, t.MadeBy = reg.Now(), by
	if t.Role == api.Role_ROLE_HOST {
		t.MaxHosts = cmp.Or(t.MaxHosts, DefaultMaxHosts)
	}
	reg.Data().Tokens = append(reg.Data().Tokens, t)
	reg.Record(by, "created a %s token good for %v%s%s%s", fleet.RoleName(t.Role), fleet.Millis(t.TtlMs),
		fleet.Suffix(", for ", t.Name), fleet.Suffix(", limited to ", fleet.DescribeSelector(t.Labels)),
		fleet.Suffix(", limited to the services ", strings.Join(t.Services, ", ")))
	if t.Role == api.Role_ROLE_HOST && t.MaxHosts != DefaultMaxHosts {
		reg.Record(by, "allowed that token %d hosts", t.MaxHosts)
	}
	if t.MayLeave {
		reg.Record(by, "allowed the hosts that enrol with that token to leave")
	}
	return nil
}

// endTokensOf keeps somebody whose key is revoked from getting another with a token of their own. Those for machines may be in daily
// use, so they end only if the key may have been stolen. A token of 0.3.0 names no maker, so it may be any admin's.
func (reg Editor) endTokensOf(maker *api.Node, forMachinesToo bool) {
	reg.Data().Tokens = slices.DeleteFunc(reg.Data().Tokens, func(t *api.Token) bool {
		theirs := t.MadeBy == maker.Name || t.MadeBy == "" && maker.Role == api.Role_ROLE_ADMIN
		return theirs && t.UsedBy == nil && (forMachinesToo || fleet.IsOperator(t.Role))
	})
}

func (reg *Registry) expired(t *api.Token) bool {
	return reg.Now().FleetMs-t.Created.FleetMs >= t.TtlMs
}

// TokenExpiresBy reports whether a token that was good at the last command has expired by a fleet time.
func (reg *Registry) TokenExpiresBy(now time.Duration) bool {
	return slices.ContainsFunc(reg.Data().Tokens, func(t *api.Token) bool {
		return !reg.expired(t) && now >= fleet.Millis(t.Created.FleetMs+t.TtlMs)
	})
}

// AgeTokens makes up for time in which the fleet's clock may have stood still, as it does while all controllers are down. Unless stores
// have stayed up, only the wall clock can tell how long that was, and one that is fast looks the same as a long outage.
func (reg Editor) AgeTokens(begin *api.BeginTerm) {
	for _, t := range reg.Data().Tokens {
		if begin != nil && begin.StoodStillMs != nil {
			t.Created = &api.Stamp{FleetMs: t.Created.FleetMs - begin.GetStoodStillMs(), WallUnixMs: t.Created.WallUnixMs}
			continue
		}
		ageByWall := reg.Now().WallUnixMs - t.Created.WallUnixMs - tokenWallGrace.Milliseconds()
		t.Created = &api.Stamp{FleetMs: min(t.Created.FleetMs, reg.Now().FleetMs-ageByWall), WallUnixMs: t.Created.WallUnixMs}
	}
}

// Token returns the token with that hash, unless it is unknown or has expired.
func (reg *Registry) Token(hash []byte) (*api.Token, error) {
	i := slices.IndexFunc(reg.Data().Tokens, func(t *api.Token) bool { return bytes.Equal(t.Hash, hash) })
	if i < 0 || reg.expired(reg.Data().Tokens[i]) {
		return nil, rejection.Deniedf("the token is wrong or has expired: make a new one with `fleetwave token create`")
	}
	if t := reg.Data().Tokens[i]; t.Role == api.Role_ROLE_HOST && t.MaxHosts == 0 {
		return nil, rejection.Deniedf("%s, and one of them made this token: make a new one with `fleetwave token create`", fleet.TooOld)
	}
	return reg.Data().Tokens[i], nil
}
