package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/textproto"
	"regexp"
	"slices"

	"golang.org/x/net/http/httpguts"

	"github.com/fleetwave/fleetwave/api"
)

// queryVariable matches $build, ${build} and Grafana's ${build:regex}, and the same for the others.
var queryVariable = regexp.MustCompile(`\$(?:(build|hosts|window)|\{(build|hosts|window)(?::\w+)?\})`)

// FillInQuery replaces the variables in a comparison's query.
func FillInQuery(query string, values map[string]string) string {
	return queryVariable.ReplaceAllStringFunc(query, func(variable string) string {
		names := queryVariable.FindStringSubmatch(variable)
		return values[cmp.Or(names[1], names[2])]
	})
}

// tellsBuildsApart reports whether a query is not the same for the new hosts as for the old.
func tellsBuildsApart(query string) bool {
	return hasVariable(query, "build") || hasVariable(query, "hosts")
}

func hasVariable(query, name string) bool {
	return FillInQuery(query, nil) != FillInQuery(query, map[string]string{name: name})
}

// checkQueryHeaders checks what a comparison sends besides its query. Entry is how messages name the comparison.
func checkQueryHeaders(entry string, c *api.Comparison) error {
	var problems []error
	complain := func(format string, args ...any) { problems = append(problems, fmt.Errorf(entry+format, args...)) }
	names := slices.Concat(slices.Sorted(maps.Keys(c.Headers)), slices.Sorted(maps.Keys(c.HeaderSecrets)))
	switch {
	case len(c.Command) > 0 && (len(names) > 0 || c.TokenSecret != ""):
		complain(".command sends no query: leave out token and headers")
	case len(ComparisonSecrets(c)) > 0 && isWebURL(c.Prometheus) && !keepsTokenPrivate(c.Prometheus):
		complain(".prometheus must be an https address, since a secret is sent to it")
	case c.TokenSecret != "" && HasLogin(c.Prometheus):
		complain(".token and the login in the address would both be sent as Authorization: keep one")
	}
	seen := map[string]bool{"Authorization": c.TokenSecret != "" || HasLogin(c.Prometheus)}
	for _, name := range names {
		canonical := textproto.CanonicalMIMEHeaderKey(name)
		switch value, plain := c.Headers[name]; {
		case !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value):
			complain(".headers has %q, and must have names of headers with one line of text each", name)
		case seen[canonical] || slices.Contains(framingHeaders, canonical) || canonical == "Content-Type" || canonical == "Host":
			complain(".headers.%s is set already: leave it out", name)
		case plain && canonical == "Authorization":
			complain(".headers.%s must be {secret: NAME}, since viewers can read the file", name)
		}
		seen[canonical] = true
	}
	for _, secret := range ComparisonSecrets(c) {
		problems = append(problems, CheckName(entry+"'s secret", secret.Name))
	}
	return errors.Join(problems...)
}
