package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestBugEmptyAndRepeatedArgumentsDeleteOtherRows(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir(), "--servers", "1")
	c.run("table create t r")
	for _, key := range []string{"a", "b", "c", "d"} {
		c.run("put t %s r:a=old --timestamp 1000", key)
		c.run("put t %s r:a=new --timestamp 2000", key)
	}
	c.run("backup create t b")
	equal(t, "one column, written in two ways", c.cells(`get t a --column r:a --column r:\x61 --versions 2`), "a/r:a=new a/r:a=old")

	before := c.cells("scan t")
	for command, phrase := range map[string]string{
		"table drop-rows t --start c --end=":                  "--end is empty",
		"table drop-rows t --start= --end c":                  "--start is empty",
		"table drop-rows t --prefix= --start c":               "--prefix is empty",
		"table drop-rows t --prefix= --all":                   "--prefix is empty",
		"table drop-rows t --prefix a --prefix b":             "only one value",
		"table drop-rows t --start a --end b --end d":         "only one value",
		"table alter t --set r:versions=9 --set r:versions=1": "two rules",
		"table create u r --protected false":                  "with '='",
		"backup create t other --keep 30d --keep 1s":          "only one value",
		"backup copy-out b ":                                  "names no place",
		"backup copy-out b s3:/bucket/x":                      "names no place",
		"table drop t --cluster other":                        "only one value",
	} {
		c.tern(strings.Split(command, " ")...).fails(phrase)
	}

	// The default cluster must not stand in for one whose name is missing.
	dir := t.TempDir()
	must(t, os.Symlink(filepath.Dir(c.file()), filepath.Join(dir, "tern-data")))
	for _, flag := range []string{"--cluster=", "--masters="} {
		start(t, dir, nil, binary(t), flag, "table", "drop", "t").fails("is empty")
	}
	equal(t, "the rows", c.cells("scan t"), before)
}

func TestBugForgetStorePrintsNothing(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir(), "--servers", "1", "--stores", "4")
	c.kill("store-4")
	var p *process
	eventually(t, "the storage node is seen to be down", func() bool {
		p = c.tern("forget-store", "store-4", "--json")
		return p.exitCode() == 0
	})
	equal(t, "forget-store --json", p.stdout.String(), `{"ok":true}`+"\n")
}
