package connecterror_test

import (
	"errors"
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
)

func TestWireFormKeepsEveryField(t *testing.T) {
	original := apierror.New(apierror.InvalidProof, "path has %d hashes", 3).AtMember(7)
	original.CommitIndex, original.Stored = 42, true

	received := connecterror.Decode(connecterror.Encode(fmt.Errorf("seal: %w", original)))

	require.Equal(t, &apierror.Error{
		Reason:      apierror.InvalidProof,
		Message:     "seal: member 7: path has 3 hashes",
		MemberIndex: new(uint32(7)),
		CommitIndex: 42,
		Stored:      true,
	}, received)
}

func TestReasonDeterminesCodeAndRetryability(t *testing.T) {
	for _, test := range []struct {
		reason      apierror.Reason
		code        connect.Code
		isRetryable bool
	}{
		{apierror.OutcomeUnknown, connect.CodeUnknown, true},
		{apierror.NoQuorum, connect.CodeUnavailable, true},
		{apierror.Overloaded, connect.CodeResourceExhausted, true},
		{apierror.TooManyMembers, connect.CodeInvalidArgument, false},
		{apierror.InsufficientFunds, connect.CodeFailedPrecondition, false},
		{apierror.NotFound, connect.CodeNotFound, false},
		{apierror.Internal, connect.CodeInternal, false},
	} {
		err := apierror.New(test.reason, "message")
		require.Equal(t, test.code, connect.CodeOf(connecterror.Encode(err)), test.reason)
		require.Equal(t, test.isRetryable, apierror.IsRetryable(err), test.reason)
	}
}

func TestConnectionFailureIsNotAnAnswer(t *testing.T) {
	require.Nil(t, connecterror.Decode(connect.NewError(connect.CodeUnavailable, errors.New("connection reset"))))
}
