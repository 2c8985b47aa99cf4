package gateway

import (
	"encoding/xml"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
)

func TestSlowOperationSendsWhiteSpaceAndThenItsError(t *testing.T) {
	for _, test := range []struct {
		duration   time.Duration
		status     int
		whiteSpace string
	}{
		{keepAliveInterval / 2, http.StatusServiceUnavailable, ""},
		{keepAliveInterval * 5 / 2, http.StatusOK, "  "},
	} {
		synctest.Test(t, func(t *testing.T) {
			recorder := httptest.NewRecorder()
			r := newResponse(recorder, time.Minute)
			err := r.sendSlowDocument("Result", func() (any, error) {
				time.Sleep(test.duration)
				return nil, client.ErrUnavailable
			})
			r.sendError(convertError(err), "")
			require.Equal(t, test.status, recorder.Code)
			require.Equal(t, xml.Header+test.whiteSpace+"<Error><Code>ServiceUnavailable</Code><Message>catalog unavailable</Message><RequestId>"+r.requestID+"</RequestId></Error>", recorder.Body.String())
		})
	}
}
