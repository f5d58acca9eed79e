package builder

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"sync"
	"time"
)

// Servers ban an address from which logins keep failing: GitLab for an hour after 30 in three minutes. A new token would then fail too.
// So a login that has been refused is tried again only now and then, however many services and jobs need it. Another login is tried at once.

const (
	minRefusalPause, maxRefusalPause = 4 * time.Second, 30 * time.Second
	// refusalsToSuspectLogin is how many refusals in a row have the site's other repositories asked less often too. A few may only
	// mean that the login has no right to one of them.
	refusalsToSuspectLogin = 5
	// forgetRefusalAfter ends the memory of a login that nothing tries any more.
	forgetRefusalAfter = 15 * time.Minute
)

// signsOfARefusal match what git and ssh say, in English, when a server has turned a login down or has asked for fewer requests.
var signsOfARefusal = regexp.MustCompile(`Authentication failed|returned error: (401|403|429)|Permission denied \(|Too many authentication failures`)

// refusedLogins is one for the process, since a ban is one for the machine.
var refusedLogins refusals

type refusals struct {
	mu sync.Mutex
	// streaks has the refusals since the last success: those of a login at a site, and those at each of its repositories.
	streaks map[loginAt]*streak
}

// A loginAt has no address if it is about the whole site.
type loginAt struct{ login, site, address string }

type streak struct {
	count int
	last  time.Time
	// lastNew is when a site last got a try for a repository that had not refused. Those have turns of their own.
	lastNew time.Time
	err     error
}

// try runs a request to a remote, unless its login must rest. It then returns the last refusal.
func (r *refusals) try(to remote, request func() error) error {
	place, _ := locate(to.address)
	atSite := loginAt{login: fmt.Sprint(to.env), site: place.host + ":" + place.port}
	here := loginAt{atSite.login, atSite.site, to.address}
	if err := r.admit(atSite, here); err != nil {
		return err
	}
	err := request()

	r.mu.Lock()
	defer r.mu.Unlock()
	for _, key := range []loginAt{atSite, here} {
		if err == nil || r.streaks[key] != nil && time.Since(r.streaks[key].last) > forgetRefusalAfter {
			delete(r.streaks, key)
		}
		if err == nil || !signsOfARefusal.MatchString(err.Error()) {
			continue
		}
		if r.streaks == nil {
			r.streaks = map[loginAt]*streak{}
		}
		next := cmp.Or(r.streaks[key], &streak{})
		next.count, next.last, next.err, r.streaks[key] = next.count+1, time.Now(), err, next
	}
	return err
}

// admit returns the refusal that still stands. If one has lapsed, this request is the only try until the next pause has passed.
func (r *refusals) admit(atSite, here loginAt) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.streaks, func(_ loginAt, s *streak) bool { return time.Since(s.last) > forgetRefusalAfter })
	logins := 0 // Those that a site refuses share its patience.
	for key := range r.streaks {
		if key.site == here.site && key.address == "" {
			logins++
		}
	}
	own, all := r.streaks[here], r.streaks[atSite]
	if own != nil && time.Since(own.last) < min(minRefusalPause<<min(own.count-1, 8), maxRefusalPause)*time.Duration(max(logins, 1)) {
		return own.err
	}
	if all != nil && all.count >= refusalsToSuspectLogin {
		turn := &all.last
		if own == nil {
			turn = &all.lastNew
		}
		if time.Since(*turn) < maxRefusalPause {
			return all.err
		}
		*turn = time.Now()
	}
	if own != nil {
		own.last = time.Now()
	}
	return nil
}
