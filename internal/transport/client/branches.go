package client

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// A builder of up to fewBranches services names them all in every report.
	fewBranches = 100
	// One time stands for all the branches that were read within readWindowMs after it.
	readWindowMs = 1000
)

// Branches shortens a builder's reports on when it has read each service's branch. With thousands of services those would be most of an idle
// leader's traffic. A short report never makes a reading seem newer than it is. The zero value is ready, and safe for concurrent use.
type Branches struct{ known atomic.Uint64 }

// Shorten returns the report to send in the place of a whole one.
func (b *Branches) Shorten(whole *api.ClaimCommitRequest) *api.ClaimCommitRequest {
	if len(whole.ReadMsAgo) <= fewBranches {
		return whole
	}
	report := fleet.ShallowCopy(whole)
	for service := range whole.ReadMsAgo {
		report.ReadList += xxhash.Sum64String(service)
	}
	if report.ReadList != b.known.Load() {
		return report
	}
	ages := slices.Sorted(maps.Values(whole.ReadMsAgo))
	tooOld, _ := slices.BinarySearch(ages, ages[len(ages)/2]+readWindowMs/2+1)
	others := ages[tooOld-1]
	report.OthersReadMsAgo, report.ReadMsAgo = &others, map[string]int64{}
	for service, ago := range whole.ReadMsAgo {
		if ago > others || ago < others-readWindowMs {
			report.ReadMsAgo[service] = ago
		}
	}
	return report
}

// Answered takes the read_list of the answer to a report, which is zero after an error.
func (b *Branches) Answered(readList uint64) { b.known.Store(readList) }
