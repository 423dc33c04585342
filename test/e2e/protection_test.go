package e2e

import (
	"testing"
	"time"
)

// B145.
func TestCommandsSpareAProtectedTablesDataUnlessForced(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	c.run("table create t r:age=365d v n=sum --protected")
	c.run("put t a r:speed=61 --timestamp %s", time.Now().Add(-5*time.Hour).Format(time.RFC3339))
	c.run("put t a v:q=first --timestamp 2020-01-01T00:00:00Z")
	c.run("put t a v:q=second")
	c.run("add t a n:trips=7")
	c.run("put t b v:q=x")
	c.run("put t c v:q=x")
	all, rules := c.run("scan t --versions 9 --json"), c.run("table describe t --json")

	c.tern("table", "alter", "t", "--add", "new", "--set", "r:age=6m").fails("protected", "--force", "every cell older than 6 minutes")
	c.tern("table", "alter", "t", "--set", "r:age=365d or versions=1").fails("protected", "but the newest 1 version")
	c.tern("table", "alter", "t", "--set", "v:versions=1", "--protected").fails("protected")
	c.tern("table", "alter", "t", "--set", "n:age=90d").fails("protected", "A sum is as old as its timestamp", "1970")
	c.tern("table", "alter", "t", "--drop", "v", "--dry-run").fails("--set alone")
	c.tern("table", "alter", "t", "--set", "missing:age=1d", "--dry-run").fails("no family")
	c.tern("table", "drop-rows", "t", "--all").fails("protected", "--force")
	c.tern("table", "drop-rows", "t", "--prefix", "a").fails("protected", "--force")
	c.tern("delete", "t", "a").fails("protected", "--force")
	c.tern("delete", "t", "a", "r:speed").fails("protected", "--force")
	contains(t, "a dry run", c.run("table alter t --set r:age=6m --dry-run --force"), "not altered", "older than 6 minutes")
	equal(t, "the rules", c.run("table describe t --json"), rules)
	contains(t, "a longer limit", c.run("table alter t --set r:age=400d"), "expires nothing")
	equal(t, "the cells", c.run("scan t --versions 9 --json"), all)

	contains(t, "a forced rule", c.run("table alter t --set r:age=6m --force"), "Altered", "from age=400d to age=6m0s", "older than 6 minutes")
	c.tern("get", "t", "a", "--column", "r").fails()
	c.run("delete t b --force")
	c.run("table drop-rows t --prefix c --force")
	c.tern("get", "t", "b").fails()
	c.tern("get", "t", "c").fails()

	contains(t, "a rule that comes with the end of the protection", c.run("table alter t --protected=false --set v:versions=1"), "newest 1 version")
	contains(t, "an age limit for sums", c.run("table alter t --set n:age=90d --json --force"), `{"ok":true,"expires":["In family n`, "1970")
	c.run("delete t a")
	c.run("table drop-rows t --all")
}

// B227 and B228.
func TestBugASlipInARuleWipesNoTable(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	c.run("table create t r:age=365d stale v n=sum")
	daysAgo := func(n int) string { return time.Now().Add(time.Duration(-24*n) * time.Hour).Format(time.RFC3339) }
	for _, days := range []int{0, 2, 10} {
		c.run("put t a r:speed=61 v:q=x --timestamp %s", daysAgo(days))
	}
	c.run("put t a stale:q=x --timestamp %s", daysAgo(10))
	c.run("add t a n:trips=7")
	all, rules := c.run("scan t --versions 9 --json"), c.run("table describe t --json")

	c.tern("table", "alter", "t", "--protected", "--set", "r:age=9d").fails("protected", "--force")
	c.tern("table", "alter", "t", "--set", "r:age=6m").fails("most of the history", "--force", "older than 6 minutes")
	c.tern("table", "alter", "t", "--set", "stale:age=9d").fails("most of the history")
	c.tern("table", "alter", "t", "--set", "n:age=365d").fails("most of the history", "1970")
	c.tern("table", "alter", "t", "--set", "v:versions=1 or age=30d").fails("most of the history")
	c.tern("table", "drop-rows", "t", "--start", "a", "--end", "a").fails("has no rows")
	equal(t, "the rules", c.run("table describe t --json"), rules)
	c.run("table alter t --set r:age=180d --set v:versions=3")
	equal(t, "the cells", c.run("scan t --versions 9 --json"), all)

	contains(t, "a rule that trims", c.run("table alter t --set r:age=9d"), "older than 9 days.\nAltered")
	c.run("table alter t --set n:age=365d --force")
	c.tern("get", "t", "a", "--column", "n").fails()
}
