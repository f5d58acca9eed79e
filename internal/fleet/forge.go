package fleet

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
)

const (
	defaultCallsPerHour = 3000
	// gitHubCallsPerHour keeps under the 500 calls that may create content on GitHub's own sites, with a minute's worth saved up.
	gitHubCallsPerHour = 480
	minCallsPerHour    = 120

	// MaxRevertMessageBytes limits what a pull request quotes of its revert.
	MaxRevertMessageBytes = 20_000
)

var (
	// sshAddress matches both ssh://git@host:22/path and git@host:path.
	sshAddress  = regexp.MustCompile(`^(?:ssh://(?:[^@/]+@)?([^:/]+)(?::\d+)?/|(?:[^@/]+@)?([^:/]+):)([^/].*)$`)
	skipMark    = regexp.MustCompile(`(?i)\[((?:skip|no)[ _-]\w+|\w+[ _-]skip)\]`)
	projectPath = regexp.MustCompile(`^\w[\w.-]*(/\.?[\w-][\w.-]*)+$`)
)

// RevertsCulprits reports whether a source has Fleetwave revert its culprits, by a push or by a pull request.
func RevertsCulprits(src *api.Source) bool { return src.GetOnCulprit() != api.Source_ON_CULPRIT_WAIT }

// ProposalTitle is how the title of the pull request that reverts a culprit begins. A squash may keep nothing else of the
// revert's message.
func ProposalTitle(culprit string) string { return "Revert " + Short(culprit) + ": " }

// WithoutSkipMarks disarms marks such as [skip ci] in text that a revert quotes. A forge would start no checks for that revert, and it
// could then be neither merged nor built.
func WithoutSkipMarks(text string) string {
	return strings.ReplaceAll(skipMark.ReplaceAllString(text, "($1)"), "***NO_CI***", "(NO_CI)")
}

// IsHostedGitHub reports whether GitHub itself runs a site.
func IsHostedGitHub(site string) bool {
	return site == "https://github.com" || strings.HasSuffix(site, ".ghe.com")
}

// fillForge works out from the repository's address whatever the forge's section leaves out.
func fillForge(src *api.Source) {
	forge := src.Forge
	if forge == nil {
		return
	}
	var site, path string
	if u, err := url.Parse(src.Repository); err == nil && isWebURL(src.Repository) {
		site, path = u.Scheme+"://"+u.Host, u.Path
	} else if match := sshAddress.FindStringSubmatch(src.Repository); match != nil {
		site, path = "https://"+match[1]+match[2], "/"+match[3]
	}
	forge.Url = strings.TrimRight(forge.Url, "/")
	orDefault(&forge.Url, site)
	if IsHostedGitHub(forge.Url) {
		orDefault(&forge.CallsPerHour, gitHubCallsPerHour)
	}
	orDefault(&forge.CallsPerHour, defaultCallsPerHour)
	u, err := url.Parse(forge.Url)
	if err != nil {
		return
	}
	// A forge may be served under a path, which is no part of the project's name.
	orDefault(&forge.Project, strings.TrimSuffix(strings.Trim(strings.TrimPrefix(path, u.Path+"/"), "/"), ".git"))
	if name, _, _ := strings.Cut(u.Hostname(), "."); isForgeKind(name) {
		orDefault(&forge.Kind, name)
	}
}

func isForgeKind(kind string) bool { return kind == "github" || kind == "gitlab" || kind == "gitea" }

func checkForge(src *api.Source) error {
	forge, proposes := src.Forge, src.OnCulprit == api.Source_ON_CULPRIT_PROPOSE
	if forge == nil && proposes {
		return errors.New("source.on_culprit is propose, which needs source.forge to open the pull request")
	} else if forge == nil {
		return nil
	}
	problems := []error{CheckName("source.forge.token.secret", forge.TokenSecret)}
	need := func(ok bool, message string) {
		if !ok {
			problems = append(problems, errors.New(message))
		}
	}
	need(isForgeKind(forge.Kind), "source.forge.kind must be github, gitlab or gitea")
	need(isPlainURL(forge.Url) && keepsTokenPrivate(forge.Url),
		"source.forge.url must be an https address without a login, such as https://github.com")
	need(projectPath.MatchString(forge.Project) && (forge.Kind == "gitlab" || strings.Count(forge.Project, "/") == 1),
		"source.forge.project must be the repository's path, such as corvane/search")
	need(forge.Dashboard == "" || isPlainURL(forge.Dashboard), "source.forge.dashboard must be an http or https address without a login")
	need(slices.Contains([]string{"", "merge", "squash", "rebase"}, forge.AutoMerge), "source.forge.auto_merge must be merge, squash or rebase")
	need(forge.AutoMerge == "" || RevertsCulprits(src), "source.forge.auto_merge has no use unless source.on_culprit is propose or revert")
	need(forge.CallsPerHour >= minCallsPerHour, fmt.Sprintf("source.forge.calls_per_hour must be at least %d", minCallsPerHour))
	return errors.Join(problems...)
}

// isPlainURL reports whether a web address has no login, query or fragment.
func isPlainURL(text string) bool { return isWebURL(text) && !strings.ContainsAny(text, "@?#") }

// keepsTokenPrivate reports whether requests to a web address are encrypted, or stay on the machine.
func keepsTokenPrivate(address string) bool {
	u, _ := url.Parse(address)
	ip, _ := netip.ParseAddr(u.Hostname())
	return u.Scheme == "https" || u.Hostname() == "localhost" || ip.IsLoopback()
}
