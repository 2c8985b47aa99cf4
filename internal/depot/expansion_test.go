package depot_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

func TestRequestOfEmptyElementsIsRefusedBeforeItIsDecoded(t *testing.T) {
	t.Parallel()
	const elementCount = 1 << 17
	f := newFixture(t, 1)
	client := f.dialer.NewClient(identity.RoleDepot)
	defer client.CloseIdleConnections()
	for _, test := range []struct{ path, contentType, body string }{
		{pbconnect.DepotServiceAllocateProcedure, "application/proto", strings.Repeat("\x0a\x00", elementCount)},
		{pbconnect.DepotServiceAllocateProcedure, "application/json", `{"items":[{}` + strings.Repeat(",{}", elementCount) + "]}"},
		{pbconnect.DepotServiceFillProcedure, "application/connect+proto", "\x00\x00\x04\x00\x00" + strings.Repeat("\x0a\x00", elementCount)},
		{wire.CachedLoadPath, "application/proto", strings.Repeat("\x1a\x00", elementCount)},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+f.depots[0].Address+test.path, strings.NewReader(test.body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", test.contentType)
		response, err := client.Do(request)
		require.NoError(t, err)
		reply, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Contains(t, string(reply), "too many elements", "%s in %s", test.path, test.contentType)
	}
}
