package node

import (
	"context"
	_ "embed" // For the page.
	"html/template"
	"net/http"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/terntables/tern/internal/client"
)

// consoleTimeout is how long the page waits for a leader before it says so.
const consoleTimeout = 2 * time.Second

//go:embed console.html
var consoleHTML string

var consolePage = template.Must(template.New("console").Funcs(template.FuncMap{
	"bytes": func(n int64) string { return humanize.IBytes(uint64(max(n, 0))) },
}).Parse(consoleHTML))

// console is the page at the root of a master's HTTP address.
type console struct {
	master string
	client *client.Client
}

func (c console) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), consoleTimeout)
	defer cancel()
	status, err := c.client.Status(ctx)
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_ = consolePage.Execute(w, map[string]any{"Master": c.master, "Status": status, "Error": err}) // The browser has gone.
}
