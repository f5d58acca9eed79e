package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func (a *app) approveCommand() *cobra.Command {
	var request api.ApproveRequest
	c := a.order("approve SERVICE", "Approve the oldest release that is waiting at a stage's gate",
		func(ctx context.Context, key string, args []string) error {
			request.Key, request.Service = key, args[0]
			if err := a.aim(ctx, &request); err != nil {
				return err
			}
			before := a.fetchService(ctx, request.Service) // Afterwards the release may have left the gate.
			r, err := a.client.Approve(ctx, &request)
			if err != nil {
				return orderError(err, key)
			}
			return a.showf(r, "Approved %s to go on from stage %s. Follow it with `fleetwave status %s`.",
				describeApproved(r, before.GetStages()), r.Stage, r.Service)
		})
	reasonFlag(c, &request.Reason)
	c.Flags().StringVar(&request.Stage, "stage", "", "the `stage` to be entered, if more than one is waiting")
	c.Flags().StringVar(&request.Build, "build", "", "approve only this `build`")
	c.Flags().StringVar(&request.Commit, "commit", "", "approve only the release that shipped this `commit`")
	c.Flags().StringVar(&request.Rollout, "rollout", "", "approve only the release that this `rollout` took through the stage before")
	return a.onService(c)
}

// describeApproved says what a rollout's release brings to the stage at whose gate it was waiting.
func describeApproved(r *api.Rollout, stages []*api.StageStatus) string {
	for _, stage := range stages {
		for _, gate := range stage.Waiting {
			if gate.Rollout == r.Id {
				return describeAtGate(stage, gate)
			}
		}
	}
	return describeChange(r.Release, r.Previous)
}

func describeAtGate(stage *api.StageStatus, gate *api.GateStatus) string {
	release := &api.Release{Build: gate.Build, Commit: gate.Commit, BuiltFrom: gate.BuiltFrom, Without: gate.Without}
	return fleet.DescribeDifference(describeRelease(release), "new", gate.Build == stage.StableBuild, gate.ChangedSettings)
}

// addStages adds a row for each stage, and one for each release at its gate.
func addStages(t *table, stages []*api.StageStatus) {
	for _, stage := range stages {
		text := fmt.Sprintf("%s on %s", count(stage.Hosts, "host"), describeStable(stage))
		if stage.Rollout != "" {
			text += "; rollout " + stage.Rollout + " is running"
		}
		if len(stage.OlderSecrets) > 0 {
			text += "; has an older version of secret " + strings.Join(stage.OlderSecrets, ", ")
		}
		t.add("Stage "+stage.Name, text)
		for _, gate := range stage.Waiting {
			text = fmt.Sprintf("at its gate since %s: %s, waiting for %s", when(gate.Since), describeAtGate(stage, gate), gate.WaitingFor)
			if gate.ApprovedBy != "" {
				text += "; approved by " + gate.ApprovedBy
			}
			t.add("", text)
		}
	}
}

func describeStable(stage *api.StageStatus) string {
	if stage.StableBuild == "" {
		return describeRelease(nil)
	}
	return describeRelease(&api.Release{Build: stage.StableBuild, Commit: stage.StableCommit, BuiltFrom: stage.StableBuiltFrom, Without: stage.StableWithout})
}

// addCommitStages adds a row for each stage that a commit has to go through.
func addCommitStages(t *table, found *api.GetCommitResponse) {
	for _, stage := range found.Stages {
		text := stageName(stage.State)
		if stage.State == "at_gate" {
			text += ", waiting for " + stage.WaitingFor
		}
		if stage.NeedsApproval {
			text += fmt.Sprintf(": run `fleetwave approve %s --stage %s --build %s`", found.Service, stage.Name, short(stage.Build))
		}
		t.add("  in "+stage.Name, text)
	}
}

// inStage names a rollout's stage for a message, if it has one.
func inStage(r *api.Rollout) string {
	if r.Stage == "" {
		return ""
	}
	return " in stage " + r.Stage
}

// A stagePlan is one stage of a plan.
type stagePlan struct {
	Name  string `json:"name"`
	Hosts int    `json:"hosts"`
	Waves []int  `json:"waves"`
	// Gate says what a release waits for before it enters the stage.
	Gate string `json:"gate,omitempty"`
}

func planStages(service *api.Service, hosts []*api.HostStatus) []stagePlan {
	if len(service.Stages) == 0 {
		return nil
	}
	stages := make([]stagePlan, len(service.Stages))
	canaries := canariesAmong(service, hosts)
	for _, h := range hosts {
		if h.Node.ExcludedBecause == "" && !canaries.Contains(h.Node.Number) {
			stages[fleet.StageOf(service.Stages, h.Node)].Hosts++
		}
	}
	for i, stage := range service.Stages {
		stages[i].Name, stages[i].Gate = stage.Name, fleet.DescribeGate(stage)
		stages[i].Waves = waveSizes(&api.Rollout{Policy: service.Policy, HostCount: uint32(stages[i].Hosts)})
	}
	return stages
}

func (p stagePlan) String() string {
	text := fmt.Sprintf("%s, in waves of %v", count(p.Hosts, "host"), p.Waves)
	if p.Hosts == 0 {
		text = "no host, so releases will wait here"
	}
	if p.Gate != "" {
		text += "; after " + p.Gate
	}
	return text
}
