package day

import "strings"

// An Act is something that happens on an ordinary day. That of an order begins with "fleetwave".
type Act string

// IsOrder reports whether a Team makes a request of the act. Whoever plays the day carries out the others.
func (a Act) IsOrder() bool { return strings.HasPrefix(string(a), "fleetwave ") }

// What authors do.
const (
	Merge            Act = "merge a commit"
	MergeBad         Act = "merge a commit that crashes"
	MergeUnbuildable Act = "merge a commit that does not build"
	MergeFix         Act = "merge a fix for everything"
	MergeDependant   Act = "merge a commit with Depends-On"
	MergeIgnored     Act = "merge a commit outside source.paths"
	Revert           Act = "revert a commit"
	ForcePush        Act = "force-push a commit in place of the newest"
)

// What else happens.
const (
	// Rest waits until the fleet has nothing left to do, and then looks at all of it.
	Rest          Act = "rest"
	RestartLeader Act = "restart the leader"
	RebootHost    Act = "reboot a host"
	Backup        Act = "back up"
	Restore       Act = "restore the last backup"
)

// The orders.
const (
	Apply             Act = "fleetwave apply"
	ApplyBad          Act = "fleetwave apply, with a setting that crashes"
	ApplyHeld         Act = "fleetwave apply --hold"
	ApplyStale        Act = "fleetwave apply, from the operator's own old copy"
	ApplyAgain        Act = "fleetwave apply, unchanged"
	ApplyMove         Act = "fleetwave apply, with other data or another user"
	ApplyToken        Act = "fleetwave apply, adding or removing the second secret"
	ApplyMended       Act = "fleetwave apply --take-back, with nothing that crashes"
	SetSecret         Act = "fleetwave secret set"
	SetSecretBad      Act = "fleetwave secret set, to a value that crashes"
	SetSecretAgain    Act = "fleetwave secret set, to the value that it was last given"
	DeleteSecret      Act = "fleetwave secret delete"
	Ship              Act = "fleetwave ship"
	ShipBad           Act = "fleetwave ship, of a program that crashes"
	ShipKilled        Act = "fleetwave ship, by a client that orders first and is killed before its upload"
	ShipBuild         Act = "fleetwave ship --build --despite-freeze"
	ShipCommit        Act = "fleetwave ship --commit"
	Rollback          Act = "fleetwave rollback"
	RollbackNamed     Act = "fleetwave rollback --rollout"
	RollbackTo        Act = "fleetwave rollback --to"
	RollbackStage     Act = "fleetwave rollback --stage"
	RollbackStopFirst Act = "fleetwave rollback --stop-first"
	RollbackSecret    Act = "fleetwave rollback --secret"
	Approve           Act = "fleetwave approve"
	ApproveBuild      Act = "fleetwave approve --build"
	ApproveForLast    Act = "fleetwave approve --build --stage, for the last stage"
	ApproveRollout    Act = "fleetwave approve --rollout"
	Pause             Act = "fleetwave pause"
	Resume            Act = "fleetwave resume"
	Promote           Act = "fleetwave promote"
	Abort             Act = "fleetwave abort"
	Hold              Act = "fleetwave hold"
	Free              Act = "fleetwave free"
	Rebuild           Act = "fleetwave rebuild"
	Accept            Act = "fleetwave accept"
	Freeze            Act = "fleetwave freeze"
	Thaw              Act = "fleetwave thaw"
	ThawAnyway        Act = "fleetwave thaw --all --ship-again --replace-hotfix"
	Set               Act = "fleetwave set"
	FreezeFleet       Act = "fleetwave freeze --fleet"
	ThawFleet         Act = "fleetwave thaw --fleet --all"
	Hotfix            Act = "fleetwave hotfix"
	EndHotfix         Act = "fleetwave hotfix --end"
	Try               Act = "fleetwave try"
	EndTryouts        Act = "fleetwave try --end"
	Restart           Act = "fleetwave restart"
	RestartOne        Act = "fleetwave restart HOST"
	CancelRestart     Act = "fleetwave restart --cancel"
	Pin               Act = "fleetwave pin"
	Unpin             Act = "fleetwave unpin"
	Drain             Act = "fleetwave hosts drain"
	Undrain           Act = "fleetwave hosts undrain"
	EndNamedHotfix    Act = "fleetwave hotfix REF --end"
	UndrainAll        Act = "fleetwave hosts undrain --all"
	UnpinAll          Act = "fleetwave unpin --all"
	Unbar             Act = "fleetwave unbar"
	Keep              Act = "fleetwave keep --thaw"
)

// acts says how often each act is drawn. A change to it changes the day of every seed.
var acts = []struct {
	act    Act
	weight int
}{
	{Merge, 6}, {MergeBad, 1}, {MergeUnbuildable, 1}, {MergeFix, 3}, {MergeDependant, 2}, {MergeIgnored, 1}, {Revert, 2}, {ForcePush, 2},
	{Rest, 4}, {RestartLeader, 1}, {RebootHost, 1}, {Backup, 2}, {Restore, 1},
	{Apply, 5}, {ApplyBad, 1}, {ApplyHeld, 3}, {ApplyStale, 2}, {ApplyAgain, 1}, {ApplyMove, 1}, {ApplyToken, 2}, {ApplyMended, 1},
	{SetSecret, 5}, {SetSecretBad, 1}, {SetSecretAgain, 2}, {DeleteSecret, 1},
	{Ship, 3}, {ShipBad, 1}, {ShipKilled, 1}, {ShipBuild, 3}, {ShipCommit, 1},
	{Rollback, 3}, {RollbackNamed, 3}, {RollbackTo, 2}, {RollbackStage, 1}, {RollbackStopFirst, 1}, {RollbackSecret, 2},
	{Approve, 5}, {ApproveBuild, 2}, {ApproveRollout, 2}, {Pause, 1}, {Resume, 1}, {Promote, 1}, {Abort, 2},
	{Hold, 4}, {Free, 2}, {Rebuild, 1}, {Accept, 0}, {Freeze, 1}, {Thaw, 3}, {ThawAnyway, 4}, {Unbar, 1}, {Keep, 1},
}
