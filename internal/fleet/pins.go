package fleet

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

const (
	// PinPrefix begins the name of every permit group of a pin, and the id of every job that builds a pin's ref.
	PinPrefix = "pin-"
	// EveryService stands for all services in Node.unmerged.
	EveryService = "*"

	// MaxPinTime is the longest that an order or a rule may name.
	MaxPinTime = 366 * 24 * time.Hour
	// maxKeptTimes limits rollout.canary.keep.
	maxKeptTimes = 4
	maxRefBytes  = 200

	// LeastAge is how long a program must have run for its age to be of interest.
	LeastAge = 10 * time.Second
	// AgesPerDoubling is how finely hosts report the age at which a program has failed.
	AgesPerDoubling = 4
)

// IsWholePin reports whether a pin is of a whole service. Its build then goes out in an ordinary rollout, and commits wait behind it.
func IsWholePin(pin *api.Pin) bool {
	return pin.Kind != api.Pin_KIND_KEPT_CANARIES && len(pin.Order.GetHosts().GetLabels()) == 0 && pin.Order.GetCount() == 0
}

// IsPinJob reports whether a builder's job is the ref of a pin.
func IsPinJob(id string) bool { return strings.HasPrefix(id, PinPrefix) }

// PinOfJob returns the id of the pin that such a job, or a part of one, is for.
func PinOfJob(part string) string {
	job, _ := SplitJob(part)
	return strings.TrimPrefix(job, PinPrefix)
}

// IsPinGroup reports whether a permit group is a pin's.
func IsPinGroup(group string) bool { return strings.HasPrefix(group, PinPrefix) }

// DescribePinned says what a pin's hosts run, as in "hotfix/7 (1a2b3c4d)".
func DescribePinned(pin *api.Pin) string {
	switch {
	case pin.Kind != api.Pin_KIND_REF:
		return "build " + Short(pin.Build) + Suffix(" of commit ", Short(pin.Base.GetCommit()))
	case pin.RefCommit == "":
		return pin.Order.Ref
	}
	return fmt.Sprintf("%s (%s)", pin.Order.Ref, Short(pin.RefCommit))
}

// improperRef matches what git allows in no ref's name, and what it would take for an option or a refspec.
var improperRef = regexp.MustCompile(`[\x00-\x20\x7f~^:?*\[\\]|^[-+/.]|[/.]$|\.\.|//|/\.|@\{|\.lock(/|$)|^@$`)

// CheckPinOrder reports the first mistake that shows in the order alone.
func CheckPinOrder(req *api.PinRequest) error {
	switch {
	case req.Ref != "" && req.Release != "":
		return errors.New("a pin takes a ref or a release, and not both")
	case req.Ref+req.Release == "" && (len(req.Hosts.GetLabels()) == 0 || req.Count != 0):
		return errors.New("give a ref or a release to run, or else select the hosts that are to keep what they run, without a count")
	case len(req.Ref) > maxRefBytes || improperRef.MatchString(req.Ref):
		return fmt.Errorf("%.200q is not the name of a ref, such as hotfix/7 or refs/pull/88/head", req.Ref)
	case req.UntilMerged && req.Ref == "":
		return errors.New("only a pin of a ref can last until that is merged")
	case req.ForMs < 0 || req.ForMs > MaxPinTime.Milliseconds():
		return errors.New("a pin's time must be positive, and a year at most")
	case strings.TrimSpace(req.Reason) == "":
		return errors.New("a pin needs a reason, for whoever wonders why its hosts differ")
	}
	return nil
}

// MayRunUnmerged reports whether an operator may have builders build, and hosts run, code that is not on a service's branch.
func MayRunUnmerged(n *api.Node, service string) bool {
	return n.GetRole() == api.Role_ROLE_ADMIN || slices.Contains(n.GetUnmerged(), service) || slices.Contains(n.GetUnmerged(), EveryService)
}

// AllowUnmerged gives that right for some services, or for all if none is named.
func AllowUnmerged(n *api.Node, services []string) {
	if len(services) == 0 {
		services = []string{EveryService}
	}
	n.Unmerged = slices.Compact(slices.Sorted(slices.Values(slices.Concat(n.Unmerged, services))))
}

// CheckUnmerged reports why a role cannot be given that right.
func CheckUnmerged(role api.Role, unmerged bool) error {
	if unmerged && role != api.Role_ROLE_DEPLOY {
		return errors.New("the right to run unmerged code goes only with the role deploy; admins have it anyway")
	}
	return nil
}

func checkKeptCanaries(c *api.Canaries) error {
	improper := func(ms int64) bool { return ms < LeastAge.Milliseconds() || ms > MaxPinTime.Milliseconds() }
	switch times := c.GetKeepMs(); {
	case len(times) > maxKeptTimes || slices.ContainsFunc(times, improper):
		return fmt.Errorf("rollout.canary.keep may list %d times, each from %v to a year", maxKeptTimes, LeastAge)
	case len(slices.Compact(slices.Sorted(slices.Values(times)))) < len(times):
		return errors.New("rollout.canary.keep lists a time twice: for more hosts, raise keep_hosts")
	case len(times) == 0 && c.GetKeepHosts() > 0:
		return errors.New("rollout.canary.keep_hosts needs rollout.canary.keep")
	}
	return nil
}

// AgeSubject returns the subject of a KIND_FAILED_AT_AGE. The age is rounded up by up to a fifth, so that hosts share a few facts.
func AgeSubject(rollout string, age time.Duration) string {
	seconds := math.Exp2(math.Ceil(math.Log2(age.Seconds())*AgesPerDoubling) / AgesPerDoubling)
	return fmt.Sprintf("%s %.0f", rollout, math.Ceil(seconds))
}

// ParseAgeSubject is the reverse. The age is zero if the subject is malformed.
func ParseAgeSubject(subject string) (rollout string, age time.Duration) {
	rollout, number, _ := strings.Cut(subject, " ")
	seconds, err := strconv.ParseUint(number, 10, 30)
	if err != nil {
		return rollout, 0
	}
	return rollout, time.Duration(seconds) * time.Second
}
