package mount

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
)

func TestExtentIsMissingOnlyForAReadThatBeganAfterTheCatalogAnswered(t *testing.T) {
	shared, hasCatalogAnswered := &fileSystem{Config: Config{Client: &client.Client{}}}, false
	synctest.Test(t, func(t *testing.T) {
		for _, isRetryExpected := range []bool{true, false} {
			// Stat answers for an invalid path at once, without a request.
			require.Equal(t, isRetryExpected, shared.shouldRetryRead(t.Context(), "\x00", &client.MissingExtentsError{}, &hasCatalogAnswered))
		}
	})
}
