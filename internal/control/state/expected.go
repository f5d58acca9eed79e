package state

import (
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file refuses an order that was given in another state than the present one. See journal/stale-orders.md.

const (
	// A change to a service's file is guarded for so long, unless so many have followed it.
	changeGuardedFor  = 7 * 24 * time.Hour
	maxGuardedChanges = 512
	// maxKnownTo bounds the operators who are known to have a change. Any further one is asked before taking it back.
	maxKnownTo = 8
)

func (s *State) checkExpected(cmd *api.Command) error {
	svc := s.services[cmd.Service]
	if svc == nil || svc.Deleted {
		if cmd.IfFileVersion != nil && *cmd.IfFileVersion != 0 {
			return rejection.Conflictf("%s has been deleted since that plan: run `fleetwave plan` again", cmd.Service)
		}
		return nil
	}
	if err := svc.CheckTarget(cmd); err != nil {
		return err
	}
	if cmd.IfFileVersion != nil && *cmd.IfFileVersion != svc.FileVersion {
		return rejection.Conflictf("the file of %s has changed since that plan, and is at version %d: run `fleetwave plan` again", svc.Name(), svc.FileVersion)
	}
	if cmd.KeepOthersChanges && cmd.GetApplyService() != nil {
		return s.checkNothingTakenBack(svc, cmd)
	}
	return nil
}

// fileReadings split a file into keys and values. Changes are noted by both, since a controller of version 0.3.0 knows only the second, and
// may lead at any time during an upgrade.
var fileReadings = []func(*api.Service) map[string]string{valuesOf, fleet.DescribeForChecksums}

func checksum(text string) uint32 { return crc32.ChecksumIEEE([]byte(text)) }

// checkNothingTakenBack refuses a file that looks like an older copy: it sets something back to what it was before a recent
// change, which this copy is not known to have had. People and jobs may share a key, so the operator's name does not show that.
func (s *State) checkNothingTakenBack(svc *Service, cmd *api.Command) error {
	spec := proto.CloneOf(cmd.GetApplyService())
	fleet.FillDefaults(spec)
	for _, read := range fileReadings {
		if undone := s.takenBack(svc, cmd, read(svc.Spec), read(spec), read(withoutRejected(svc))); undone != nil {
			return rejection.Conflictf("this may be an older copy of the file of %s: it takes back %s. Update it or, if that is meant, add --take-back",
				svc.Name(), fleet.Line(strings.Join(undone, "; "), fleet.MaxTroubleBytes))
		}
	}
	return nil
}

// withoutRejected returns a service's file with the settings that hosts are to have.
func withoutRejected(svc *Service) *api.Service {
	spec := fleet.ShallowCopy(svc.Spec)
	spec.Run = svc.ComingSettings()
	return spec
}

// copySum names an order's operator together with its copy of the file.
func copySum(cmd *api.Command) uint32 { return checksum(cmd.By + "\x00" + cmd.FileCopy) }

// takenBack lists the keys that would return to any of their former values, past a change that an order's file is not known to have had.
// An operator who knows a change may take it back from any copy if hosts are not to get it anyway, or if the order names the present version.
func (s *State) takenBack(svc *Service, cmd *api.Command, now, next, inForce map[string]string) (undone []string) {
	for _, key := range fleet.DifferingKeys(now, next) {
		keySum, valueSum, former := checksum(key), checksum(next[key]), false
		anyCopyMay := cmd.IfFileVersion != nil || next[key] == inForce[key]
		for _, c := range svc.FileChanges {
			if c.Key != keySum || !s.stillGuards(c) {
				continue
			}
			known := slices.Contains(c.KnownTo, cmd.By) && (anyCopyMay || slices.Contains(c.KnownIn, copySum(cmd)))
			if former = former || c.FormerValue == valueSum; former && !known {
				undone = append(undone, keyName(key)+", changed by "+c.KnownTo[0])
				break
			}
		}
	}
	return slices.Compact(undone)
}

func (s *State) stillGuards(c *api.FileChange) bool {
	return s.Now().GetFleetMs() < c.MadeFleetMs+changeGuardedFor.Milliseconds()
}

// noteFileChanges is called just before spec replaces a service's file.
func (s *State) noteFileChanges(svc *Service, cmd *api.Command, spec *api.Service) {
	by := cmd.By
	if svc.Spec == spec || svc.Deleted { // The service is new.
		svc.FileChanges = nil
		svc.FileVersion++
		return
	}
	svc.FileChanges = slices.DeleteFunc(svc.FileChanges, func(c *api.FileChange) bool { return !s.stillGuards(c) })
	for _, c := range svc.FileChanges {
		if !slices.Contains(c.KnownTo, by) && len(c.KnownTo) < maxKnownTo {
			c.KnownTo = append(c.KnownTo, by)
		}
	}
	s.guardFileChanges(svc, by, svc.Spec, spec)
	for _, c := range svc.FileChanges {
		if cmd.FileCopy != "" && !slices.Contains(c.KnownIn, copySum(cmd)) {
			c.KnownIn = lists.Newest(append(c.KnownIn, copySum(cmd)), maxKnownTo)
		}
	}
}

// guardFileChanges notes how a file has changed, so that no older copy takes that back unnoticed.
func (s *State) guardFileChanges(svc *Service, by string, former, spec *api.Service) {
	for _, read := range fileReadings {
		before := read(former)
		for _, key := range fleet.DifferingKeys(before, read(spec)) {
			svc.FileChanges = append(svc.FileChanges, &api.FileChange{
				Key: checksum(key), FormerValue: checksum(before[key]), MadeFleetMs: s.Now().GetFleetMs(), KnownTo: []string{by},
			})
		}
	}
	svc.FileChanges = svc.FileChanges[max(0, len(svc.FileChanges)-maxGuardedChanges):]
	if !proto.Equal(former, spec) {
		svc.FileVersion++
	}
}

// storedFile returns a service's file, or nil.
func (s *State) storedFile(name string) *api.Service {
	if svc, err := s.Service(name); err == nil {
		return svc.Spec
	}
	return nil
}
