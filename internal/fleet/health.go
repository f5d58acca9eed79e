package fleet

import (
	"errors"
	"fmt"
	"maps"
	"net/textproto"
	"net/url"
	"slices"

	"golang.org/x/net/http/httpguts"

	"github.com/fleetwave/fleetwave/api"
)

// framingHeaders say where a request ends, and so are the check's own to set.
var framingHeaders = []string{"Connection", "Content-Length", "Trailer", "Transfer-Encoding", "Upgrade"}

// checkHealthRequest returns what would keep a host from sending the request of run.health.http.
func checkHealthRequest(health *api.Health) error {
	var problems []error
	complain := func(format string, args ...any) { problems = append(problems, fmt.Errorf(format, args...)) }
	if path := health.GetHttpPath(); path == "" && len(health.GetHeaders()) > 0 {
		complain("run.health.headers has no use without run.health.http")
	} else if _, err := url.Parse("http://program/" + path); err != nil {
		complain("run.health.http %q is not a path: %v", path, errors.Unwrap(err))
	}
	seen := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(health.GetHeaders())) {
		canonical, value := textproto.CanonicalMIMEHeaderKey(name), health.Headers[name]
		switch {
		case !httpguts.ValidHeaderFieldName(name):
			complain("run.health.headers has %q, which is not the name of a header", name)
		case slices.Contains(framingHeaders, canonical):
			complain("run.health.headers.%s is set by the check itself: leave it out", name)
		case seen[canonical]:
			complain("run.health.headers has %s twice", canonical)
		case !httpguts.ValidHeaderFieldValue(value):
			complain("run.health.headers.%s must be one line of text", name)
		case canonical == "Host" && !isHost(value):
			complain("run.health.headers.%s is %q, and must be a name such as shop.example.com, perhaps with a port", name, value)
		}
		seen[canonical] = true
	}
	return errors.Join(problems...)
}

func isHost(text string) bool {
	site, err := url.Parse("http://" + text)
	return err == nil && text != "" && site.Host == text
}
