package web

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// servicesPerPart is how many services one processor encodes at a time.
const servicesPerPart = 200

// marshalStatus returns a status as JSON. That of many services is for the overview, and lacks what only a service's own page shows.
func marshalStatus(status *api.StatusResponse) ([]byte, error) {
	if len(status.Services) <= servicesPerPart {
		return encode.Marshal(status)
	}
	services := make([][]byte, len(status.Services))
	var parts errgroup.Group
	parts.SetLimit(runtime.GOMAXPROCS(0))
	first := 0
	for part := range slices.Chunk(status.Services, servicesPerPart) {
		encoded := services[first:]
		first += len(part)
		parts.Go(func() (err error) {
			for i := 0; i < len(part) && err == nil; i++ {
				encoded[i], err = encode.Marshal(forOverview(part[i]))
			}
			return err
		})
	}
	if err := parts.Wait(); err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, `{"services":[%s],"ageMs":"%d","fleetMs":"%d"}`, bytes.Join(services, []byte(",")), status.AgeMs, status.FleetMs), nil
}

func forOverview(s *api.ServiceStatus) *api.ServiceStatus {
	s = fleet.ShallowCopy(s)
	s.Regions, s.Counts, s.Flow = nil, nil, nil
	return s
}
