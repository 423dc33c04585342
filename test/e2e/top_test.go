package e2e

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/rpc/wire"
)

func TestTopNamesTheTableTabletAndCallerOfLongReads(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir(), "--servers", "2")
	c.run("table create quiet f")
	c.run(`table create heavy f --cut m\x1b`)
	c.run("put heavy z f:q=%s", strings.Repeat("v", 100<<10))
	eventually(t, "top names them", func() bool {
		c.run("get heavy z")
		c.run("put quiet k f:q=v")
		var top wire.Top
		must(t, json.Unmarshal([]byte(c.run("top --json")), &top))
		if len(top.Tables) < 2 || len(top.Tablets) < 2 || len(top.Callers) < 2 {
			return false
		}
		table, tablet, caller := top.Tables[0], top.Tablets[0], top.Callers[0]
		return table.Table == "heavy" && table.ReadBytesPerS > 0 && tablet.StartKey == `m\x1b` && tablet.Server != "" &&
			caller.Table == "heavy" && caller.Host == "127.0.0.1" && caller.ReadBytesPerS > 0
	})
	eventually(t, "its text does too", func() bool {
		c.run("get heavy z")
		return lacks(c.run("top"), []string{"heavy", `m\x1b`, "(last)", "127.0.0.1"}) == nil
	})
}
