package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/app/local"
)

// B1116.
func TestBugALeaderWithoutAQuorumLooksWell(t *testing.T) {
	r := newRig(t, local.Options{Masters: 3, Servers: 1})
	leader := r.status().Leader
	for _, n := range r.WithRole(local.Master) {
		if n.Name != leader {
			r.kill(n.Name)
		}
	}
	r.await("the last master says that it does not work", func() error {
		health, _ := httpGet(r.node(leader).HTTP, "/healthz")
		_, metrics := httpGet(r.node(leader).HTTP, "/metrics")
		_, console := httpGet(r.node(leader).HTTP, "/api/overview")
		if health != http.StatusServiceUnavailable || !strings.Contains(metrics, "\ntern_master_leading 0\n") || strings.Contains(console, `"up":true`) {
			return fmt.Errorf("its health is %d, and its console says %.300s", health, console)
		}
		return nil
	})
}
