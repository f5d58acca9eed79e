package fleet

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

const (
	// TryoutPrefix, with a tryout's id, names the pin that has its hosts, and the job of building it.
	TryoutPrefix = "try-"

	// DefaultTryout and LongestTryout are how long a tryout's hosts must stay healthy. It is one rollout, so it must fit in MaxDeadline.
	DefaultTryout, LongestTryout = 10 * time.Minute, 30 * time.Minute
	// MaxTryoutHosts is the most hosts that one tryout may have, however large its service is.
	MaxTryoutHosts = 100

	maxWhoMayTry = 100
)

// CommitTried is the stage of a commit that is not on the branch, and has a tryout.
const CommitTried = "tried"

// CommitHotfix is the stage of a commit that is not on the branch, and has been ordered as a hotfix.
const CommitHotfix = "hotfix"

// IsTryoutGroup reports whether a permit group is that of a tryout's hosts.
func IsTryoutGroup(group string) bool { return strings.HasPrefix(group, PinGroupPrefix+TryoutPrefix) }

// IsPinGroup reports whether a permit group is that of a pin, which may be a tryout's.
func IsPinGroup(group string) bool { return strings.HasPrefix(group, PinGroupPrefix) }

// TryoutHasEnded reports whether a tryout's state is final.
func TryoutHasEnded(t *api.Tryout) bool { return t.GetState() >= api.Tryout_STATE_PASSED }

// TryoutState returns a tryout's state as one word, such as "passed".
func TryoutState(t *api.Tryout) string {
	return strings.ToLower(strings.TrimPrefix(t.GetState().String(), "STATE_"))
}

// DescribeTryout says in one sentence what is being tried, and how that stands.
func DescribeTryout(t *api.Tryout) string {
	state := TryoutState(t)
	if len(t.Hosts) > 0 {
		state += map[bool]string{true: " for ", false: " on "}[t.State == api.Tryout_STATE_WAITING] + FirstNames(t.Hosts)
	}
	return fmt.Sprintf("%s%s, by %s: %s%s", t.Ref, Suffix(" at commit ", Short(t.Commit)), t.By, state, Suffix(": ", t.Outcome))
}

func checkTryPolicy(s *api.Service) error {
	if s.Try == nil {
		return nil
	} else if s.GetSource().GetBuildCommand() == "" {
		return errors.New("try needs source.build, since builders build what is tried")
	} else if len(s.Try.By) > maxWhoMayTry {
		return fmt.Errorf("try.by may have %d names at most", maxWhoMayTry)
	}
	var problems []error
	for _, name := range s.Try.By {
		problems = append(problems, CheckName("try.by", name))
	}
	return errors.Join(problems...)
}
