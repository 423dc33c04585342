package archive_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// B88. The limit on a table's families times its tablets must not refuse the rules that copy-in gives its table at the end.
// Here the copy is interrupted, and its draft is made anew with many tablets, as if it had split while it was loaded.
func TestBugACopyThatHasSplitIsRefusedItsLargeRules(t *testing.T) {
	testkit.Slow(t)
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
