package e2e

import (
	"strings"
	"testing"
)

func TestPrintedKeysCanBeTypedBackIn(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir(), "--servers", "1")
	key := `\x00\x0a\x22` + strings.Repeat("k", 100)
	c.run(`table create t f --cut %s --cut \x28last)`, key)
	c.tern("split", "t", key).fails(`"` + key + `"`)
	c.tern("merge", "t", `z\x09`).fails(`"z\x09"`)
	contains(t, "tablets", c.run("tablets t"), `\x28last)`, "(last)")
	contains(t, "tablets --json", c.run("tablets t --json"), `"start_key":"\\x00\\x0a`)

	c.run(`put t a\x20 f:x\x3dy=1`)
	contains(t, "scan", c.run("scan t"), `a\x20`+"\n", `f:x\x3dy`)
	c.tern("table", "drop-rows", "t", "--start", "(first)", "--end", "b").fails("open end")
	c.tern("table", "drop-rows", "t", "--start", `\n`, "--end", "b").fails("backslash")
	equal(t, "the rows", c.cells("scan t"), "a /f:x=y=1")
}
