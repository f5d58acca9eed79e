package fleet

import (
	"errors"
	"fmt"
	"hash/crc32"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// loginInURL matches the user and the password in an HTTP or FTP address. The user is often a token, and a password may have
// a slash that nobody escaped.
var loginInURL = regexp.MustCompile(`(?is)^(\s*(?:http|ftp)s?://)(?:[^/]*[:@].*|[^/]*)@`)

func hideLogin(address string) string { return loginInURL.ReplaceAllString(address, "$1***@") }

// HasLogin reports whether an address has a user or a password.
func HasLogin(address string) bool { return hideLogin(address) != address }

// SameBranch reports whether two sources follow one branch, whatever their logins and however their addresses end, and even
// if one goes over SSH.
func SameBranch(a, b *api.Source) bool {
	repository := func(src *api.Source) string {
		address := strings.TrimRight(loginInURL.ReplaceAllString(src.GetRepository(), "$1"), "/")
		if strings.Contains(address, ":") { // On a disk, x and x.git can be two repositories.
			return strings.TrimSuffix(address, ".git")
		}
		return address
	}
	x, y := repository(a), repository(b)
	if overSSH.MatchString(x) || overSSH.MatchString(y) {
		x, y = beforePath.ReplaceAllString(x, "$1:"), beforePath.ReplaceAllString(y, "$1:")
	}
	return x == y && a.GetBranch() == b.GetBranch()
}

var (
	// overSSH matches ssh://host/path and host:path.
	overSSH = regexp.MustCompile(`^(ssh://|[^/:]+:/?[^/])`)
	// beforePath matches an address up to its path, and captures the host.
	beforePath = regexp.MustCompile(`^(?:\w+://)?(?:[^/@]+@)?([^/:]+)(?::\d+/|:/?|/)`)
)

// HostOfWebhook hides all of a webhook's address but its host. Most receivers take the path or the query as their password.
// A short checksum takes their place, so that a change shows. An address that has been hidden already stays as it is.
func HostOfWebhook(address string) string {
	address = hideLogin(address)
	if hiddenWebhook.MatchString(address) {
		return address
	}
	host := "***"
	if u, err := url.Parse(address); err == nil && u.Host != "" {
		host = u.Host
	}
	return fmt.Sprintf("%s (%04x)", host, uint16(crc32.ChecksumIEEE([]byte(address))))
}

var hiddenWebhook = regexp.MustCompile(`^[^/ ]+ \([0-9a-f]{4}\)$`)

// SpecWithoutLogins returns a copy of a service's file in which the login of every address is hidden, and the path of every webhook.
func SpecWithoutLogins(spec *api.Service) *api.Service {
	spec = proto.CloneOf(spec)
	if spec.GetSource() != nil {
		spec.Source.Repository = hideLogin(spec.Source.Repository)
	}
	for i, address := range spec.GetNotify() {
		spec.Notify[i] = HostOfWebhook(address)
	}
	if spec.GetPolicy() != nil {
		spec.Policy = PolicyWithoutLogins(spec.Policy)
	}
	return spec
}

// RestoreLogins puts the logins of a stored file, which may be nil, where another file has the very same addresses with their logins hidden.
// It refuses a hidden login in any other address: the stored one must not be sent to another site, and the placeholder is no login.
func RestoreLogins(spec, stored *api.Service) error {
	restore := func(key string, address *string, known ...string) error {
		if !HasLogin(strings.Replace(*address, "//***@", "//user@", 1)) || hideLogin(*address) != *address {
			return nil
		}
		known = slices.DeleteFunc(known, func(other string) bool { return !HasLogin(other) || hideLogin(other) != *address })
		if known = slices.Compact(slices.Sorted(slices.Values(known))); len(known) != 1 {
			return fmt.Errorf("%s has *** in place of a login, as `fleetwave config` prints it for those who are no admin: put the real one there", key)
		}
		*address = known[0]
		return nil
	}
	var errs []error
	if spec.Source != nil {
		errs = append(errs, restore("source.repository", &spec.Source.Repository, stored.GetSource().GetRepository()))
	}
	for _, c := range spec.GetPolicy().GetComparisons() {
		var known []string
		for _, other := range stored.GetPolicy().GetComparisons() {
			known = append(known, other.Prometheus)
		}
		errs = append(errs, restore("rollout.compare", &c.Prometheus, known...))
	}
	return errors.Join(errs...)
}

// PolicyWithoutLogins hides the logins of a policy's comparisons, in a copy. If there are none, it returns the policy itself.
func PolicyWithoutLogins(policy *api.Policy) *api.Policy {
	hasLogin := func(c *api.Comparison) bool { return HasLogin(c.Prometheus) }
	if !slices.ContainsFunc(policy.GetComparisons(), hasLogin) {
		return policy
	}
	policy = proto.CloneOf(policy)
	for _, c := range policy.Comparisons {
		c.Prometheus = hideLogin(c.Prometheus)
	}
	return policy
}

// WithoutURL returns why an HTTP request has failed. Go's own error quotes the address, with its user and its path.
func WithoutURL(err error) error {
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return failed.Err
	}
	return err
}
