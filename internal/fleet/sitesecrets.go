package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
)

// A SiteSecret is a secret that the leader sends to a forge or to Prometheus. It goes to no program, and to no site but the first that it
// was used for. Otherwise whoever may change the service file could read it, by naming a server of their own.
type SiteSecret struct{ Name, Site string }

// SiteSecrets returns those that a service's file names.
func SiteSecrets(service *api.Service) (all []SiteSecret) {
	if forge := service.GetSource().GetForge(); forge != nil {
		all = append(all, SiteSecret{forge.TokenSecret, forge.Url})
	}
	for _, c := range service.GetPolicy().GetComparisons() {
		all = append(all, ComparisonSecrets(c)...)
	}
	return all
}

// ComparisonSecrets returns the secrets that a comparison sends with its queries.
func ComparisonSecrets(c *api.Comparison) (all []SiteSecret) {
	for _, name := range append(slices.Sorted(maps.Values(c.HeaderSecrets)), c.TokenSecret) {
		if name != "" {
			all = append(all, SiteSecret{name, strings.TrimRight(hideLogin(c.Prometheus), "/")})
		}
	}
	return all
}

// SendsToSite reports whether a service's file has a secret sent to some site.
func SendsToSite(service *api.Service, secret string) bool {
	return slices.ContainsFunc(SiteSecrets(service), func(s SiteSecret) bool { return s.Name == secret })
}

func checkSiteSecrets(service *api.Service, versions []*api.Secret) error {
	sites := map[string]string{}
	for _, use := range SiteSecrets(service) {
		secret := NewestSecret(versions, service.GetName(), use.Name)
		if sites[use.Name] == "" {
			sites[use.Name] = cmp.Or(secret.GetForgeUrl(), use.Site)
		}
		switch {
		case secret == nil:
			return fmt.Errorf("%[1]s has no secret called %[2]s: first run `fleetwave secret set %[1]s %[2]s`", service.Name, use.Name)
		case secret.Binary:
			return fmt.Errorf("secret %s is not text, so it cannot be sent to %s: save it as UTF-8 without a byte order mark", use.Name, use.Site)
		case sites[use.Name] != use.Site:
			return fmt.Errorf("secret %s is the token for %s, and is sent nowhere else: set a secret of another name for %s",
				use.Name, sites[use.Name], use.Site)
		}
	}
	return nil
}
