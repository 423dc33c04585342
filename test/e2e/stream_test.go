package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/terntables/tern/internal/app/local"
)

func TestTailPrintsEachChangeOnceToWhoeverMayReadTheTable(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 2})
	admin := func(args ...string) *process { return tern(t, append([]string{"--cluster", r.Dir}, args...)...) }
	bearer := func(name string, grants ...string) func(args ...string) *process {
		token := strings.TrimSpace(admin(append([]string{"token", "create", name}, grants...)...).succeeds())
		return func(args ...string) *process {
			return start(t, t.TempDir(), []string{"TERN_TOKEN=" + token}, append([]string{binary(t), "--masters", r.Seeds()[0], "--ca", r.CA}, args...)...)
		}
	}
	reader, writer := bearer("reader", "--read", "t"), bearer("writer", "--write", "t", "--read", rigTable)
	path := filepath.Join(t.TempDir(), "bookmark")
	catchUp := []string{"tail", "t", "--bookmark", path, "--until-now", "--json"}
	admin("table", "create", "t", "f").succeeds()
	reader(catchUp...).fails("no change stream", "tern stream enable t")
	reader("stream", "enable", "t").fails("admin rights")
	admin("stream", "enable", "t", "--keep", "5s").fails("a minute")
	admin("stream", "enable", "t", "--keep", "2d").succeeds()
	writer(catchUp...).fails("right to read")

	writer("put", "t", `a"\x00`, "f:q=v", "--timestamp", "2027-01-01T00:00:00Z").succeeds()
	writer("delete", "t", `a"\x00`, "f:q").succeeds()
	writer("delete", "t", `a"\x00`).succeeds()
	stamps := regexp.MustCompile(`"stamp":\d+,`)
	equal(t, "the changes", stamps.ReplaceAllString(reader(catchUp...).succeeds(), ""),
		`{"key":"a\"\\x00","edits":[{"op":"put","family":"f","qualifier":"q","timestamp":1798761600000000,"value":"v"}]}
{"key":"a\"\\x00","edits":[{"op":"delete_versions","family":"f","qualifier":"q","from":0}]}
{"key":"a\"\\x00","edits":[{"op":"delete_row"}]}
`)
	following := reader("tail", "t", "--bookmark", path)
	writer("put", "t", "later", "f:q=w").succeeds()
	eventually(t, "the change is printed", func() bool { return strings.Contains(following.Stdout.String(), "later\n  put f:q") })
	r.must(following.Cmd.Process.Signal(syscall.SIGTERM))
	following.succeeds()
	equal(t, "what is new", reader(catchUp...).succeeds(), "")

	for i, c := range []struct{ left, kept string }{
		{"{}\n{\"ke", "{}\n"}, {`{"key":"` + strings.Repeat("long", 9000), ""}, {`{"key":"whole"}`, `{"key":"whole"}` + "\n"}, {"a note", "a note\n"},
	} {
		file, key := filepath.Join(t.TempDir(), "changes.jsonl"), fmt.Sprint("torn-", i)
		r.must(os.WriteFile(file, []byte(c.left), 0o600))
		writer("delete", "t", key).succeeds()
		start(t, t.TempDir(), nil, append([]string{"/bin/sh", "-c", `"$@" >>"$0"`, file, binary(t), "--cluster", r.Dir}, catchUp...)...).succeeds()
		equal(t, "a file whose last line had no end", stamps.ReplaceAllString(read(t, file), ""), c.kept+`{"key":"`+key+`","edits":[{"op":"delete_row"}]}`+"\n")
	}

	saved := read(t, path)
	admin("stream", "enable", rigTable).succeeds()
	admin("tail", rigTable, "--bookmark", path).fails(`is of table "t"`)
	admin("stream", "disable", "t").succeeds()
	admin("stream", "enable", "t").succeeds()
	reader(catchUp...).fails("earlier stream")
	admin("table", "drop", "t").succeeds()
	reader(catchUp...).fails("changes are lost", "no table")
	equal(t, "the bookmark after refusals", read(t, path), saved)
	for text, why := range map[string]string{"": "empty", saved[:len(saved)/2]: "damaged", "key,value\n": "no bookmark"} {
		r.must(os.WriteFile(path, []byte(text), 0o600))
		reader(catchUp...).fails(path, why)
		equal(t, "the file", read(t, path), text)
	}
	admin("tail", rigTable, "--bookmark", filepath.Join(path+"-folder", "bookmark")).fails("saving the bookmark")
}
