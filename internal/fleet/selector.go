package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
)

// Label returns one of a node's labels. Its name, region and rack count as labels, and so does its processor unless it has a label of that name.
func Label(n *api.Node, key string) string {
	value, _ := findLabel(n, key)
	return value
}

// IsBuiltInLabel reports whether a node can have a label without listing it among its own.
func IsBuiltInLabel(key string) bool {
	_, builtIn := findLabel(nil, key)
	return builtIn
}

func findLabel(n *api.Node, key string) (value string, builtIn bool) {
	switch key {
	case "name":
		return n.GetName(), true
	case "region":
		return n.GetRegion(), true
	case "rack":
		return n.GetRack(), true
	case ProcessorLabel:
		return cmp.Or(n.GetLabels()[key], n.GetProcessor()), true
	}
	return n.GetLabels()[key], false
}

// Selects reports whether the host matches. An empty selector matches every host, and a label without any values matches none.
func Selects(s *api.Selector, host *api.Node) bool {
	for key, values := range s.GetLabels() {
		label, onlyNegates := Label(host, key), len(values.GetAnyOf()) == 0 && len(values.GetNoneOf()) > 0
		wanted := onlyNegates || slices.Contains(values.GetAnyOf(), label)
		if !wanted || slices.Contains(values.GetNoneOf(), label) {
			return false
		}
	}
	return true
}

// SelectsExactly reports whether the node matches, and has no label of its own that the selector does not name.
func SelectsExactly(s *api.Selector, n *api.Node) bool {
	for key := range n.GetLabels() {
		if s.GetLabels()[key] == nil {
			return false
		}
	}
	return Selects(s, n)
}

// ParseSelector reads terms that must all hold: "region=us-east,eu-west", "rack!=r7", or the names of hosts.
func ParseSelector(terms ...string) (*api.Selector, error) {
	s := &api.Selector{Labels: map[string]*api.Values{}}
	for _, term := range terms {
		key, list, hasKey := strings.Cut(term, "=")
		if !hasKey {
			key, list = "name", term
		}
		key, negated := strings.CutSuffix(key, "!")
		if key == "" {
			return nil, fmt.Errorf("%q must be KEY=VALUE, KEY!=VALUE or the name of a host", term)
		}
		if s.Labels[key] == nil {
			s.Labels[key] = &api.Values{}
		}
		if values := s.Labels[key]; negated {
			values.NoneOf = append(values.NoneOf, strings.Split(list, ",")...)
		} else {
			values.AnyOf = append(values.AnyOf, strings.Split(list, ",")...)
		}
	}
	return s, nil
}

// DescribeSelector writes a selector's terms, with spaces between them.
func DescribeSelector(s *api.Selector) string {
	var terms []string
	for _, key := range slices.Sorted(maps.Keys(s.GetLabels())) {
		anyOf, noneOf := s.Labels[key].GetAnyOf(), s.Labels[key].GetNoneOf()
		if len(anyOf) > 0 || len(noneOf) == 0 {
			terms = append(terms, key+"="+strings.Join(anyOf, ","))
		}
		if len(noneOf) > 0 {
			terms = append(terms, key+"!="+strings.Join(noneOf, ","))
		}
	}
	return strings.Join(terms, " ")
}

func negates(s *api.Selector) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.GetLabels())), func(v *api.Values) bool { return len(v.GetNoneOf()) > 0 })
}

// selectorsOf returns every selector in a service's file. Some may be nil.
func selectorsOf(s *api.Service) []*api.Selector {
	all := []*api.Selector{s.GetHosts(), s.GetPolicy().GetCanary().GetHosts()}
	for _, stage := range s.GetStages() {
		all = append(all, stage.GetHosts())
	}
	for _, override := range s.GetRun().GetOverrides() {
		all = append(all, override.GetHosts())
	}
	return all
}
