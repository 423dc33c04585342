package archive_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// largeCopy is the copy of a backup whose tablets, but for the first, are empty. Their indexes are made when they are asked for.
type largeCopy struct {
	*place
	cuts [][]byte
}

func largeCopySeal(record any) []byte {
	text, _ := json.Marshal(record)
	text = append(text, '\n')
	return append(fmt.Appendf(nil, "tern-backup 1 %x\n", sha256.Sum256(text)), text...)
}

func (c largeCopy) Get(ctx context.Context, name string, limit int) ([]byte, error) {
	path := strings.Split(name, "/")
	if len(path) != 3 || path[1] == "0" {
		return c.place.Get(ctx, name, limit)
	}
	part, _ := strconv.Atoi(path[1])
	bounds := map[string][]byte{"Start": c.cuts[part-1]}
	if part < len(c.cuts) {
		bounds["End"] = c.cuts[part]
	}
	return largeCopySeal(map[string]any{"Name": name, "Range": bounds}), nil
}

// largeCopyCancelAfter sets no deadline, which the master would be told of, and could report before the context has ended here.
func largeCopyCancelAfter(r rig, limit time.Duration) context.Context {
	ctx, cancel := context.WithCancel(r.ctx)
	timer := time.AfterFunc(limit, cancel)
	r.Cleanup(func() { timer.Stop(); cancel() })
	return ctx
}

// A table can split into any number of tablets, but can be created with at most 2,097,153. To spare memory, the copy of a
// table of two is rewritten to be that of one with more, and the test does not wait for a table that is being created.
func TestBugLargeCopyCannotComeIn(t *testing.T) {
	testkit.Slow(t)
	const tablets = 2_100_000
	r := newRig(t)
	r.must(r.CreateTable(r.ctx, tern.Schema{Name: "t", Families: []tern.Family{{Name: "f"}}}, []byte("z")))
	r.must(r.Table("t").Put(r.ctx, []byte("row"), "f", nil, []byte("kept")))
	want := r.dump("t")
	r.backUp("t", "b")
	large := largeCopy{place: newPlace(), cuts: [][]byte{[]byte("z")}}
	r.must(r.CopyOut(r.ctx, "b", &tern.Copy{Place: large.place}))

	for len(large.cuts) < tablets-1 {
		large.cuts = append(large.cuts, fmt.Appendf(nil, "z%07d", len(large.cuts)))
	}
	var manifest map[string]json.RawMessage
	_, text, _ := bytes.Cut(large.files["manifest"], []byte("\n"))
	r.must(json.Unmarshal(text, &manifest))
	manifest["Cuts"], _ = json.Marshal(large.cuts)
	large.files["manifest"] = largeCopySeal(manifest)
	r.must((&tern.Copy{Place: large}).Verify(r.ctx))

	ctx := largeCopyCancelAfter(r, 20*time.Second)
	if err := r.CopyIn(ctx, "again", &tern.Copy{Place: large}, tern.RestoreOptions{}); ctx.Err() != nil {
		return
	} else if err != nil {
		t.Fatalf("a copy of %d tablets passes Verify, and cannot be copied in: %v", tablets, err)
	}
	r.same("again", want)
}

// A table cannot be created if its families times its tablets are too much, but it can split into as many.
func TestBugCopyWithLargeFamiliesCannotComeIn(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	table := tern.Schema{Name: "t"}
	for i := range 100 {
		table.Families = append(table.Families, tern.Family{Name: fmt.Sprintf("%064d", i)})
	}
	r.must(r.CreateTable(r.ctx, table, []byte("z")))
	r.backUp("t", "b")
	large := largeCopy{place: newPlace(), cuts: [][]byte{[]byte("z")}}
	r.must(r.CopyOut(r.ctx, "b", &tern.Copy{Place: large.place}))
	for len(large.cuts) < 50_000 {
		large.cuts = append(large.cuts, fmt.Appendf(nil, "z%07d", len(large.cuts)))
	}
	var manifest map[string]json.RawMessage
	_, text, _ := bytes.Cut(large.files["manifest"], []byte("\n"))
	r.must(json.Unmarshal(text, &manifest))
	manifest["Cuts"], _ = json.Marshal(large.cuts)
	large.files["manifest"] = largeCopySeal(manifest)

	ctx := largeCopyCancelAfter(r, 10*time.Second)
	if err := r.CopyIn(ctx, "again", &tern.Copy{Place: large}, tern.RestoreOptions{}); err != nil && ctx.Err() == nil {
		t.Fatalf("the copy cannot be copied in: %v", err)
	}
}

// B88. The limit on a table's families times its tablets must not refuse the rules that copy-in gives its table at the end.
// Here the copy is interrupted, and its draft is made anew with many tablets, as if it had split while it was loaded.
func TestBugACopyThatHasSplitIsRefusedItsLargeRules(t *testing.T) {
	testkit.Slow(t)
	testkit.OwnCores(t) // The nodes go through 450 MB of rows several times in the minute that a first tablet may take.
	r := newRig(t)
	var rule tern.Rule
	for i := range 63 {
		rule.Union = append(rule.Union, tern.Rule{MaxAge: time.Duration(50000+i) * 24 * time.Hour})
	}
	var table, draft tern.Schema
	for i := range 100 {
		table.Families = append(table.Families, tern.Family{Name: fmt.Sprint("f", i), Rule: rule})
		draft.Families = append(draft.Families, tern.Family{Name: fmt.Sprint("f", i)})
	}
	table.Name = "t"
	r.must(r.CreateTable(r.ctx, table))
	r.backUp("t", "b")
	copied := newPlace()
	r.must(r.CopyOut(r.ctx, "b", &tern.Copy{Place: copied}))

	copied.before = func(name string) error {
		if name == "manifest" {
			return nil
		}
		return errors.New("interrupted")
	}
	options := tern.RestoreOptions{KeepRules: true}
	_, names, _ := strings.Cut(fmt.Sprint(r.CopyIn(r.ctx, "again", &tern.Copy{Place: copied}, options)), "drop the tables ")
	draft.Name, _, _ = strings.Cut(names, " ")
	copied.before = nil
	var cuts [][]byte
	for i := range 5000 {
		cuts = append(cuts, fmt.Appendf(nil, "%04d", i))
	}
	r.must(r.DropTable(r.ctx, draft.Name))
	r.must(r.CreateTable(r.ctx, draft, cuts...))

	r.must(r.CopyIn(r.ctx, "again", &tern.Copy{Place: copied}, options))
	again, err := r.DescribeTable(r.ctx, "again")
	r.must(err)
	if len(again.Families) != 100 || slices.ContainsFunc(again.Families, func(f tern.Family) bool { return !reflect.DeepEqual(f.Rule, rule) }) {
		t.Error("the table lacks its rules")
	}
}
