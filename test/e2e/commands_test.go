package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestTableCommands(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	equal(t, "no tables", c.run("table list --json"), "[]\n")
	c.tern("table", "create", "t", "a", "b:versions=2 or age=30d", "--protected").succeeds()
	equal(t, "describe", c.run("table describe t --json"),
		`{"name":"t","families":[{"name":"a","rule":"never"},{"name":"b","rule":"versions=2 or age=30d"}],"protected":true}`+"\n")
	contains(t, "describe", c.run("table describe t"), "versions=2 or age=30d", "protected")
	contains(t, "list", c.run("table list"), "a b")

	c.tern("table", "drop", "t").fails("protect")
	c.run("put t k a:q=old")
	c.run("table alter t --protected=false")
	c.run("table alter t --drop a --add a:age=1h --set b:versions=1")
	equal(t, "list", c.run("table list --json"),
		`[{"name":"t","families":[{"name":"a","rule":"age=1h0m0s"},{"name":"b","rule":"versions=1"}],"protected":false}]`+"\n")
	c.run("table alter t --bloom-filters=false")
	contains(t, "describe", c.run("table describe t"), "without Bloom filters")
	c.run("put t k b:q=1 --timestamp 1000")
	c.run("put t k b:q=2 --timestamp 2000")
	equal(t, "after a drop and a new rule", c.cells("scan t"), "k/b:q=2")

	equal(t, "drop", c.run("table drop t --json"), `{"ok":true}`+"\n")
	c.run("table create t b")
	equal(t, "a new table of the same name", c.cells("scan t"), "")
}

func TestDataCommands(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	c.run("table create t f g --cut b")
	c.run("put t a f:x=1 f:y=2 g:=3=4 --timestamp 1000")
	c.run("put t a f:x=5 --timestamp 2027-01-15T08:00:00Z")
	c.run("put t b1 f:x=6")
	c.run("put t b2 f:x=7")
	c.run(`put t \xff\x00 f:\x3d=\xfe\x5c --timestamp 7`)

	equal(t, "get for people", c.run("get t a --column f:x"),
		"a\n  f:x  2027-01-15T08:00:00.000000Z  5\n  f:x  1970-01-01T00:00:00.001000Z  1\n")
	equal(t, "get for scripts", c.run(`get t \xFF\x00 --json`),
		`{"key":"\\xff\\x00","cells":[{"family":"f","qualifier":"=","timestamp":7,"value":"\\xfe\\x5c"}]}`+"\n")
	reads := func() {
		for command, want := range map[string]string{
			"get t a":              "a/f:x=5 a/f:x=1 a/f:y=2 a/g:=3=4",
			"get t a --versions 1": "a/f:x=5 a/f:y=2 a/g:=3=4",
			"get t a --column g --column f:y --column g:": "a/f:y=2 a/g:=3=4",
			"scan t --prefix b":                           "b1/f:x=6 b2/f:x=7",
			"scan t --start b1 --end b2":                  "b1/f:x=6",
			"scan t --reverse --limit 2":                  `\xff\x00/f:==\xfe\x5c b2/f:x=7`,
			"scan t --column g":                           "a/g:=3=4",
			"scan t --prefix nothing":                     "",
		} {
			equal(t, command, c.cells("%s", command), want)
		}
	}
	reads()
	c.run("flush t")
	c.run("compact t")
	reads()

	c.run("delete t a f:x g")
	c.run("delete t b1")
	equal(t, "after deletes", c.cells("scan t --end c"), "a/f:y=2 b2/f:x=7")
	c.tern("get", "t", "b1").fails("no cells")

	contains(t, "check", c.run("check"), "All is well")
	contains(t, "check --json", c.run("check --wait 60s --json"), `"problems":[]`)
	contains(t, "status", c.servedStatus(), "Nothing needs a person", "master-1 leads", "3 of 3 storage nodes")
	contains(t, "status", c.run("status --all"), "server-3", "store-3")
}

func TestAggregateAndDropRowsCommands(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	c.run("table create t n=sum:versions=1 --cut b5")
	c.run("table alter t --add top=max")
	contains(t, "describe", c.run("table describe t --json"), `{"name":"n","rule":"versions=1","aggregate":"sum"}`)
	for _, key := range []string{"a", "a", "b1", "b9"} {
		c.run("add t %s n:q=33 top:q=65 top:q=-1", key)
	}
	c.tern("put", "t", "a", "n:q=1").fails("add to its cells")
	c.tern("table", "drop-rows", "t").fails("which rows")
	c.run("table drop-rows t --prefix b")
	const zeros = `\x00\x00\x00\x00\x00\x00\x00`
	equal(t, "what is left", c.cells("scan t"), "a/n:q="+zeros+"B a/top:q="+zeros+"A")
}

func TestBackupCommands(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	c.run("table create t f:versions=1 --cut b")
	c.run("put t a f:q=before")
	contains(t, "create", c.run("backup create t monday --keep 30d"), "2 tablets")
	c.run("put t a f:q=after")
	c.run("backup copy monday january")
	c.run("backup keep monday forever")
	c.tern("backup", "keep", "monday", "soon").fails("30d")
	contains(t, "list", c.run("backup list"), "january", "monday", "never")
	c.run("backup delete monday")
	contains(t, "list --json", c.run("backup list --json"), `[{"name":"january","table":"t","copy_of":"monday",`)
	c.tern("backup", "restore", "january", "t").fails("already exists")
	c.run("backup restore january u --keep-rules")
	equal(t, "restored", c.cells("scan u"), "a/f:q=before")
	contains(t, "rules", c.run("table describe u"), "versions=1")
	contains(t, "check", c.run("check"), "All is well")
}

type tablet struct{ Start, End, Server string }

func TestTabletCommands(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	l := newLedger(c)
	tablets := func() []tablet { return decode[[]tablet](t, c.run("tablets ledger --json")) }
	bounds := func() (s string) {
		for _, tab := range tablets() {
			s += fmt.Sprintf("[%s,%s)", tab.Start, tab.End)
		}
		return s
	}
	equal(t, "initial cuts", bounds(), "[,62)[62,63)[63,)")
	contains(t, "tablets --json", c.run("tablets ledger --json"), `[{"start":"","end":"62","server":"server-`)
	contains(t, "tablets", c.run("tablets ledger"), "(first)", "(last)", "server-")

	c.run(`split ledger a\xff`)
	equal(t, "after a split", bounds(), "[,61ff)[61ff,62)[62,63)[63,)")
	for _, server := range []string{"server-1", "server-2"} {
		c.run("move ledger b5 %s", server)
		equal(t, "after a move", tablets()[2].Server, server)
		l.extend(c)
	}
	c.run("move ledger c server-3")
	c.run("merge ledger b5")
	equal(t, "after a merge", bounds(), "[,61ff)[61ff,62)[62,)")
	l.extend(c)

	c.tern("split", "ledger", "b").fails()
	c.tern("split", "ledger", "").fails()
	c.tern("merge", "ledger", "z").fails()
	c.tern("move", "ledger", "b", "server-9").fails("server-9")
	equal(t, "after refusals", bounds(), "[,61ff)[61ff,62)[62,)")
	c.run("check --wait 60s")
}

func TestBadInputIsExplainedAndChangesNothing(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	c.run("table create t f")
	long := strings.Repeat("k", 5000)
	for command, phrase := range map[string]string{
		"nonsense":                           "unknown command",
		"stop":                               "tern --help",
		"create table u":                     "\ttable",
		"settings --automatic false":         "--flag=false",
		"scan t --column speed":              `no family "speed"`,
		"get t k --column f --column g:q":    `no family "g"`,
		"table create u f:age=1d,versions=1": `"or" or "and"`,
		"import rows.csv t":                  `the file "t"`,
		"table nonsense":                     "unknown command",
		"backup nonsense":                    "tern backup --help",
		"scan t --nonsense":                  "tern scan --help",
		"get t":                              "tern get TABLE KEY",
		"flush t u":                          "tern flush TABLE",
		"table create t f":                   "already",
		"table create a/b f":                 "bad table name",
		"table create u f!":                  "bad family name",
		"table create u f f":                 "already",
		"table create u f:age=1":             "age=30d",
		`table create u f --cut \x1`:         "two hex digits",
		"table create u f --cut " + long:     "4096",
		"table alter t":                      "nothing to change",
		"table alter t --set f":              "no rule",
		"table alter t --add h --add f":      "already",
		"table alter t --drop g":             "no family",
		"table describe absent":              "absent",
		"table alter absent --add f":         "absent",
		"table drop absent":                  "absent",
		"put absent k f:q=v":                 "absent",
		"get absent k":                       "absent",
		"scan absent":                        "absent",
		"delete absent k":                    "absent",
		"tablets absent":                     "absent",
		"flush absent":                       "absent",
		"compact absent":                     "absent",
		"split absent k":                     "absent",
		"merge absent k":                     "absent",
		"move absent k server-1":             "absent",
		"put t k f:q=v g:q=v":                `no family "g"`,
		"put t  f:q=v":                       "empty",
		"put t " + long + " f:q=v":           "4096",
		"put t k f=v":                        "FAMILY:QUALIFIER=VALUE",
		"put t k f:q":                        "FAMILY:QUALIFIER=VALUE",
		"put t k f:q=v --timestamp -5":       "bad timestamp",
		`put t k\xzz f:q=v`:                  "two hex digits",
		"get t ":                             "empty",
		"delete t k g":                       `no family "g"`,
		"scan t --start b --end a":           "after its end",
		"scan t --prefix a --end b":          "either",
		"scan t --limit -1":                  "--limit",
		"split t " + long:                    "4096",
		"check --wait soon":                  "--wait",
	} {
		c.tern(strings.Split(command, " ")...).fails(phrase)
	}
	equal(t, "the tables", c.run("table list --json"), `[{"name":"t","families":[{"name":"f","rule":"never"}],"protected":false}]`+"\n")
	equal(t, "the rows", c.cells("scan t"), "")
	contains(t, "a table with no family", c.run("table create bare"), "tern table alter bare --add")
}

func TestOnlyATimeThatTheClocksShowCanBeConfirmed(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir(), "--servers", "1")
	c.tern("confirm-time", "now").fails("bad time")
	c.tern("confirm-time", time.Now().AddDate(1, 0, 0).Format(time.RFC3339)).fails("no machine's clock is near")
	contains(t, "confirm-time", c.run("confirm-time %s", time.Now().Format(time.RFC3339)), "follow the machines' clocks")
}

func TestAnInterruptedCommandSaysSo(t *testing.T) {
	t.Parallel()
	deaf, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	defer func() { _ = deaf.Close() }()
	p := tern(t, "check", "--wait", "100s", "--masters", deaf.Addr().String())
	conn, err := deaf.Accept()
	must(t, err)
	defer func() { _ = conn.Close() }()
	must(t, p.Cmd.Process.Signal(os.Interrupt))
	p.fails("interrupt")
}

func TestClientsFindTheCluster(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	c := up(t, filepath.Join(home, "tern-data"))
	c.run("table create here f")
	elsewhere, master := t.TempDir(), c.node("master-1").Addr
	right, wrong := []string{"TERN_CLUSTER=" + c.file()}, []string{"TERN_CLUSTER=/nowhere/cluster.json"}
	for _, way := range []struct {
		dir       string
		env, args []string
	}{
		{elsewhere, wrong, []string{"--cluster", c.file(), "table", "list"}},
		{elsewhere, nil, []string{"table", "--cluster", c.dir, "list"}},
		{elsewhere, nil, []string{"table", "list", "--cluster=" + c.file()}},
		{elsewhere, right, []string{"table", "list"}},
		{elsewhere, nil, []string{"--masters", master, "table", "list"}},
		{elsewhere, wrong, []string{"table", "list", "--masters", "127.0.0.1:1," + master}},
		{home, nil, []string{"table", "list"}},
	} {
		p := start(t, way.dir, way.env, append([]string{binary(t)}, way.args...)...)
		contains(t, p.String(), p.succeeds(), "here")
	}

	start(t, home, wrong, binary(t), "status").fails("/nowhere/cluster.json", "tern up")
	tern(t, "status", "--masters", "no-port").fails("host:port")
	tern(t, "status", "--masters", "127.0.0.1:1", "--timeout", "5s").fails("cannot reach", "--listen", "tern up") // Time enough to be refused.
	junk := filepath.Join(elsewhere, "junk.json")
	must(t, os.WriteFile(junk, []byte("{"), 0o600))
	tern(t, "check", "--cluster", junk).fails("malformed")
}

func TestVersionAndHelpNeedNoCluster(t *testing.T) {
	t.Parallel()
	contains(t, "version", tern(t, "version").succeeds(), "tern ")
	contains(t, "version --json", decode[map[string]string](t, tern(t, "version", "--json").succeeds())["go"], "go1")
	contains(t, "help", tern(t, "--help").succeeds(), "Examples:", "bench", "compact")
	contains(t, "completion", tern(t, "completion", "bash").succeeds(), "tern")
}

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
	equal(t, "forget-store --json", p.Stdout.String(), `{"ok":true}`+"\n")
}
