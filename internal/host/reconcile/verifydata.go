package reconcile

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A program is given only data that has just been verified, at its start or in place.

// dataIsVerified reports whether all the data of a release's program has been verified. That comes before the program's own build, and stays
// valid for as long as the verification of that build does. If it is false, the verification has begun, unless it would be a repeat and
// mayRepeat is not set.
func (m *Machine) dataIsVerified(r *api.Release, mayRepeat bool) bool {
	neededAt := m.now
	if own := m.verificationOf(r.Build); own != nil && (own.running || own.err == nil && m.now <= own.expires) {
		neededAt = own.began
	}
	var offers []Offer
	for _, name := range fleet.ReadNames(r.Run) {
		offers = append(offers, m.offer(r, name))
	}
	return m.offersAreVerified(offers, neededAt, mayRepeat)
}

// offersAreVerified has several builds verified side by side. They all stay valid for as long as the last to finish does.
func (v *verifier) offersAreVerified(offers []Offer, neededAt time.Duration, mayRepeat bool) bool {
	var lastBegan, lastExpires time.Duration
	for _, o := range offers {
		if c := v.verificationOfOffer(o); c != nil && c.running {
			return false
		} else if c != nil && c.err == nil {
			lastBegan, lastExpires = max(lastBegan, c.began), max(lastExpires, c.expires)
		}
	}
	isStale := func(o Offer) bool {
		c := v.verificationOfOffer(o)
		return c == nil || c.err != nil || c.expires < lastBegan || lastExpires < neededAt
	}
	if !slices.ContainsFunc(offers, isStale) {
		return true
	}
	for _, o := range offers {
		build := o.Version.Release.Build
		if c := v.verificationOfOffer(o); v.verificationOf(build) == nil && isStale(o) || mayRepeat && (c == nil || c.err != nil || c.expires < v.now) {
			v.verify(build, false, "a program is about to be given it")
		}
	}
	return false
}

// verificationOfOffer returns the data service's own verification if that is the later one, so that new data is read only once.
func (v *verifier) verificationOfOffer(o Offer) *verification {
	build := o.Version.Release.Build
	own, activation := v.verificationOf(build), o.Data.lastUsed
	if activation != nil && activation.build == build && (own == nil || !own.running && own.expires < activation.expires) {
		return activation
	}
	return own
}
