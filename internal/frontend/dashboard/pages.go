package dashboard

import (
	"bytes"
	"embed"
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"path"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

var (
	//go:embed static
	staticFiles embed.FS
	//go:embed templates
	templateFiles embed.FS
)

// page is a view model and the name of the template that renders it.
type page struct {
	templateName string
	model        any
	// redirect, if set, is the relative URL of the page to show instead.
	redirect string
}

type errorModel struct {
	Message       string
	IsUnavailable bool
}

// pageHandler loads and renders the pages. All are in one URL directory, so their links are relative.
type pageHandler struct {
	cluster   Cluster
	templates *template.Template
	repair    repairTracker
	uploads   uploadTracker

	hourRates, shortRates rateCache
}

func newPageHandler(cluster Cluster) http.Handler {
	h := &pageHandler{cluster: cluster, templates: parseTemplates()}
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", h.servePage(h.loadOverview))
	mux.Handle("GET /site", h.servePage(h.loadSite))
	mux.Handle("GET /damaged", h.servePage(h.loadDamagedFiles))
	mux.HandleFunc("GET /damaged.csv", h.exportDamagedFiles)
	mux.Handle("GET /files", h.servePage(h.loadPath))
	mux.Handle("GET /static/{name}", http.FileServerFS(staticFiles))
	return mux
}

func parseTemplates() *template.Template {
	return template.Must(template.New("").Funcs(template.FuncMap{
		"escapeText":     terminal.EscapeText,
		"formatSize":     terminal.FormatSize,
		"formatDuration": terminal.FormatDuration,
		"formatNumber":   humanize.Comma,
		"formatPercent":  formatPercent,
		"formatTime":     func(t time.Time) string { return t.UTC().Format(time.DateTime + " MST") },
		"isPath":         path.IsAbs,
		"getTime":        time.Now,
	}).ParseFS(templateFiles, "templates/*"))
}

func (h *pageHandler) servePage(load func(*http.Request) (page, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		loaded, err := load(request)
		if err != nil {
			loaded = page{templateName: "error.html", model: errorModel{err.Error(), errors.Is(err, client.ErrUnavailable)}}
		}
		if loaded.redirect != "" {
			// http.Redirect would make the URL absolute, without the secret that has been stripped from the request.
			writer.Header().Set("Location", loaded.redirect)
			writer.WriteHeader(http.StatusSeeOther)
			return
		}
		var body bytes.Buffer
		if err := h.templates.ExecuteTemplate(&body, loaded.templateName, loaded.model); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		writer.Header().Set("Content-Type", "text/html; charset=utf-8")
		writer.WriteHeader(getStatusCode(err))
		_, _ = body.WriteTo(writer) // fails only if the browser has disconnected
	}
}

func getStatusCode(err error) int {
	switch {
	case err == nil:
		return http.StatusOK
	case errors.Is(err, client.ErrInvalid):
		return http.StatusBadRequest
	case errors.Is(err, client.ErrNotFound):
		return http.StatusNotFound
	case errors.Is(err, client.ErrUnavailable):
		return http.StatusServiceUnavailable
	default:
		return http.StatusBadGateway
	}
}

// formatPercent rounds down, so that 100% means complete.
func formatPercent(part, total int64) string {
	return fmt.Sprintf("%d%%", int(100*float64(part)/float64(max(total, 1))))
}
