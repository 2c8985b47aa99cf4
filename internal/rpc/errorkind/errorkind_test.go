package errorkind

import (
	"errors"
	"fmt"
	"io/fs"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

func TestMostSevereKindWinsInAnyOrder(t *testing.T) {
	notFound := fmt.Errorf("first: %w", connect.NewError(connect.CodeNotFound, errors.New("absent")))
	unavailable := connect.NewError(connect.CodeUnavailable, errors.New("outcome unknown"))
	for _, joined := range []error{errors.Join(notFound, unavailable), errors.Join(unavailable, notFound)} {
		err := Classify(joined)
		require.ErrorIs(t, err, ErrUnavailable)
		require.NotErrorIs(t, err, ErrNotFound)
		require.NotErrorIs(t, err, fs.ErrNotExist)
		require.ErrorContains(t, err, "first: absent")
		require.NotContains(t, err.Error(), "unavailable:")
	}
	require.Equal(t, ErrUnavailable, GetKind(errors.Join(Classify(notFound), Classify(unavailable))))
}

func TestKindsMatchTheirEquivalentsInPackageFS(t *testing.T) {
	for code, expected := range map[connect.Code]error{
		connect.CodeNotFound: fs.ErrNotExist, connect.CodePermissionDenied: fs.ErrPermission, connect.CodeInvalidArgument: fs.ErrInvalid,
	} {
		require.ErrorIs(t, Classify(connect.NewError(code, errors.New("failure"))), expected)
	}
	require.NoError(t, GetKind(fs.ErrNotExist), "a missing local file is not a missing remote path")
}
