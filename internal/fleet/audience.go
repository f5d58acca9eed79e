package fleet

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// GivesSecretToMore reports whether some host, enrolled yet or not, may get a secret under one run section and not under another. It compares
// selectors one by one, so it also says so if it takes several of the other's overrides to select the same hosts.
func GivesSecretToMore(run, than *api.Run, secret string) bool {
	others := grantsOf(than, secret)
	return slices.ContainsFunc(grantsOf(run, secret), func(g grant) bool { return !slices.ContainsFunc(others, g.within) })
}

// A grant gives a secret to some hosts, except to those for which a later override replaces its variable.
type grant struct {
	hosts  *api.Selector
	except []*api.Selector
}

func grantsOf(run *api.Run, secret string) (grants []grant) {
	layers := variableLayers(run)
	for i, layer := range layers {
		for variable, ref := range layer.Secrets {
			if ref.GetName() != secret {
				continue
			}
			g := grant{hosts: layer.Hosts}
			for _, later := range layers[i+1:] {
				_, plain := later.Env[variable]
				if other := later.Secrets[variable]; plain || other != nil && other.Name != secret {
					g.except = append(g.except, later.Hosts)
				}
			}
			grants = append(grants, g)
		}
	}
	return grants
}

func (g grant) within(other grant) bool {
	reaches := func(excepted *api.Selector) bool {
		return mayOverlap(g.hosts, excepted) && !slices.ContainsFunc(g.except, func(own *api.Selector) bool { return selectsNoMore(excepted, own) })
	}
	return selectsNoMore(g.hosts, other.hosts) && !slices.ContainsFunc(other.except, reaches)
}

func selectsNoMore(s, than *api.Selector) bool {
	for key, allowed := range than.GetLabels() {
		values, limited := s.GetLabels()[key]
		if !limited || slices.ContainsFunc(values.GetAnyOf(), func(value string) bool { return !slices.Contains(allowed.GetAnyOf(), value) }) {
			return false
		}
	}
	return true
}

func mayOverlap(a, b *api.Selector) bool {
	for key, allowed := range b.GetLabels() {
		values, limited := a.GetLabels()[key]
		if limited && !slices.ContainsFunc(values.GetAnyOf(), func(value string) bool { return slices.Contains(allowed.GetAnyOf(), value) }) {
			return false
		}
	}
	return true
}
