package explore

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Each service file that people apply, and each version of the secret, has a mark of its own. No program can start with one whose
// mark begins with badMark.
const (
	markVariable, secretVariable = "MARK", "PASSWORD"
	secretName                   = "password"
	badMark                      = "bad"
)

// marksOf returns the marks of the service file and of the secret that some settings come from.
func marksOf(run *api.Run) []string {
	return []string{run.GetEnv()[markVariable], run.GetSecrets()[secretVariable].GetId()}
}

func isBadMark(mark string) bool { return strings.HasPrefix(mark, badMark) }

func hasBadSettings(r *api.Release) bool {
	marks := marksOf(r.Run)
	return isBadMark(marks[0]) || isBadMark(marks[1])
}

func (p *people) newMark(bad bool) string {
	if bad {
		return fmt.Sprint(badMark, "-", p.orders)
	}
	return fmt.Sprint("good-", p.orders)
}

// apply applies the service file as it now is. Unless rollOut is set, it is held for the next build.
func (p *people) apply(bad, rollOut bool) {
	p.spec.Run.Env = map[string]string{markVariable: p.newMark(bad)}
	p.note("an operator applies %s, %v; roll out %t", marksOf(p.spec.Run)[0], p.spec.Run.Replace, rollOut)
	p.order(&api.Command{RollOut: rollOut, Kind: &api.Command_ApplyService{ApplyService: proto.CloneOf(p.spec)}})
}

func (p *people) changeSettings() { p.apply(p.chance(0.3), p.chance(0.6)) }

// changeReplace turns stop-first on and off, so that releases of both kinds meet.
func (p *people) changeReplace() {
	if p.spec.Run.Replace = api.Run_REPLACE_START_FIRST; p.chance(0.7) {
		p.spec.Run.Replace = api.Run_REPLACE_STOP_FIRST
	}
	p.spec.Run.Home = api.Run_HOME_READ_ONLY // Otherwise the first stop-first release would make it data for good.
	p.apply(false, false)
}

func secretOrder(mark string) *api.Command {
	secret := &api.Secret{Service: serviceName, Name: secretName, Id: mark}
	return &api.Command{Service: serviceName, RollOut: true, Kind: &api.Command_SetSecret{SetSecret: secret}}
}

func (p *people) changeSecret() { p.setSecret(p.chance(0.3)) }

func (p *people) setSecret(bad bool) {
	p.note("an operator sets the secret to %s", p.newMark(bad))
	p.order(secretOrder(p.newMark(bad)))
}

func (p *people) rollBackSecret() {
	p.order(&api.Command{Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Secret: secretName}}})
}

// repairSettings makes again the changes that are bad, or that Fleetwave had a reason to leave out. The others must arrive by
// themselves.
func (p *people) repairSettings() {
	marks, changes := marksOf(p.service().Spec.Run), p.checker.changes
	if isBadMark(marks[1]) || changes[marks[1]].undone { // First, since a file is refused while its secret has no usable version.
		p.setSecret(false)
	}
	if isBadMark(marks[0]) || changes[marks[0]].undone {
		p.apply(false, true)
	}
}

// A change is what the checker knows of one mark.
type change struct {
	// held says that it is to wait for the next build.
	held bool
	// dueFirst says that it is the newest file that was not held. Held ones do not take its place on the stable build.
	dueFirst bool
	// undone says that a rollout which brought it to some hosts was undone, and rejected that it was the only change in a rollout
	// that has been shown to have failed.
	undone, rejected bool
}

// noteChange follows the commit of an order that may change the settings.
func (c *checker) noteChange(cmd *api.Command) {
	if spec := cmd.GetApplyService(); spec != nil {
		c.noteMark(marksOf(spec.Run)[0], change{held: !cmd.RollOut, dueFirst: cmd.RollOut})
	} else if secret := cmd.GetSetSecret(); secret != nil {
		c.noteMark(secret.Id, change{})
	}
}

// checkSecretRollback follows each command that is carried out. After a rollback of the secret, no host may be given its newest version.
func (c *checker) checkSecretRollback(cmd *api.Command) {
	svc, takenBack := c.w.service(), c.newestSecret
	c.newestSecret = marksOf(svc.Stable().GetRun())[1]
	if r := svc.Running(); r != nil && r.StageIndex == 0 {
		c.newestSecret = marksOf(r.Release.Run)[1]
	}
	if cmd.GetRollback().GetSecret() == "" || svc.ChangedIndex != c.w.Log.Truth.Index() {
		return
	}
	c.w.counts[SecretRollbacks]++
	for _, r := range fleet.Releases(svc.Goal) {
		if marksOf(r.Run)[1] == takenBack {
			c.w.violate("P5", "the goal keeps the secret %s, which has been rolled back", takenBack)
		}
	}
	bad := c.changes[takenBack]
	bad.undone = true
	c.changes[takenBack] = bad
}

func (c *checker) noteMark(mark string, fresh change) {
	if _, repeated := c.changes[mark]; !repeated && c.w.has[Settings] {
		c.w.counts[SettingsChanges]++
		for earlier, known := range c.changes {
			known.dueFirst = known.dueFirst && !fresh.dueFirst
			c.changes[earlier] = known
		}
		c.changes[mark] = fresh
	}
}

// newMarks lists the marks that a rollout brings to its hosts.
func newMarks(r *api.Rollout) (marks []string) {
	for i, mark := range marksOf(r.Release.Run) {
		if mark != marksOf(r.Previous.GetRun())[i] {
			marks = append(marks, mark)
		}
	}
	return marks
}

// noteUndone follows a rollout that is shown to have been rolled back or withdrawn. A verdict on a bad build in a later stage says
// nothing about the changes that came with it, which had passed the first.
// A file that has been applied since is undone too if it still has the rollout's change of run.replace or run.home.
func (c *checker) noteUndone(r *api.Rollout, newest *api.Run) {
	verdict, marks := r.Ending.Cause == api.Cause_CAUSE_VERDICT, newMarks(r)
	if verdict && r.StageIndex > 0 && !c.w.source.buildOf[r.Release.Build].sound() {
		return
	}
	run, before := r.Release.Run, r.Previous.GetRun()
	if run.Replace != before.GetReplace() && run.Replace == newest.Replace || run.Home != before.GetHome() && run.Home == newest.Home {
		file := c.changes[marksOf(newest)[0]]
		c.changes[marksOf(newest)[0]] = change{held: file.held, dueFirst: file.dueFirst, undone: true}
	}
	for _, mark := range marks {
		known := c.changes[mark]
		known.undone = true
		known.rejected = known.rejected || verdict && len(marks) == 1 && r.Release.Build == r.Previous.GetBuild() && isBadMark(mark)
		c.changes[mark] = known
	}
}

// checkChanges looks at a rollout as it is accepted. A rejected change stays out, as does one that was replaced before it had
// succeeded. A held one waits for a build.
func (c *checker) checkChanges(r *api.Rollout) {
	if bringsSecret(r) && codeOf(r.Release) != codeOf(r.Previous) {
		c.w.violate("P5", "rollout %s changes the secret together with a build or a file, so it could go back with those", r.Id)
	}
	if r.StageIndex > 0 {
		return
	}
	svc := c.w.service()
	succeeded := func(mark string) bool {
		return slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool {
			return r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED && slices.Contains(marksOf(r.Release.Run), mark)
		})
	}
	newest := marksOf(svc.Spec.Run)[0]
	for _, mark := range newMarks(r) {
		goesFirst := c.changes[mark].dueFirst && !succeeded(newest) && r.Release.Build == r.Previous.GetBuild()
		switch known := c.changes[mark]; {
		case !succeeded(mark) && !goesFirst && !slices.Contains(marksOf(svc.Spec.Run), mark):
			c.w.violate("P5", "rollout %s brings the settings %s, which were replaced before they had succeeded", r.Id, mark)
		case known.rejected:
			c.w.violate("P5", "rollout %s brings back the settings %s, which were rejected and have not been made again", r.Id, mark)
		case known.held && r.SettingsOnly:
			c.w.violate("P4", "rollout %s brings the settings %s, which were held for the next build", r.Id, mark)
		}
	}
}

// missingChange names the newest good setting or secret, if hosts lack it although no rollout of it was undone.
func (c *checker) missingChange() string {
	svc := c.w.service()
	for i, mark := range marksOf(svc.Spec.Run) {
		if mark != marksOf(svc.Stable().GetRun())[i] && !c.changes[mark].undone {
			return mark
		}
	}
	return ""
}
