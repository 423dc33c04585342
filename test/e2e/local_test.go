package e2e

import (
	"fmt"
	"os"
	"regexp"
	"syscall"
	"testing"

	"github.com/terntables/tern/internal/app/local"
)

// The benchmarks start their clusters this way, and trust it to pin the nodes.
func TestLocalClusterPinsAndRestartsNodes(t *testing.T) {
	t.Parallel()
	var cpu string // Stays empty on a system that cannot pin.
	own, _ := os.ReadFile("/proc/self/status")
	if found := regexp.MustCompile(`Cpus_allowed_list:\s*(\d+)`).FindSubmatch(own); found != nil {
		cpu = string(found[1])
	}
	c, err := local.Start(t.Context(), local.Options{
		Binary: binary(t), Dir: t.TempDir(), Servers: 1, CPUs: cpu, ServerArgs: []string{"--pprof"},
	})
	must(t, err)
	t.Cleanup(c.Stop)

	before := c.WithRole(local.Server)[0]
	must(t, c.Restart(t.Context(), before.Name))
	saved, err := local.Load(c.ManifestPath())
	must(t, err)
	after := saved.WithRole(local.Server)[0]
	equal(t, "the old process", syscall.Kill(before.PID, 0), error(syscall.ESRCH))
	equal(t, "the new process", syscall.Kill(after.PID, 0), nil)
	_, profiles := httpGet(after.HTTP, "/debug/pprof/")
	contains(t, "the server's profiles", profiles, "goroutine")
	if cpu != "" {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", after.PID))
		must(t, err)
		contains(t, "the server's status", string(status), "Cpus_allowed_list:\t"+cpu+"\n")
	}
}
