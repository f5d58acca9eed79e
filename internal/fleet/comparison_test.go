package fleet

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAQueryMustNameTheBuildOrItsHosts(t *testing.T) {
	for query, want := range map[string]bool{`a{b="$build"}`: true, `a{b="${build}"}`: true, `a{h=~"${hosts}"}`: true, `a[$window]`: false} {
		if tellsBuildsApart(query) != want {
			t.Errorf("%s is accepted: %t", query, !want)
		}
	}
}

func TestAQuerysHeadersGiveNoSecretAway(t *testing.T) {
	const secure = "https://prometheus.example"
	for want, c := range map[string]*api.Comparison{
		"https":          {Prometheus: "http://prometheus.example", TokenSecret: "a"},
		"keep one":       {Prometheus: "https://ann:password@prometheus.example", TokenSecret: "a"},
		"sends no query": {Command: []string{"true"}, TokenSecret: "a"},
		"viewers":        {Prometheus: secure, Headers: map[string]string{"authorization": "Bearer a"}},
		"set already":    {Prometheus: secure, TokenSecret: "a", HeaderSecrets: map[string]string{"Authorization": "b"}},
		"one line":       {Prometheus: secure, Headers: map[string]string{"X-A": "a\nb"}},
	} {
		if err := checkQueryHeaders("compare", c); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v gave %v, want %q", c, err, want)
		}
	}
	twoSites := &api.Service{Policy: &api.Policy{Comparisons: []*api.Comparison{
		{Prometheus: secure, TokenSecret: "a"}, {Prometheus: "https://other.example", TokenSecret: "a"},
	}}}
	if checkSiteSecrets(twoSites, []*api.Secret{{Name: "a"}}) == nil {
		t.Error("one file sends a secret to two sites")
	}
}
