package members

import "github.com/fleetwave/fleetwave/api"

// Apply carries out a command about nodes, tokens, keys or access, or rejects it and changes nothing. It reports false for any other kind.
func (reg Editor) Apply(cmd *api.Command) (handled bool, err error) {
	switch kind := cmd.Kind.(type) {
	case *api.Command_Introduce:
		reg.introduce(kind.Introduce)
	case *api.Command_MoveNode:
		err = reg.moveNode(kind.MoveNode)
	case *api.Command_ChangeNode:
		err = reg.changeNode(cmd.By, kind.ChangeNode)
	case *api.Command_ReviewExclusions:
		err = reg.reviewExclusions(kind.ReviewExclusions)
	case *api.Command_EndDrains:
		err = reg.endDrains(kind.EndDrains)
	case *api.Command_Leave:
		err = reg.leave(kind.Leave)
	case *api.Command_ChangeController:
		err = reg.changeController(cmd.By, kind.ChangeController)
	case *api.Command_CreateToken:
		err = reg.createToken(cmd.By, kind.CreateToken)
	case *api.Command_RevokeTokens:
		reg.Data().Tokens = nil
		reg.ReissueMemberList(func(r *api.MemberList) { r.TokenRevocations++ })
		reg.Record(cmd.By, "revoked every token")
	case *api.Command_SetAccess:
		err = reg.setAccess(cmd.By, kind.SetAccess)
	case *api.Command_SetRecoveryKey:
		err = reg.setRecoveryKey(cmd.By, kind.SetRecoveryKey)
	case *api.Command_SetLimits:
		err = reg.setLimits(cmd.By, kind.SetLimits)
	case *api.Command_FinishUpgrade:
		reg.finishUpgrade(cmd.By, kind.FinishUpgrade)
	case *api.Command_RotateKeys:
		err = reg.rotateKeys(cmd.By, kind.RotateKeys)
	case *api.Command_RetireKeys:
		err = reg.retireKeys(cmd.By, kind.RetireKeys)
	default:
		return false, nil
	}
	return true, err
}
