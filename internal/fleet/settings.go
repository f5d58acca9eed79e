package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

const (
	// MaxSecretBytes leaves room for a chain of certificates, and is below what Linux allows in one variable.
	MaxSecretBytes = 64 << 10
	// MaxSecretVariables limits how often one service's settings may refer to secrets.
	MaxSecretVariables = 64
	maxOverrides       = 64
)

// variableLayers returns a run section's own variables, as an override that selects every host, and then its overrides.
func variableLayers(run *api.Run) []*api.Override {
	return append([]*api.Override{{Env: run.GetEnv(), Secrets: run.GetSecrets()}}, run.GetOverrides()...)
}

// Variables returns the variables that the settings give a program on one host. No name is in both maps.
func Variables(run *api.Run, host *api.Node) (plain map[string]string, secret map[string]*api.SecretRef) {
	plain, secret = map[string]string{}, map[string]*api.SecretRef{}
	for _, layer := range variableLayers(run) {
		if !Selects(layer.Hosts, host) {
			continue
		}
		for name, value := range layer.Env {
			plain[name] = value
			delete(secret, name)
		}
		for name, ref := range layer.Secrets {
			secret[name] = ref
			delete(plain, name)
		}
	}
	return plain, secret
}

// SecretRefs returns every reference to a secret in the settings, whichever hosts it is for, in a fixed order.
func SecretRefs(run *api.Run) (refs []*api.SecretRef) {
	for _, layer := range variableLayers(run) {
		refs = appendInOrder(refs, layer.Secrets)
	}
	return refs
}

// SecretsOn returns the secrets that the settings give to one host, in a fixed order.
func SecretsOn(run *api.Run, host *api.Node) []*api.SecretRef {
	if len(run.GetSecrets())+len(run.GetOverrides()) == 0 {
		return nil
	}
	_, secret := Variables(run, host)
	return appendInOrder(nil, secret)
}

func appendInOrder(refs []*api.SecretRef, byVariable map[string]*api.SecretRef) []*api.SecretRef {
	for _, name := range slices.Sorted(maps.Keys(byVariable)) {
		refs = append(refs, byVariable[name])
	}
	return refs
}

func checkVariables(run *api.Run) error {
	var problems []error
	if len(run.GetOverrides()) > maxOverrides {
		return fmt.Errorf("run.overrides may have %d entries at most", maxOverrides)
	}
	for i, o := range run.GetOverrides() {
		if len(o.GetHosts().GetLabels()) == 0 {
			problems = append(problems, fmt.Errorf("run.overrides[%d].hosts is missing: say which hosts differ", i))
		}
		if len(o.GetEnv())+len(o.GetSecrets()) == 0 {
			problems = append(problems, fmt.Errorf("run.overrides[%d].env is missing: give the variables that differ", i))
		}
	}
	for _, layer := range variableLayers(run) {
		for _, name := range slices.Sorted(maps.Keys(layer.Secrets)) {
			// A secret file is named after its variable.
			if CheckName("", name) != nil || layer.Secrets[name] == nil {
				problems = append(problems, fmt.Errorf("run.env has a secret in %q: name the variable with letters, digits and _", name))
			}
		}
	}
	if len(SecretRefs(run)) > MaxSecretVariables {
		problems = append(problems, fmt.Errorf("run.env may refer to secrets %d times at most", MaxSecretVariables))
	}
	return errors.Join(problems...)
}

// keyOfSetting lists the fields of api.Run whose key in the file has a different name.
var keyOfSetting = map[string]string{"drain_stated": "drain", "stop_signal_stated": "stop_signal", "signal_main_first": "stop_signal_to"}

// ChangedSettings returns the keys of the run section that differ, in order. Each variable counts by itself.
func ChangedSettings(from, to *api.Run) (keys []string) {
	keys = DifferingKeys(DescribeVariables(from), DescribeVariables(to))
	// Of two overrides that select a host the later one wins, so their order matters too.
	if len(keys) == 0 && !proto.Equal(&api.Run{Overrides: from.GetOverrides()}, &api.Run{Overrides: to.GetOverrides()}) {
		keys = append(keys, "overrides")
	}
	fields := to.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		name := string(field.Name())
		holdsVariables := name == "env" || name == "secrets" || name == "overrides"
		if !holdsVariables && !from.ProtoReflect().Get(field).Equal(to.ProtoReflect().Get(field)) {
			keys = append(keys, cmp.Or(keyOfSetting[name], strings.TrimSuffix(name, "_ms")))
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// DescribeRelease says what a release brings to hosts that run another, which may be nil.
func DescribeRelease(r, before *api.Release) string {
	build := "build " + Short(r.GetBuild())
	if before == nil {
		return build
	}
	return DescribeDifference(build, "new", r.GetBuild() == before.Build, ChangedSettings(before.Run, r.GetRun()))
}

// DescribeDifference adds the keys of the settings that differ to the description of a build. They come first if nothing else
// differs. The word for the settings is "new" or "the earlier".
func DescribeDifference(build, which string, sameBuild bool, changed []string) string {
	settings := fmt.Sprintf("%s settings (%s)", which, strings.Join(changed, ", "))
	switch {
	case len(changed) == 0:
		return build
	case sameBuild:
		return settings + " on the same " + build
	}
	return build + " with " + settings
}

// DescribeVariables returns each variable of the settings in words, under a key such as "env.MODE" or, for an override,
// "env.MODE on region=eu-west".
func DescribeVariables(run *api.Run) map[string]string {
	described := map[string]string{}
	for _, layer := range variableLayers(run) {
		var where string
		if layer.Hosts != nil {
			where = " on " + DescribeSelector(layer.Hosts)
		}
		for name, value := range layer.Env {
			described["env."+name+where] = fmt.Sprintf("%q", value)
		}
		for name, ref := range layer.Secrets {
			text := "secret " + ref.GetName()
			if ref.GetVersion() > 0 {
				text = fmt.Sprintf("version %d of %s", ref.Version, text)
			}
			if ref.GetAsFile() {
				text = "a file with " + text
			}
			described["env."+name+where] = text
		}
	}
	return described
}

// DescribeSelector writes a selector as "region=eu-west,us-east tier=web".
func DescribeSelector(s *api.Selector) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(s.GetLabels())) {
		parts = append(parts, key+"="+strings.Join(s.Labels[key].GetAnyOf(), ","))
	}
	return strings.Join(parts, " ")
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

// PinSecrets points each of the settings' references at the newest version of its secret, in place. The versions are
// oldest first.
func PinSecrets(service *api.Service, versions []*api.Secret) error {
	for _, ref := range SecretRefs(service.GetRun()) {
		secret := NewestSecret(versions, service.Name, ref.GetName())
		switch {
		case secret == nil:
			return fmt.Errorf("%[1]s has no secret called %[2]s: first run `fleetwave secret set %[1]s %[2]s`", service.Name, ref.GetName())
		case secret.ForgeUrl != "" || SendsToSite(service, ref.Name):
			return fmt.Errorf("secret %s is a forge's token or a comparison's, which no program may have", ref.Name)
		case secret.Binary && !ref.AsFile:
			return fmt.Errorf("secret %s is not text, so it cannot be a variable's value: use secret_file, or save it as UTF-8 without a byte order mark", ref.Name)
		}
		ref.Version, ref.Id = secret.Version, secret.Id
	}
	return checkSiteSecrets(service, versions)
}

// NewestSecret returns the last version of a secret in the list, or nil.
func NewestSecret(versions []*api.Secret, service, name string) *api.Secret {
	for _, secret := range slices.Backward(versions) {
		if secret.Service == service && secret.Name == name {
			return secret
		}
	}
	return nil
}
