package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func TestImportAndExportResume(t *testing.T) {
	t.Parallel()
	const rows = 40_000
	c, dir := up(t, t.TempDir()), t.TempDir()
	c.run("table create t f --cut 1 --cut 2 --cut 3")
	lines := []string{"key,f:v\n", "a bad line\n"}
	for i := range rows {
		lines = append(lines, fmt.Sprintf("%05d,\\xff-%040d\n", i, i))
	}
	source, progress := filepath.Join(dir, "in.csv"), filepath.Join(dir, "in.csv.t.progress")

	// The import reads half of its input from a pipe, and is killed while it waits for more.
	must(t, syscall.Mkfifo(source, 0o600))
	pipe, err := os.OpenFile(source, os.O_RDWR, 0)
	must(t, err)
	defer func() { _ = pipe.Close() }()
	killed := c.tern("import", "t", source, "--escaped")
	go func() { _, _ = pipe.WriteString(strings.Join(lines[:rows/2], "")) }()
	eventually(t, "the import has saved some progress", func() bool {
		saved, _ := os.ReadFile(progress)
		return strings.Contains(string(saved), `"crc"`)
	})
	killed.Kill()
	if saved, _ := os.ReadFile(progress); !strings.Contains(string(saved), `"cluster":"`) { // B596.
		t.Errorf("the progress names no cluster: %s", saved)
	}
	c.run("delete t 00000") // If it comes back, the import has started again.

	must(t, os.Remove(source))
	must(t, os.WriteFile(source, []byte(strings.Replace(strings.Join(lines, ""), "00001,", "0000x,", 1)), 0o600))
	c.tern("import", "t", source, "--escaped").fails("--resume")
	c.tern("import", "t", source, "--resume", "--literal").fails("another job")
	c.tern("import", "t", source, "--escaped", "--resume").fails("not what the earlier run read")
	must(t, os.WriteFile(source, []byte(strings.Join(lines, "")), 0o600))
	resumed := c.tern("import", "t", source, "--escaped", "--resume", "--json")
	resumed.fails("in.csv:2: it has 1 fields", "1 bad line")
	equal(t, "the counts", resumed.Stdout.String(), fmt.Sprintf(`{"bad_lines":1,"cells":%d}`+"\n", rows))
	c.tern("import", "t", source, "--escaped", "--resume").fails("finished")

	// The export runs out of room in the middle of a line.
	target := filepath.Join(dir, "out.jsonl")
	start(t, dir, nil, "/bin/sh", "-c", `ulimit -f 3000; exec "$@"`, "sh", binary(t), "--cluster", c.file(), "export", "t", target).fails("--resume")
	c.run("split t 15")
	export := c.tern("export", "t", target, "--resume")
	contains(t, "the export", export.succeeds()+export.Stderr.String(), "39,999 cells", "give --escaped")
	c.tern("export", "t", target).fails("already")

	text, err := os.ReadFile(target)
	must(t, err)
	exported := slices.Sorted(strings.Lines(string(text)))
	equal(t, "the export is as a scan", strings.Join(exported, "") == c.run("scan t --json"), true)
	stamp := decode[struct{ Cells []struct{ Timestamp int64 } }](t, exported[0]).Cells[0].Timestamp
	equal(t, "the rows", len(exported), rows-1)
	for i, line := range exported {
		if want := fmt.Sprintf(`{"key":"%05d","cells":[{"family":"f","qualifier":"v","timestamp":%d,"value":"\\xff-%040d"}]}`+"\n", i+1, stamp, i+1); line != want {
			t.Fatalf("got %swant %s", line, want)
		}
	}
	left, err := os.ReadDir(dir)
	must(t, err)
	equal(t, "the files that are left", len(left), 2)
}

// stream starts an import from a pipe that stays open, and returns a function that writes to it.
func (c *cluster) stream(t *testing.T, args ...string) (*process, func(string)) {
	source := filepath.Join(t.TempDir(), "pipe")
	must(t, syscall.Mkfifo(source, 0o600))
	pipe, err := os.OpenFile(source, os.O_RDWR, 0)
	must(t, err)
	t.Cleanup(func() { _ = pipe.Close() })
	argv := []string{"/bin/sh", "-c", `exec "$@" <"$0"`, source, binary(t), "--cluster", c.file(), "import", "t", "-", "--format", "csv"}
	return start(t, t.TempDir(), nil, append(argv, args...)...), func(text string) {
		_, err := pipe.WriteString(text)
		must(t, err)
	}
}

func TestImportOfASlowStream(t *testing.T) {
	t.Parallel()
	c, progress := up(t, t.TempDir()), filepath.Join(t.TempDir(), "progress")
	c.run("table create t f")
	has := func(text string) bool { return strings.Contains(c.run("scan t"), text) }

	// A record is written without waiting for more, even if the next has begun.
	first, send := c.stream(t, "--progress-file", progress)
	send("key,f:v\na,first\nb,\"two\nli")
	eventually(t, "the first row is in the table", func() bool { return has("first") })
	send("nes\"\nc,third\n\nd,cut sh")
	eventually(t, "the third row is in the table", func() bool { return has("third") })
	must(t, first.Cmd.Process.Signal(syscall.SIGTERM))
	first.fails("interrupted", "up to line 6", "--resume")
	equal(t, "half a line was imported", has("cut sh"), false)

	// The same text is resumed, though it now comes in other pieces.
	c.run("delete t a")
	second, send := c.stream(t, "--progress-file", progress, "--resume")
	send("key,f:v\na,first\nb,\"two\nlines\"\nc,third\n\nd,cut short\n")
	eventually(t, "the fourth row is in the table", func() bool { return has("cut short") })
	equal(t, "the import started again", has("first"), false)
	must(t, second.Cmd.Process.Signal(syscall.SIGINT))
	second.fails("up to line 7")
}

func TestATimestampInAnotherUnitIsNotTakenForMicroseconds(t *testing.T) {
	t.Parallel()
	c, dir := up(t, t.TempDir()), t.TempDir()
	c.run("table create t f n=sum")
	file := func(name, text string) string {
		path := filepath.Join(dir, name)
		must(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	plain := file("plain.csv", "key,f:v\na,1\n")
	for _, number := range []string{"1800000000", "1800000000000", "1800000000000000000"} {
		c.tern("import", "t", plain, "--timestamp", number).fails("unit", "2027-01-15T08:00:00Z")
		c.tern("put", "t", "a", "f:v=1", "--timestamp", number).fails("unit")
		c.tern("add", "t", "a", "n:v=1", "--timestamp", number).fails("unit")
	}
	c.tern("import", "t", file("rows.csv", "key,timestamp,f:v\na,1800000000,1\n")).fails("rows.csv:2:", "unit")
	equal(t, "the rows", c.run("scan t --json"), "")

	for _, when := range []string{"1800000000s", "1800000000000ms", "1800000000000000us", "1800000000000000000ns", "1800000000000000"} {
		c.run("import t %s --timestamp %s", plain, when)
	}
	equal(t, "the rows", c.run("scan t --json"), `{"key":"a","cells":[{"family":"f","qualifier":"v","timestamp":1800000000000000,"value":"1"}]}`+"\n")

	// An export may hold any timestamp, and must come back as it was.
	cells := file("cells.csv", "key,family,qualifier,timestamp,value\nb,f,v,1800000000,1\n")
	c.tern("import", "t", cells).fails("cells.csv:2:", "--time-unit")
	c.run("import t %s --time-unit us", cells)
	contains(t, "the row", c.run("get t b --json"), `"timestamp":1800000000,`)
	for _, format := range []string{"csv", "jsonl"} {
		c.run("table create %s f", format)
		c.run("import %s %s", format, file("export."+format, c.run("export t - --format %s", format)))
		equal(t, "the copy", c.run("scan %s --json", format), c.run("scan t --json"))
	}
}

func TestAnImportsCountsAreThoseOfTheTable(t *testing.T) {
	t.Parallel()
	c, path := up(t, t.TempDir(), "--servers", "1"), filepath.Join(t.TempDir(), "in.tsv")
	c.run("table create t f")
	text := "key\ttimestamp\tf:v\n" + strings.Repeat("a\t2027-01-08 10:00\tC:\\x64\n", 2) +
		"b\t1799398800\tfirst\nb\t1799398800000ms\tsecond\nc\t1\t\"12 inch\nd\t1\tswallowed\n"
	must(t, os.WriteFile(path, []byte(text), 0o600))
	p := c.tern("import", "t", path, "--literal", "--time-zone", "Europe/Berlin", "--time-unit", "s", "--json")
	p.fails("in.tsv:5: it replaces a value of line 4", "replaced 1 cell", "2 bad lines")
	equal(t, "the counts", p.Stdout.String(), `{"bad_lines":2,"cells":2,"repeated":1,"replaced":1}`+"\n")
	const row = `{"key":"%s","cells":[{"family":"f","qualifier":"v","timestamp":1799398800000000,"value":"%s"}]}` + "\n"
	equal(t, "the rows", c.run("scan t --json"), fmt.Sprintf(row+row, "a", `C:\\x5cx64`, "b", "second"))
}
