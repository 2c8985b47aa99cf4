package depot

import (
	"io"
	"net/http"
	"time"
)

// peerIdleTimeout ends a data request whose peer neither sends nor receives, so
// that it does not hold space and files for ever.
const peerIdleTimeout = 2 * time.Minute

// exchange reads a request's body and writes its response, each under peerIdleTimeout.
type exchange struct {
	http.ResponseWriter
	body       io.Reader
	controller *http.ResponseController
}

func newExchange(writer http.ResponseWriter, request *http.Request) exchange {
	return exchange{ResponseWriter: writer, body: request.Body, controller: http.NewResponseController(writer)}
}

func (e exchange) Read(buffer []byte) (int, error) {
	_ = e.controller.SetReadDeadline(time.Now().Add(peerIdleTimeout))
	count, err := e.body.Read(buffer)
	if err == io.EOF {
		// The server now reads only to notice a disconnect, and a timeout would look like one.
		_ = e.controller.SetReadDeadline(time.Time{})
	}
	return count, err
}

// Unwrap lets an [http.ResponseController] reach the response.
func (e exchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }

func (e exchange) Write(data []byte) (int, error) {
	_ = e.controller.SetWriteDeadline(time.Now().Add(peerIdleTimeout))
	return e.ResponseWriter.Write(data)
}
