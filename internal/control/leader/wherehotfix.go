package leader

import (
	"fmt"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// WhereHotfixed says where the commit of a hotfix is, or returns nil if no hotfix of these services has one that begins so.
func (s statusReader) WhereHotfixed(services []*state.Service, prefix string) *api.GetCommitResponse {
	for _, svc := range services {
		for _, h := range slices.Backward(svc.Hotfixes) {
			if prefix == "" || !strings.HasPrefix(h.Commit, prefix) {
				continue
			}
			serving := roaring.New()
			for _, r := range slices.Concat(fleet.Releases(svc.Goal), svc.Good()) {
				if r.GetHotfixCommit() == h.Commit {
					serving.Or(s.Reports.Hosts(svc.Name(), api.Fact_KIND_SERVES, r.Id))
				}
			}
			return &api.GetCommitResponse{
				Service: svc.Name(), Commit: &api.Commit{Id: h.Commit, Subject: h.Ref}, Stage: fleet.CommitHotfix, Rollout: h.Rollout,
				Explanation: "It is not on the branch. It is the hotfix " + describeHotfix(svc, h),
				HostCount:   uint32(fleet.Count(svc.Members())), LiveHosts: uint32(svc.Members().AndCardinality(serving)),
			}
		}
	}
	return nil
}

func describeHotfix(svc *state.Service, h *api.Hotfix) string {
	for _, described := range svc.DescribeHotfixes() {
		if described.Id == h.Id {
			return described.Description
		}
	}
	return fmt.Sprintf("%s, by %s, which is no longer in force%s", h.Ref, h.By, fleet.Suffix(": ", h.Failure))
}
