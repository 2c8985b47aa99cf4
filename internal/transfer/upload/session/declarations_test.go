package session

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLongDeclarationStaysIncompleteUntilItsLastUpdate(t *testing.T) {
	declaration := &Declaration{WithdrawnNames: []string{"gone"}, ConfirmedNames: []string{"saved"}, Names: []string{"a", "b", "c"}}
	var updates []string
	for isDone := false; !isDone; {
		update, _, isLast := declaration.takeUpdate(3)
		sent := update.GetDeclaration()
		updates, isDone = append(updates, fmt.Sprintf("%s %s %s", sent.GetWithdrawnNames(), sent.GetConfirmedNames(), sent.GetNames())), isLast
	}
	require.Equal(t, []string{"[gone] [saved] [a ./]", "[] [./] [b c]"}, updates)
}
