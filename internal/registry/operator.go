package registry

import (
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/commandid"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// EncodeOperatorCommand returns command, which may be empty, in a form that takes effect at most once, and only if no
// other command of the operator was applied after id.AfterIndex.
func EncodeOperatorCommand(id commandid.ID, command []byte) []byte {
	// Concatenated messages decode as their union.
	return keyspace.AppendMessage(slices.Clip(command), &registrypb.Command{OperatorCommandId: &registrypb.OperatorCommandId{AfterIndex: id.AfterIndex, Nonce: id.Nonce}})
}

func (t *transaction) applyOperatorCommand(command *registrypb.Command, entry *statemachine.Entry) (result Result, err error) {
	id, lastIndex := command.GetOperatorCommandId(), t.settings.OperatorIndex
	switch {
	case CommitIndex(id.GetAfterIndex()) >= entry.Index:
		return Result{}, apierror.New(apierror.FailedPrecondition, "the command id names commit index %d, but the last one is %d", id.GetAfterIndex(), entry.Index-1)
	case CommitIndex(id.GetAfterIndex()) >= lastIndex:
	case id.GetNonce() == t.settings.OperatorNonce:
		return Result{CommitIndex: lastIndex}, nil
	default:
		return Result{}, apierror.New(apierror.Superseded,
			"the command was issued at commit index %d, and another command of the operator was applied at %d", id.GetAfterIndex(), lastIndex)
	}
	if command.GetKind() != nil {
		result, err = t.dispatchCommand(command, entry)
	}
	edited := t.editSettings()
	if edited.OperatorIndex, edited.OperatorNonce = entry.Index, id.GetNonce(); err != nil {
		edited.OperatorNonce = 0
	}
	return result, err
}

// CheckOperatorCommand returns Superseded unless the operator's last command has id. v must reflect the command with id.
func (v *View) CheckOperatorCommand(id commandid.ID) error {
	if v.settings.OperatorNonce != id.Nonce {
		return apierror.New(apierror.Superseded, "the command is abandoned, because a later command of the operator was applied at commit index %d", v.settings.OperatorIndex)
	}
	return nil
}
