package accidents

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/terntables/tern"
)

// B238. The dead master's lease outlasts both commands.
func TestBugADeadMasterCountsTowardsTheQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3, masterFlags: []string{"--lease=60s"}})
	var status tern.Status
	out, err := c.run(timeout, nil, "status", "--json")
	c.must("asking for the status", err)
	c.must("reading the status", json.Unmarshal(out, &status))
	others := slices.DeleteFunc(slices.Clone(threeMasters), func(name string) bool { return name == status.Leader })
	_, err = c.run(timeout, nil, "safe-to-stop", others[0], "--wait", "50s")
	c.must("waiting for all masters", err)
	c.crash(others[1])
	for _, command := range []string{"safe-to-stop", "remove-master"} {
		if out, err := c.run(timeout, nil, command, others[0]); err == nil {
			t.Errorf("%s is dead, and tern %s says %q", others[1], command, out)
		}
	}
	c.mustServe()
}
