package analysis_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/analysis"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

func vector(sample, more string) string {
	return fmt.Sprintf(`{"status": "success", "data": {"resultType": "vector", "result": [{"metric": {}%s}]}%s}`, sample, more)
}

func number(value, more string) string { return vector(`, "value": [1, "`+value+`"]`, more) }

func TestOnlyAWholeFiniteNumberPasses(t *testing.T) {
	// The query is the build, and the build is the answer.
	echo := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.FormValue("query")) }))
	defer echo.Close()
	one, partial := number("1", ""), number("0", `, "warnings": ["remote_read: connection refused"]`)
	for _, c := range []struct {
		newer, older string
		want         rollout.Result
		saw          string
	}{
		{one, one, rollout.Good, "1 on the new hosts against 1"},
		{number("1", `, "warnings": ["PromQL info: metric might not be a counter"], "isPartial": false`), one, rollout.Good, ""},
		{`{"status": "success", "data": {"resultType": "scalar", "result": [1, "1"]}}`, one, rollout.Good, ""},
		{number("-9", ""), number("-9", ""), rollout.Good, "-9 on the new hosts against -9"},
		{one, number("-9", ""), rollout.Bad, "which allows 0"},
		{partial, one, rollout.Missing, "remote_read"},
		{one, partial, rollout.Missing, "remote_read"},
		{number("0", `, "isPartial": true`), one, rollout.Missing, "partial"},
		{vector(`, "histogram": [1, {"count": "9", "sum": "900", "buckets": []}]`, ""), one, rollout.Missing, "histogram_quantile"},
		{vector("", ""), one, rollout.Missing, "without a value"},
		{`{"status": "success", "data": {"resultType": "vector", "result": []}}`, one, rollout.Missing, "0 series"},
		{vector(`, "value": [1, "0"]}, {"metric": {}, "value": [1, "9"]`, ""), one, rollout.Missing, "2 series"},
		{number("NaN", ""), one, rollout.Missing, "NaN"},
		{number("-Inf", ""), one, rollout.Missing, "-Inf"},
		{number("+Inf", ""), "", rollout.Missing, "+Inf"},
		{number("+Inf", ""), one, rollout.Bad, "+Inf"},
		{one, number("+Inf", ""), rollout.Missing, "+Inf"},
		{one, number("-Inf", ""), rollout.Missing, "-Inf"},
		{one + strings.Repeat(" ", 2<<20), one, rollout.Missing, "thousands of series"},
	} {
		got := analysis.Run(t.Context(), &rollout.Analysis{
			Comparison: &api.Comparison{Prometheus: echo.URL, Query: "$build", MaxRatio: new(2.0)},
			New:        rollout.Cohort{Build: c.newer}, Old: rollout.Cohort{Build: c.older, Hosts: []string{"h1"}},
		}, nil)
		hasData := c.saw != "NaN" && c.saw != "0 series"
		if got.Result != c.want || !strings.Contains(got.Saw, c.saw) || got.Unusable != (c.want == rollout.Missing && hasData) {
			t.Errorf("%.200s against %s gave %+v", c.newer, c.older, got)
		}
	}
}

func TestVariablesMayHaveBraces(t *testing.T) {
	asked := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { asked <- r.FormValue("query") }))
	defer server.Close()
	analysis.Run(t.Context(), &rollout.Analysis{
		Comparison: &api.Comparison{Prometheus: server.URL, Query: "$build ${build} ${hosts:regex} ${window} ${1}"},
		New:        rollout.Cohort{Build: "b", Hosts: []string{"h1", "h2"}}, Window: time.Minute,
	}, nil)
	if got := <-asked; got != "b b (h1|h2) 60s ${1}" {
		t.Errorf("the query is %q", got)
	}
}

func TestSecretsGoOnlyToTheirServer(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("another site was called") }))
	defer other.Close()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch given := r.Header.Get("Authorization") + " " + r.Header.Get("X-Scope-OrgID") + " " + r.Header.Get("X-Plain"); {
		case given != "Bearer right shop text":
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprintf(w, `{"status": "error", "errorType": "bad_data", "error": %q}`, given)
		case r.FormValue("query") == "moved":
			http.Redirect(w, r, other.URL, http.StatusTemporaryRedirect)
		default:
			fmt.Fprint(w, number("1", ""))
		}
	}))
	defer server.Close()
	for _, c := range []struct{ token, query, saw string }{
		{"right\n", "up", "1 on the new hosts"}, {"wrong", "up", "Bearer *** *** text"}, {"right", "moved", "redirects"}, {"", "up", "secret token"},
	} {
		got := analysis.Run(t.Context(), &rollout.Analysis{Comparison: &api.Comparison{
			Prometheus: server.URL, Query: c.query, TokenSecret: "token",
			Headers: map[string]string{"x-plain": "text"}, HeaderSecrets: map[string]string{"X-Scope-OrgID": "tenant"},
		}}, map[string]string{"token": c.token, "tenant": "shop"})
		if !strings.Contains(got.Saw, c.saw) {
			t.Errorf("%+v gave %+v", c, got)
		}
	}
}

func TestTheLeaderSendsAComparisonsSecrets(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer the-token" || r.Header.Get("X-Scope-OrgID") != "the-tenant" {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		fmt.Fprint(w, number("0.25", ""))
	}))
	defer server.Close()
	fleet, dir := devtest.Start(t), t.TempDir()
	expect := func(want, input string, args ...string) {
		t.Helper()
		command := fleet.Command(args...)
		command.Stdin = strings.NewReader(input)
		if output, _ := command.CombinedOutput(); !strings.Contains(string(output), want) {
			t.Fatalf("want %q from %q, which said:\n%s", want, args, output)
		}
	}
	apply := func(want, address, env string) {
		t.Helper()
		write(t, dir+"/service.yaml", fmt.Sprintf(`{name: site, hosts: {}, run: {command: sleep 600, env: {%s}}, rollout: {waves: [100], bake: 1s, compare: [
			{name: errors, prometheus: %q, query: "errors{b='${build}'}", max: 1, token: {secret: token}, headers: {X-Scope-OrgID: {secret: tenant}}}]}}`,
			env, address))
		expect(want, "", "apply", dir+"/service.yaml")
	}
	apply("secret set site tenant", server.URL, "")
	expect("token", "the-token\n", "secret", "set", "site", "token")
	expect("tenant", "the-tenant", "secret", "set", "site", "tenant")
	apply("site", server.URL, "")
	write(t, dir+"/build/file", "1")
	expect("0.25 on the new hosts", "", "ship", dir+"/build", "--service", "site", "--json")

	apply("sent nowhere else", server.URL+"/other", "")
	apply("no program may have", server.URL, "TOKEN: {secret: token}")
	expect("rollout.compare", "", "secret", "delete", "site", "token")
}

func TestARecordedFigureTakesThePlaceOfAQueryAboutThePast(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("time") != "" || r.FormValue("query") != "new" {
			t.Errorf("it asked %v", r.Form)
		}
		fmt.Fprint(w, number("0.5", ""))
	}))
	defer server.Close()
	for _, c := range []struct {
		recorded  *float64
		tolerance float64
		want      rollout.Result
	}{{new(0.3), 0, rollout.Good}, {new(0.2), 0, rollout.Bad}, {nil, 0.1, rollout.Missing}, {nil, 0.5, rollout.Good}} {
		got := analysis.Run(t.Context(), &rollout.Analysis{
			Comparison: &api.Comparison{Prometheus: server.URL, Query: "$build", MaxRatio: new(2.0), Tolerance: c.tolerance, PassIfMissing: true},
			New:        rollout.Cohort{Build: "new"},
			Old:        rollout.Cohort{Build: "old", Hosts: []string{"h1"}, AsOfUnixMs: 1, Figure: &api.Figure{Value: c.recorded}},
		}, nil)
		if got.Result != c.want || got.OnlyOldIsMissing != (c.want == rollout.Missing) {
			t.Errorf("%+v gave %+v", c, got)
		}
	}
}

func TestAScrapeBetweenTwoQuestionsDoesNotFreshenAnOldFigure(t *testing.T) {
	var scraped atomic.Bool // It follows the first question.
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch isFresh, asksAge := scraped.Swap(true), strings.HasPrefix(r.FormValue("query"), "topk"); {
		case asksAge && !isFresh:
			fmt.Fprint(w, strings.Replace(number("100", ""), "{}", `{"host": "h1"}`, 1))
		case !asksAge && isFresh:
			fmt.Fprint(w, number("9", ""))
		default:
			fmt.Fprint(w, number("0", ""))
		}
	}))
	defer server.Close()
	got := analysis.Run(t.Context(), &rollout.Analysis{
		Comparison: &api.Comparison{Prometheus: server.URL, Query: `max(errors{host=~"$hosts"})`, Max: new(1.0)},
		New:        rollout.Cohort{Hosts: []string{"h1"}}, Window: time.Minute, SinceSwitch: time.Minute,
	}, nil)
	if got.Result == rollout.Good {
		t.Errorf("got %+v", got)
	}
}
